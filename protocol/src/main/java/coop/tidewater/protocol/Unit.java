package coop.tidewater.protocol;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a network counts in. Every amount is a whole number of the unit's smallest part, so 1,801.50 is 180150 where there are two
 * decimals. Only this class turns amounts into text and back, and it never rounds. web/src/unit.ts is its twin.
 *
 * @param sign such as a currency's, or empty. It is accepted beside an amount, and never printed
 */
public record Unit(String singular, String plural, String sign, int decimals) {
    public static final int MAX_DECIMALS = 6;

    private static final int MAX_NAME_BYTES = 96;
    private static final Pattern NAME = Pattern.compile("\\p{L}[\\p{L}\\p{M} ]{0,23}(?<! )");
    private static final Pattern SIGN = Pattern.compile("[\\p{L}\\p{Sc}]{0,4}");

    /** That of a network which names none. */
    public static final Unit CREDITS = new Unit("credit", "credits", "", 0);

    private static final Map<String, String> USUAL_SIGNS = Map.of(
            "EUR", "\u20ac", "GBP", "\u00a3", "JPY", "\u00a5", "INR", "\u20b9", "USD", "$", "CAD", "$", "AUD", "$",
            "NZD", "$");

    public Unit {
        require(
                NAME.matcher(singular).matches() && NAME.matcher(plural).matches(),
                "a unit's name has from 1 to 24 letters and spaces");
        require(SIGN.matcher(sign).matches(), "a unit's sign has at most 4 letters or currency signs");
        require(decimals >= 0 && decimals <= MAX_DECIMALS, "a unit has from 0 to " + MAX_DECIMALS + " decimals");
    }

    /** @param names one name, as in {@code EUR}; or the singular, the plural and perhaps a sign, as in {@code hour/hours/h} */
    public static Unit named(String names, int decimals) {
        List<String> parts = Stream.of(names.split("/", 3)).map(String::strip).toList();
        String singular = parts.getFirst();
        return new Unit(
                singular,
                parts.size() > 1 ? parts.get(1) : singular,
                parts.size() > 2 ? parts.get(2) : USUAL_SIGNS.getOrDefault(singular, ""),
                decimals);
    }

    /** For people: {@code 1,801.50 EUR}. */
    public String format(long amount) {
        return String.format(
                Locale.ROOT,
                "%,." + decimals + "f %s",
                BigDecimal.valueOf(amount, decimals),
                decimals == 0 && Math.abs(amount) == 1 ? singular : plural);
    }

    /** For files: {@code 1801.50}. */
    public String plain(long amount) {
        return BigDecimal.valueOf(amount, decimals).toPlainString();
    }

    /**
     * Reads an amount as people type it. It may be negative.
     *
     * @throws IllegalArgumentException if it would have to be rounded, is in another unit, or could mean two things, as {@code 12,000} does
     */
    public long parse(String text) {
        // Such a unit's own amounts are printed like 1.250, and must read back.
        return parse(text, decimals >= 3 && text.contains(".") ? Optional.of(DecimalMark.POINT) : Optional.empty());
    }

    /** @param mark settles only what the text itself leaves open */
    public long parse(String text, Optional<DecimalMark> mark) {
        Numeral numeral =
                Numeral.of(text).filter(found -> isLabel(found.label())).orElseThrow(() -> notAnAmount(text));
        BigDecimal parts = numeral.value(mark).movePointRight(decimals).stripTrailingZeros();
        if (parts.scale() > 0) {
            throw notAnAmount(text);
        }
        if (parts.abs().toBigInteger().bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException("'" + text + "' is too large");
        }
        return parts.longValueExact();
    }

    private boolean isLabel(String label) {
        return label.isEmpty()
                || Stream.of(singular, plural, sign)
                        .anyMatch(own -> own.replace(" ", "").equalsIgnoreCase(label));
    }

    private IllegalArgumentException notAnAmount(String text) {
        return new IllegalArgumentException("'" + text + "' is not "
                + (decimals == 0
                        ? "a whole number of " + plural
                        : "an amount of " + plural + " in steps of " + plain(1)));
    }

    public static Unit decode(Decoder in) {
        return new Unit(in.text(MAX_NAME_BYTES), in.text(MAX_NAME_BYTES), in.text(MAX_NAME_BYTES), in.octet());
    }

    public void encode(Encoder out) {
        out.text(singular).text(plural).text(sign).octet(decimals);
    }
}
