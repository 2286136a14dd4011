package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.DecimalMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a sheet's rows from its titles and totals, and refuses a line that could be read in two ways. It is given the lines in order. */
final class SheetBody {
    private static final Pattern TOTAL = Pattern.compile("(?i)((grand |sub-?)?totals?|sum|summe|gesamt):?");
    private static final Pattern LONG_TOTAL =
            Pattern.compile("(?i)(grand |sub-?)?totals?:? (\\(|\\d|\\p{Sc}|of |for |members|balance).*");
    private static final Pattern CURRENCY_AT_THE_END = Pattern.compile(" [A-Z]{3}$");
    private static final Pattern WORD_TOTAL = Pattern.compile("(?i)\\b(sub)?totals?\\b");
    private static final Pattern LIKE_A_TOTAL =
            Pattern.compile("(?i)\\b((sub)?tota(a?l|ux)|gesamt|(sum|summ[ae]|suma|somm[ae])\\b)");

    /** With fewer rows above it, a balance is too often their sum by chance. */
    private static final int ROWS_OF_A_TELLING_SUM = 3;

    /** Such as an average. */
    private static final int FIGURES_BELOW_A_SUM = 2;

    private static final String MAY_BE_A_WRONG_TOTAL =
            "it may be a total, but is not the sum of the rows above: correct it if it is one, and otherwise move it up";
    private static final String COULD_BE_A_TOTAL =
            "its balance is the sum of the rows above: call it Total if it is one, and otherwise move it up";

    /** Longer than "none", which may stand for an amount. */
    private static final Pattern HEADING = Pattern.compile("\\p{L}\\D{4,}");

    private static final Pattern BEFORE_A_COMMA = Pattern.compile("\\D*\\d+(\\.\\d{3})*");
    private static final Pattern AFTER_A_COMMA = Pattern.compile("\\d{1,3}(\\.\\d+)?[)\\p{Sc}\\p{Zs}]*");

    private final SheetKind kind;
    private final SheetLine header;
    private final Grid grid;
    private final Dialect dialect;
    private final Map<String, Integer> places = new HashMap<>();
    private final RivalColumns rivals;
    private final UnreadTerms terms;
    private final StrayRows strays;

    private long sum;
    private long sumAtLastTotal;
    private int rowsWithAmounts;
    private boolean hasTotal;
    private Optional<SheetLine> firstWithAmount = Optional.empty();
    private long firstAmount;

    /** Why the sheet is refused if it ends here. */
    private Optional<String> doubt = Optional.empty();

    private long endOfFooter;

    private boolean isRagged;
    private boolean hasSoughtMark;
    private Optional<DecimalMark> mark;
    private OptionalLong lineOfSplitNumber = OptionalLong.empty();

    SheetBody(SheetKind kind, SheetLine header, Grid grid, Dialect dialect) {
        this.dialect = dialect;
        this.mark = dialect.mark();
        this.kind = kind;
        this.header = header;
        this.grid = grid;
        List<String> folded = header.asHeadings();
        String where = "line " + header.number() + ": ";
        for (Column column : kind.columns()) {
            List<Integer> found = column.placesIn(folded);
            require(found.size() <= 1, where + "two columns could be the " + column.name() + ": rename one");
            for (int place : found) {
                places.put(column.name(), place);
                require(
                        !(grid instanceof XlsxGrid worksheet && worksheet.hides(place))
                                || (kind.key()
                                                .filter(key -> key.column().equals(column))
                                                .isPresent()
                                        && folded.stream()
                                                        .filter(column.headings()::contains)
                                                        .count()
                                                == 1),
                        where + "the column '" + header.cell(place) + "' is hidden: show it, or rename it");
            }
            for (String heading : found.isEmpty() ? header.cells() : List.<String>of()) {
                require(
                        !column.mayBeMeantBy(heading),
                        where + "the column '" + heading + "' could be the " + column.name() + ": call it '"
                                + column.name() + "' to publish it, or 'note' to keep it to yourself");
            }
        }
        int amounts = kind.summed().map(this::placeOf).orElse(-1);
        rivals = new RivalColumns(kind, header, amounts);
        terms = new UnreadTerms(kind, header, places());
        strays = new StrayRows(header, placeOf(kind.required().getFirst()), amounts);
    }

    /** Those of the columns that are read, from the left. */
    List<Integer> places() {
        return places.values().stream().distinct().sorted().toList();
    }

