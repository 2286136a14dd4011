package coop.tidewater.protocol.action;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** When two spellings name the same run, request or mandate (docs/PROTOCOL.md, "Names"). */
public final class PaymentName {
    /**
     * Latin, Greek, Cyrillic, Armenian, Georgian and the wide forms. Unicode has assigned all of these, and never changes how an assigned
     * character decomposes or folds. So nodes on different releases of Java agree, as they would not on a character that is yet to come.
     */
    private static final Pattern CASED = Pattern.compile(
            "[\\x{0}-\\x{377}\\x{386}\\x{388}-\\x{38a}\\x{38c}\\x{38e}-\\x{3a1}\\x{3a3}-\\x{52f}\\x{531}-\\x{556}"
                    + "\\x{561}-\\x{587}\\x{10d0}-\\x{10fa}\\x{1c90}-\\x{1cba}\\x{1e00}-\\x{1eff}\\x{ff01}-\\x{ff5e}]+");

    private static final Pattern SPACES = Pattern.compile(
            "[\\x{0}-\\x{20}\\x{7f}-\\x{a0}\\x{ad}\\x{2000}-\\x{200f}\\x{2028}-\\x{202f}\\x{205f}\\x{2060}\\x{3000}\\x{feff}]+");

    /** "Flat 1 12" is not "Flat 11 2". */
    private static final Pattern IDLE_SPACE = Pattern.compile("(?<![0-9]) | (?![0-9])");

    private static final Pattern DOT_ON_I = Pattern.compile("(?<=i)\\x{307}+");

    private PaymentName() {}

    public static boolean same(String one, String other) {
        return one.equals(other) || fold(one).equals(fold(other));
    }

    /** The name without its capitals and its spaces. */
    public static String fold(String name) {
        String small = CASED.matcher(name).replaceAll(letters -> Matcher.quoteReplacement(small(letters.group())));
        return IDLE_SPACE.matcher(SPACES.matcher(small).replaceAll(" ")).replaceAll("");
    }

    /** By way of capitals, so that ß is ss. */
    private static String small(String letters) {
        String small = Normalizer.normalize(letters, Normalizer.Form.NFKD)
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT);
        return DOT_ON_I.matcher(small.replace('ς', 'σ')).replaceAll("");
    }
}
