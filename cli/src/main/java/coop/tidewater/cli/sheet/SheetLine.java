package coop.tidewater.cli.sheet;

import java.util.List;
import java.util.Optional;

/**
 * A row of a file, without the white space round its cells.
 *
 * @param number of its first line in a CSV file, or of its row in a worksheet
 * @param ofSeveralLines those cells that had a line break, if only at an end
 * @param stored the same cells as a workbook holds them. A text has none
 */
record SheetLine(
        long number, List<String> cells, List<String> ofSeveralLines, List<XlsxCell> stored, boolean isHidden) {
    static SheetLine of(long number, List<String> written, List<XlsxCell> stored, boolean isHidden) {
        return new SheetLine(
                number,
                written.stream().map(SheetLine::trimmed).toList(),
                written.stream().filter(SheetRow::spansLines).toList(),
                stored,
                isHidden);
    }

    /** In a text file, a cell of several lines makes its row end later than it begins. */
    long lastNumber() {
        return stored.isEmpty()
                ? number
                        + ofSeveralLines.stream()
                                .mapToLong(cell -> cell.split("\r\n?|\n", -1).length - 1)
                                .sum()
                : number;
    }

    Optional<XlsxCell> storedAt(int place) {
        return place >= 0 && place < stored.size() ? Optional.of(stored.get(place)) : Optional.empty();
    }

    boolean hasNumberAt(int place) {
        return storedAt(place).filter(XlsxCell::isNumber).isPresent();
    }

    /** In a column that is not read it is not evaluated, so it could give anything. */
    boolean hasFormulaAt(int place) {
        return storedAt(place).filter(XlsxCell::isFormula).isPresent();
    }

    List<String> asHeadings() {
        return cells.stream().map(Column::fold).toList();
    }

    /** Empty if the row has no such cell. */
    String cell(int place) {
        return place >= 0 && place < cells.size() ? cells.get(place) : "";
    }

    /** A spreadsheet writes a row of separators for each row that was once used. */
    boolean hasContent() {
        return !cells.stream().allMatch(String::isEmpty);
    }

    static String trimmed(String cell) {
        int start = 0;
        int end = cell.length();
        while (start < end && isUnseen(cell.charAt(start))) {
            start++;
        }
        while (start < end && isUnseen(cell.charAt(end - 1))) {
            end--;
        }
        return cell.substring(start, end);
    }

    private static boolean isUnseen(char character) {
        return Character.isWhitespace(character)
                || Character.isSpaceChar(character)
                || character == 0x200b
                || character == 0xfeff;
    }
}
