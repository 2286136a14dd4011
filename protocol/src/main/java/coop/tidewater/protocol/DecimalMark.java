package coop.tidewater.protocol;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What stands before the decimals. The other of the two may part thousands. */
public enum DecimalMark {
    POINT,
    COMMA;

    /** Empty if these amounts of one column do not show which they use, or use both. */
    public static Optional<DecimalMark> shownBy(Stream<String> column, Unit unit) {
        Set<DecimalMark> shown = EnumSet.noneOf(DecimalMark.class);
        Set<DecimalMark> unlessPadded = EnumSet.noneOf(DecimalMark.class);
        boolean hasBareNumber = false;
        for (Iterator<Numeral> all =
                        column.map(Numeral::of).flatMap(Optional::stream).iterator();
                all.hasNext(); ) {
            Numeral numeral = all.next();
            Optional<BigDecimal> byPoint = numeral.reading(POINT);
            Optional<BigDecimal> byComma = numeral.reading(COMMA);
            if (byPoint.isEmpty() || byComma.isEmpty()) {
                shown.add(byPoint.isEmpty() ? COMMA : POINT);
            } else if (byPoint.equals(byComma)) {
                hasBareNumber = true;
            } else if (numeral.digits().endsWith("0")) {
                unlessPadded.add(numeral.digits().contains(",") ? POINT : COMMA);
            }
        }
        // Decimals end in 0 only where all are padded to one length. Beside a bare 500, then, 12,000 has none.
        if (shown.isEmpty() && hasBareNumber && unit.decimals() < 3) {
            shown = unlessPadded;
        }
        return shown.size() == 1 ? shown.stream().findAny() : Optional.empty();
    }
}
