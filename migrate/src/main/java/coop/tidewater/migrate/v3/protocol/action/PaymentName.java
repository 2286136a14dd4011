package coop.tidewater.migrate.v3.protocol.action;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** When two spellings name the same run, request or mandate (docs/PROTOCOL.md, "Names"). */
public final class PaymentName {
    /** At the end of a name, it is the payer's word that the statement shows no such payment. It counts only where the ledger cannot tell. */
    public static final String CHECKED = "(checked)";

    /**
     * Latin, Greek, Cyrillic, Armenian, Georgian and the wide forms. Unicode has assigned all of these, and never changes how an assigned
     * character decomposes or folds. So nodes on different releases of Java agree, as they would not on a character that is yet to come.
     */
    private static final Pattern CASED = Pattern.compile(
            "[\\x{0}-\\x{377}\\x{386}\\x{388}-\\x{38a}\\x{38c}\\x{38e}-\\x{3a1}\\x{3a3}-\\x{52f}\\x{531}-\\x{556}"
                    + "\\x{561}-\\x{587}\\x{10d0}-\\x{10fa}\\x{1c90}-\\x{1cba}\\x{1e00}-\\x{1eff}\\x{ff01}-\\x{ff5e}]");

    private static final Pattern SPACES = Pattern.compile(
            "[\\x{0}-\\x{20}\\x{7f}-\\x{a0}\\x{ad}\\x{2000}-\\x{200f}\\x{2028}-\\x{202f}\\x{205f}\\x{2060}\\x{3000}\\x{feff}]");

    private static final char DOT_ABOVE = 0x307;

    /**
     * What each character becomes, once it has been seen. One transfer may be held against 16 names, and a flood of them must not slow
     * the blocks. Threads that race here write equal strings.
     */
    private static final @Nullable String[] SMALL = new String[Character.MAX_VALUE + 1];

    private PaymentName() {}

    public static boolean same(String one, String other) {
        return one.equals(other) || fold(one).equals(fold(other));
    }

    public static boolean isChecked(String name) {
        return fold(name).endsWith(CHECKED);
    }

    /** Of one that {@link #isChecked}: its longest start that lacks the word. It is not folded, which could make it too long for a reference. */
    public static String withoutChecked(String name) {
        int kept = fold(name).length() - CHECKED.length();
        int end = name.length();
        while (fold(name.substring(0, end)).length() > kept) {
            end = name.offsetByCodePoints(end, -1);
        }
        return name.substring(0, end);
    }

    /** The name without its capitals and its spaces, but for one between two digits: "Flat 1 12" is not "Flat 11 2". */
    public static String fold(String name) {
        var folded = new StringBuilder(name.length());
        char last = ' ';
        boolean isAfterSpace = false;
        for (int place = 0; place < name.length(); place++) {
            String small = small(name.charAt(place));
            for (int part = 0; part < small.length(); part++) {
                char next = small.charAt(part);
                if (isAfterSpace && isDigit(last) && isDigit(next)) {
                    folded.append(' ');
                }
                if (next != ' ' && !(next == DOT_ABOVE && last == 'i')) {
                    folded.append(next);
                    last = next;
                }
                isAfterSpace = next == ' ';
            }
        }
        return folded.toString();
    }

    private static String small(char letter) {
        String known = SMALL[letter];
        if (known == null) {
            String given = String.valueOf(letter);
            known = SPACES.matcher(CASED.matcher(given).matches() ? withoutCase(given) : given)
                    .replaceAll(" ");
            SMALL[letter] = known;
        }
        return known;
    }

    /** By way of capitals, so that ß is ss, and a final sigma like any other. */
    private static String withoutCase(String letter) {
        return Normalizer.normalize(letter, Normalizer.Form.NFKD)
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
