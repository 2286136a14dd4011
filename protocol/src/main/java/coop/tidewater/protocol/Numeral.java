package coop.tidewater.protocol;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An amount as somebody wrote it, which can be read with at least one {@link DecimalMark}.
 *
 * @param digits with the marks between them
 * @param label what stands before or after them, without white space
 */
record Numeral(boolean isNegative, String digits, String label) {
    private static final int MAX_LENGTH = 80;
    private static final Pattern PARTS = Pattern.compile("([^\\d.,]*)([\\d.,'\u2019\\p{Zs}]*\\d)(\\D*)");
    private static final Pattern NOT_OF_A_LABEL = Pattern.compile("[-\u2212()\\s\\p{Zs}]");
    private static final Pattern NOT_OF_A_MINUS = Pattern.compile("[^-\u2212()0]");
    private static final Set<String> NEGATIVE = Set.of("-0", "\u22120", "(0)");
    private static final Pattern WITH_POINT = form('.', ',');
    private static final Pattern WITH_COMMA = form(',', '.');

    private static Pattern form(char mark, char other) {
        return Pattern.compile(
                "(\\d*|[1-9]\\d{0,2}([" + other + "'\u2019\\p{Zs}])(?:\\d{2,3}\\2)*\\d{3})(?:[" + mark + "](\\d+))?");
    }

    static Optional<Numeral> of(String text) {
        Matcher parts = PARTS.matcher(text);
        if (text.length() > MAX_LENGTH || !parts.matches()) {
            return Optional.empty();
        }
        String minus =
                NOT_OF_A_MINUS.matcher(parts.group(1) + "0" + parts.group(3)).replaceAll("");
        String label = NOT_OF_A_LABEL.matcher(parts.group(1) + parts.group(3)).replaceAll("");
        return Optional.of(new Numeral(NEGATIVE.contains(minus), parts.group(2), label))
                .filter(numeral -> numeral.isNegative || minus.equals("0"))
                .filter(numeral -> numeral.reading(DecimalMark.POINT).isPresent()
                        || numeral.reading(DecimalMark.COMMA).isPresent());
    }

    Optional<BigDecimal> reading(DecimalMark mark) {
        Matcher number = (mark == DecimalMark.POINT ? WITH_POINT : WITH_COMMA).matcher(digits);
        if (!number.matches()) {
            return Optional.empty();
        }
        String whole =
                number.group(2) == null ? number.group(1) : number.group(1).replace(number.group(2), "");
        return Optional.of(new BigDecimal(
                (isNegative ? "-0" : "0") + whole + "." + Objects.requireNonNullElse(number.group(3), "")));
    }

    BigDecimal value(Optional<DecimalMark> mark) {
        Optional<BigDecimal> byPoint = reading(DecimalMark.POINT);
        Optional<BigDecimal> byComma = reading(DecimalMark.COMMA);
        if (byPoint.isEmpty() || byComma.isEmpty() || byPoint.equals(byComma)) {
            return byPoint.or(() -> byComma).orElseThrow();
        }
        return mark.flatMap(this::reading).orElseThrow(() -> new AmbiguousAmountException(digits));
    }
}
