package coop.tidewater.cli.sheet;

import java.util.List;
import java.util.Set;

/**
 * A row of a file, without the white space round its cells.
 *
 * @param number of its first line in a CSV file, or of its row in a worksheet
 * @param ofSeveralLines those cells that had a line break, if only at an end
 * @param ofNumbers the places of a workbook's cells that hold a number, and not its text
 */
record SheetLine(long number, List<String> cells, List<String> ofSeveralLines, Set<Integer> ofNumbers) {
    SheetLine(long number, List<String> written, Set<Integer> ofNumbers) {
        this(
                number,
                written.stream().map(SheetLine::trimmed).toList(),
                written.stream().filter(SheetRow::spansLines).toList(),
                ofNumbers);
    }

    /** Empty if the row has no such cell. */
    String cell(int place) {
        return place >= 0 && place < cells.size() ? cells.get(place) : "";
    }

    /** A spreadsheet writes a row of separators for each row that was once used. */
    boolean hasContent() {
        return !cells.stream().allMatch(String::isEmpty);
    }

    private static String trimmed(String cell) {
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
