package coop.tidewater.cli.sheet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Finds a register's rows that are no member's, such as a footer or a section's title, by their words or by their shape. A written
 * balance, if only 0, vouches for a row. web/src/sheet/strays.ts is its twin.
 */
final class StrayRows {
    /** These have a figure where the balance stands. */
    private static final Pattern STATISTIC = Pattern.compile(
            "(?i)((average|mean|median|minimum|maximum|lowest|highest)( balance)?|(member )?count|(all )?members|(number|no\\.?) of .*):?");

    private static final Pattern REMARK = Pattern.compile("(?i)^[*#(\\[<=_\\p{Pd}\\u2020]|[:\\u00a9]"
            + "|^(printed|generated|exported|prepared|signed|approved|checked|updated|continued|confidential|end of)\\b"
            + "|^page \\d|\\d (of|/) \\d|^\\d+ (members|rows|records|people)"
            + "|\\d[-/.]\\d\\d?[-/.]\\d|\\d\\.? \\p{L}+\\.? \\d{4}|\\p{L} \\d\\d?, \\d{4}|^(\\S+ ){5,}\\S{5,}\\.$");

    /** With fewer, it is chance that all of them fill a column. */
    private static final int ROWS_OF_A_TELLING_SHAPE = 3;

    /** A member may lack a balance or an address, but hardly this many of the things that everybody else has. */
    private static final int COLUMNS_OF_A_TELLING_SHAPE = 2;

    /** A row with nothing but a name. */
    private record Lone(long line, int gap) {}

    private final int names;
    private final int amounts;
    private final List<Lone> lone = new ArrayList<>();
    private final BitSet filledByAllOthers = new BitSet();
    private int others;
    private long lastLine;
    private long endOfLineAbove;
    private int leastGap = Integer.MAX_VALUE;
    private OptionalLong byItsWords = OptionalLong.empty();

    /** @param amounts the place of the balances, or -1 */
    StrayRows(SheetLine header, int names, int amounts) {
        this.names = names;
        this.amounts = amounts;
        filledByAllOthers.set(0, header.cells().size());
        filledByAllOthers.clear(names);
    }

    /** How many empty rows there are between a line and the one before. It is given every line below the header, totals too. */
    int gapAbove(SheetLine line) {
        int gap = endOfLineAbove == 0 ? 0 : (int) (line.number() - endOfLineAbove - 1);
        leastGap = endOfLineAbove == 0 ? leastGap : Math.min(leastGap, gap);
        endOfLineAbove = line.lastNumber();
        return gap;
    }

    void note(SheetLine line, int gap) {
        String name = line.cell(names);
        if (byItsWords.isEmpty()
                && (STATISTIC.matcher(name).matches()
                        || (line.cell(amounts).isEmpty() && REMARK.matcher(name).find()))) {
            byItsWords = OptionalLong.of(line.number());
        }
        lastLine = line.number();
        if (line.cells().stream().filter(cell -> !cell.isEmpty()).count() == 1) {
            lone.add(new Lone(line.number(), gap));
            return;
        }
        others++;
        filledByAllOthers.stream().filter(place -> line.cell(place).isEmpty()).forEach(filledByAllOthers::clear);
    }

    void requireNone() {
        boolean lacksWhatAllHave =
                others >= ROWS_OF_A_TELLING_SHAPE && filledByAllOthers.cardinality() >= COLUMNS_OF_A_TELLING_SHAPE;
        byItsWords.ifPresent(StrayRows::refuse);
        for (Lone row : lone) {
            boolean isSetApart = row.gap > leastGap && (others > lone.size() || row.line == lastLine);
            if (lacksWhatAllHave || isSetApart) {
                refuse(row.line);
            }
        }
    }

    private static void refuse(long line) {
        throw new IllegalArgumentException("line " + line
                + ": it looks like a title or a footer: remove it, or write 0 as its balance if it is a member");
    }
}