    /**
     * Sorting a sheet may move its header down among the rows. Names that stand alone above it are then told from titles only
     * by their order or their number, and because sorting leaves no empty row.
     *
     * @param top the sheet's first lines, with the titles and the header
     */
    void requireTitles(List<SheetLine> titles, List<SheetLine> top) {
        List<String> names = top.stream()
                .map(line -> Column.fold(cell(line, kind.required().getFirst())))
                .map(name -> Normalizer.normalize(name, Normalizer.Form.NFD).substring(0, Math.min(1, name.length())))
                .toList();
        boolean isOneColumn =
                header.cells().stream().filter(cell -> !cell.isEmpty()).count() == 1;
        boolean isSorted = !titles.isEmpty()
                && titles.getLast().number() + 1 == header.number()
                && (names.equals(names.stream().sorted().toList()) || (isOneColumn && titles.size() > 1));
        titles.forEach(title -> requireTitle(title, isSorted));
    }

    private void requireTitle(SheetLine above, boolean isSorted) {
        boolean isLone = kind.key().isEmpty()
                && !isSorted
                && above.cells().stream().filter(cell -> !cell.isEmpty()).count() == 1;
        boolean headsTheAmounts = kind.key().isEmpty()
                && kind.summed()
                        .filter(column -> HEADING.matcher(cell(above, column)).matches())
                        .isPresent();
        require(
                isLone || headsTheAmounts || !isRow(above),
                "line " + above.number() + ": a row is above the names of the columns");
    }

    /** Empty for a total, and for the header of another page. */
    Optional<SheetRow> rowOf(SheetLine line) {
        int gap = strays.gapAbove(line);
        if (line.cells().equals(header.cells())) {
            return Optional.empty();
        }
        var row = new SheetRow(header, line, places, grid, dialect.unit(), this::mark);
        if (grid instanceof CsvGrid csv) {
            checkCuts(line, csv.separator());
        }
        if (isTotal(line)) {
            kind.summed()
                    .filter(column -> !cell(line, column).isEmpty())
                    .map(row::amountOrZero)
                    .ifPresent(total -> require(
                            total == sum || total == sum - sumAtLastTotal,
                            "the total is " + dialect.unit().plain(total) + ", but the rows above it add up to "
                                    + dialect.unit().plain(sum)));
            sumAtLastTotal = sum;
            hasTotal = true;
            doubt = Optional.empty();
            return Optional.empty();
        }
        require(!line.isHidden(), "it is hidden, as by a filter: show the row, or delete it");
        long amount = kind.summed().map(row::amountOrZero).orElse(0L);
        if (kind.key().isEmpty()) {
            checkRowOfNames(line, amount);
        }
        if (kind.isRegister()) {
            strays.note(line, gap);
        }
        terms.requireNoneIn(line);
        rivals.note(line, amount);
        sum += amount;
        rowsWithAmounts += amount == 0 ? 0 : 1;
        return Optional.of(row);
    }

    /** Where any text could be a row, a header or a total that is not known for one would get an account. */
    private void checkRowOfNames(SheetLine line, long amount) {
        List<String> folded = line.asHeadings();
        require(
                !kind.required().stream()
                        .allMatch(column -> folded.contains(column.name())
                                || column.headings().contains(Column.fold(cell(line, column)))),
                "it names the columns again, but not as line " + header.number() + " does: remove one of the two");
        if (amount != 0) {
            require(
                    line.cells().stream().noneMatch(SheetBody::saysTotal),
                    "it is called a total, but has a name too: remove one of the two");
            boolean isASum = amount == sum || amount == sum - sumAtLastTotal;
            require(!(isASum && isLikeATotal(line)), COULD_BE_A_TOTAL);
            if (isASum && rowsWithAmounts >= ROWS_OF_A_TELLING_SUM) {
                doubt = Optional.of("line " + line.number() + ": " + COULD_BE_A_TOTAL);
                endOfFooter = rowsWithAmounts + FIGURES_BELOW_A_SUM;
            } else if (rowsWithAmounts > endOfFooter) {
                doubt = Optional.of("line " + line.number() + ": " + MAY_BE_A_WRONG_TOTAL)
                        .filter(_ -> line.cells().stream().anyMatch(WORD_TOTAL.asPredicate()));
            }
            if (firstWithAmount.isEmpty()) {
                firstWithAmount = Optional.of(line);
                firstAmount = amount;
            }
        }
        if (hasTotal) {
            doubt = Optional.of("line " + line.number()
                    + ": it is below the last total: move it up if it is a member, and otherwise remove it");
        }
    }

    /** Sum is a surname too. */
    private static boolean saysTotal(String cell) {
        return TOTAL.matcher(cell).matches() && !cell.equalsIgnoreCase("sum");
    }

    private static boolean isLikeATotal(SheetLine line) {
        return line.cells().stream().anyMatch(LIKE_A_TOTAL.asPredicate());
    }

