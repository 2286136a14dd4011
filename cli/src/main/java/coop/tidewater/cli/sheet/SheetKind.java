package coop.tidewater.cli.sheet;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a {@link SheetReader} looks for.
 *
 * @param key tells a row from a title or a total. Without one, a row is whatever has all its required cells
 * @param summed the column whose total is checked, if the sheet gives one
 */
public record SheetKind(List<Column> columns, Optional<Key> key, Optional<Column> summed) {
    /** A column whose every cell has this form. */
    public record Key(Column column, Pattern form) {}

    public static SheetKind of(Column... columns) {
        return new SheetKind(List.of(columns), Optional.empty(), Optional.empty());
    }

    public SheetKind knownBy(Column column, Pattern form) {
        return new SheetKind(columns, Optional.of(new Key(column, form)), summed);
    }

    public SheetKind summing(Column column) {
        return new SheetKind(columns, key, Optional.of(column));
    }

    /** A list of people with their balances, in which any text could be a name. */
    boolean isRegister() {
        return key.isEmpty() && summed.isPresent();
    }

    List<Column> required() {
        return columns.stream().filter(Column::isRequired).toList();
    }

    boolean isHeader(SheetLine line) {
        List<String> folded = line.asHeadings();
        return required().stream().noneMatch(column -> column.placesIn(folded).isEmpty());
    }

    long columnsNamedBy(SheetLine line) {
        List<String> folded = line.asHeadings();
        return columns.stream()
                .filter(column -> !column.placesIn(folded).isEmpty())
                .count();
    }
}
