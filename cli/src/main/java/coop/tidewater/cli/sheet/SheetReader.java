package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.sheet.workbook.Workbook;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Words;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads every kind of sheet, from CSV or .xlsx as people save them (docs/MEMBERS.md). It finds the header, and {@link SheetBody}
 * judges the rows below it. web/src/sheet/ is its twin, and the cases in web/test/sheets/ hold the two to the same results.
 *
 * @param consequence begins the error, if anything is wrong
 */
public record SheetReader(Path file, SheetKind kind, Dialect dialect, String consequence) {
    private static final int MAX_COMPLAINTS = 20;
    private static final int MAX_TITLE_ROWS = 50;
    private static final String START_OF_A_WORKBOOK = "504b0304";
    private static final String START_OF_AN_OLD_WORKBOOK = "d0cf11e0";

    /** @param row throws {@link IllegalArgumentException} or {@link MalformedException} to say what is wrong with one */
    public void forEachRow(Consumer<SheetRow> row) throws IOException {
        String start;
        try (InputStream bytes = Files.newInputStream(file)) {
            start = HexFormat.of().formatHex(bytes.readNBytes(4));
        }
        try {
            require(
                    !start.equals(START_OF_AN_OLD_WORKBOOK),
                    "it is an .xls workbook, or has a password: save it as .xlsx without one, or as CSV");
            if (!start.equals(START_OF_A_WORKBOOK)) {
                read(withAHeader(CsvGrid.allOf(file, dialect.encoding())).getFirst(), row);
                return;
            }
            try (Workbook book = Workbook.open(file)) {
                read(meantOf(XlsxGrid.allOf(book)), row);
            }
        } catch (IllegalArgumentException | MalformedException e) {
            throw refusal(List.of(String.valueOf(e.getMessage())));
        }
    }

    /** The worksheet that its author had open may be the one that is meant, under a heading that we do not know. */
    private XlsxGrid meantOf(List<XlsxGrid> worksheets) throws IOException {
        List<XlsxGrid> found = withAHeader(worksheets);
        require(
                found.size() == 1,
                found.size() + " worksheets have these columns: save the one that is meant by itself");
        XlsxGrid meant = found.getFirst();
        for (XlsxGrid other : worksheets) {
            require(
                    other.equals(meant) || !other.isOpen() || !beginsWith(other, line -> kind.columnsNamedBy(line) > 0),
                    "the worksheet '" + other.name() + "' is open, but only '" + meant.name()
                            + "' has the columns: mend the headings, or save the file with the one open that is meant");
        }
        return meant;
    }

    private static boolean beginsWith(Grid grid, Predicate<SheetLine> wanted) throws IOException {
        try (Stream<SheetLine> lines = grid.lines()) {
            return lines.filter(SheetLine::hasContent).limit(MAX_TITLE_ROWS + 1).anyMatch(wanted);
        }
    }

    private <G extends Grid> List<G> withAHeader(List<G> grids) throws IOException {
        var found = new ArrayList<G>();
        for (G grid : grids) {
            try {
                if (beginsWith(grid, kind::isHeader)) {
                    found.add(grid);
                }
            } catch (IllegalArgumentException e) {
                // Quoted cells look damaged when they are cut at the wrong separator.
                if (grid instanceof XlsxGrid) {
                    throw e;
                }
            }
        }
        require(
                !found.isEmpty(),
                "line 1: it must name the columns, as in: "
                        + kind.required().stream().map(Column::name).collect(Collectors.joining(",")) + ",note");
        return found;
    }

    private void read(Grid grid, Consumer<SheetRow> row) throws IOException {
        try (Stream<SheetLine> all = grid.lines()) {
            Iterator<SheetLine> lines = all.filter(SheetLine::hasContent).iterator();
            var top = new ArrayList<SheetLine>();
            while (top.size() <= MAX_TITLE_ROWS && lines.hasNext()) {
                top.add(lines.next());
            }
            // A title may hold a heading too, as "Name:" is one. Of those that name the most columns, this is the
            // first.
            SheetLine header = top.stream()
                    .filter(kind::isHeader)
                    .max(Comparator.comparingLong(kind::columnsNamedBy))
                    .orElseThrow();
            List<SheetLine> titles = top.subList(0, top.indexOf(header));
            Iterator<SheetLine> first = top.listIterator(titles.size() + 1);
            var body = new SheetBody(kind, header, grid, dialect);
            body.requireTitles(titles, top);
            // Before any row is judged, since an old result may make a row look empty, or like a total.
            var complaints = new ArrayList<>(grid.faultyFormulas(header, body.places(), MAX_COMPLAINTS));
            if (!complaints.isEmpty()) {
                throw refusal(complaints);
            }
            while (complaints.size() < MAX_COMPLAINTS && (first.hasNext() || lines.hasNext())) {
                SheetLine line = (first.hasNext() ? first : lines).next();
                try {
                    body.rowOf(line).ifPresent(row);
                } catch (IllegalArgumentException | MalformedException e) {
                    complaints.add("line " + line.number() + ": " + e.getMessage());
                }
            }
            if (!complaints.isEmpty()) {
                throw refusal(complaints);
            }
            body.requireASoundEnd();
        }
    }

    private CommandException refusal(List<String> complaints) {
        return new CommandException(consequence + ", because of " + file + ":"
                + complaints.stream()
                        .map(complaint -> "\n  " + Words.harmless(complaint))
                        .collect(Collectors.joining())
                + (complaints.size() < MAX_COMPLAINTS ? "" : "\n  and maybe more"));
    }
}
