package coop.tidewater.cli.sheet;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A weight as people write it, such as 25%, 7:30 or 62 m2. web/src/sheet/measure.ts is its twin.
 *
 * @param number of a time, in minutes
 * @param label what it is measured in, or empty. It is the same for "1 hour" and "2 Hours"
 */
record Measure(String number, String label) {
    static final String PERCENT = "%";
    static final String DURATION = "h:mm";

    private static final Pattern TIME = Pattern.compile("(\\d{1,6}):([0-5]\\d)(?::00)?(?: ?h)?");

    /** No number begins with a mark right after a letter: Rs.500 is seldom half a rupee. */
    private static final Pattern LABELLED = Pattern.compile(
            "(?s)([\\p{L}\\p{Sc}%]{1,4}(?:\\. )?)? *((?:\\d|(?<!\\p{L})[.,]).{0,80}?)(?<=\\d) *([\\p{L}\\p{Sc}%][\\p{L}\\p{Sc} ./]{0,15}(?:(?<=m|ft)[23\u00b2\u00b3])?)?");

    /** In anything shorter, a capital may change the scale, as from 5m to 5M. */
    private static final Pattern WORD = Pattern.compile("\\p{L}{4,}");

    static Measure of(String written) {
        String text = written.replaceAll("\\p{Zs}", " ");
        Matcher time = TIME.matcher(text);
        if (time.matches()) {
            return new Measure(
                    Long.toString(60 * Long.parseLong(time.group(1)) + Long.parseLong(time.group(2))), DURATION);
        }
        Matcher parts = LABELLED.matcher(text);
        if (!parts.matches()) {
            return new Measure(written, "");
        }
        String label = WORD.matcher(Normalizer.normalize(
                        text.substring(0, parts.start(2)) + text.substring(parts.end(2)), Normalizer.Form.NFKC))
                .replaceAll(word -> word.group().toLowerCase(Locale.ROOT));
        return new Measure(parts.group(2), label.replaceAll("[ .]|(?<=\\p{L}{2})s\\.?$", ""));
    }

    /** A bare number may stand beside a currency. Beside 25%, 5k or cents, it could be on either scale. */
    static boolean areAlike(String label, String other) {
        return label.equals(other) || (label + other).matches("(?!\u00a2)\\p{Sc}");
    }
}