    /** It takes a second pass over the file, which few need. */
    private Optional<DecimalMark> mark() {
        if (mark.isEmpty() && !hasSoughtMark && kind.summed().isPresent()) {
            hasSoughtMark = true;
            int place = placeOf(kind.summed().get());
            try (Stream<SheetLine> lines = grid.lines()) {
                mark = DecimalMark.shownBy(
                        lines.filter(line -> line.number() > header.number() && !line.hasNumberAt(place))
                                .map(line -> line.cell(place)),
                        dialect.unit());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return mark;
    }

    private boolean isRow(SheetLine line) {
        return kind.key()
                .map(key -> key.form().matcher(cell(line, key.column())).matches())
                .orElseGet(() -> kind.required().stream()
                        .noneMatch(column -> cell(line, column).isEmpty()));
    }

    /** A payee or a space may be called Total. So where no sum can confirm it, the label must be the only word in its row. */
    private boolean isTotal(SheetLine line) {
        if (kind.isRegister()) {
            return isTotalOfNames(line, cell(line, kind.summed().get()));
        }
        String key = kind.key().map(its -> cell(line, its.column())).orElse("");
        return !isRow(line)
                && (key.isEmpty() ? line.cells().stream() : Stream.of(key)).anyMatch(TOTAL.asMatchPredicate())
                && (kind.summed().isPresent()
                        || line.cells().stream()
                                        .filter(cell -> cell.chars().anyMatch(Character::isLetter))
                                        .count()
                                == 1);
    }

    /** Where any text could be a row, a label such as "Total (40 members)" counts too. The sum then confirms it, or the sheet is refused. */
    private boolean isTotalOfNames(SheetLine line, String amount) {
        Stream<String> labels = amount.isEmpty()
                ? line.cells().stream()
                : IntStream.range(0, line.cells().size())
                        .filter(place -> places.containsValue(place) || !isRow(line))
                        .mapToObj(line::cell);
        List<String> words = labels.filter(
                        cell -> !cell.equals(amount) && cell.chars().anyMatch(Character::isLetter))
                .toList();
        String label = words.size() == 1 ? words.getFirst() : "";
        return amount.isEmpty()
                ? saysTotal(label)
                : TOTAL.matcher(CURRENCY_AT_THE_END.matcher(label).replaceFirst(""))
                                .matches()
                        || LONG_TOTAL.matcher(label).matches();
    }

    private void checkCuts(SheetLine line, char separator) {
        int named = header.cells().size();
        require(
                line.cells().stream().skip(named).allMatch(String::isEmpty),
                "it has more cells than there are columns: put quotes round a cell that holds a '" + separator + "'");
        require(
                line.ofSeveralLines().stream().noneMatch(cell -> hidesARow(cell, separator)),
                "a quoted cell does not end on its line, and seems to hold another row");
        isRagged |= line.cells().size() != named;
        int place = kind.summed().map(column -> places.get(column.name())).orElse(-1);
        if (separator == ','
                && AFTER_A_COMMA.matcher(line.cell(place + 1)).matches()
                && BEFORE_A_COMMA.matcher(line.cell(place)).matches()) {
            lineOfSplitNumber = OptionalLong.of(lineOfSplitNumber.orElse(line.number()));
            isRagged |= header.cell(place + 1).isEmpty() || line.cell(place + 1).startsWith("000");
        }
    }

    /** A stray quote swallows the rows up to the next one. */
    private boolean hidesARow(String cell, char separator) {
        return kind.key()
                .filter(key -> Stream.of(cell.split("[\r\n\"" + separator + "]"))
                        .map(String::strip)
                        .anyMatch(key.form().asMatchPredicate()))
                .isPresent();
    }

    void requireASoundEnd() {
        rivals.requireNone();
        require(doubt.isEmpty(), doubt.orElse(""));
        firstWithAmount
                .filter(first -> !hasTotal && (rowsWithAmounts > ROWS_OF_A_TELLING_SUM || isLikeATotal(first)))
                .ifPresent(
                        first -> require(
                                firstAmount != sum - firstAmount,
                                "line " + first.number()
                                        + ": its balance is the sum of the rows below: remove it if it is a total, and otherwise move it down"));
        strays.requireNone();
        // Unless every row has all of its cells, nothing shows whether 1,000 without quotes is one cell or two.
        lineOfSplitNumber.ifPresent(
                line -> require(
                        !isRagged,
                        "line " + line
                                + ": a comma may have cut a number in two: write it without one, and give every row all of its cells"));
    }

    private String cell(SheetLine line, Column column) {
        return line.cell(placeOf(column));
    }

    private int placeOf(Column column) {
        return places.getOrDefault(column.name(), -1);
    }
}
