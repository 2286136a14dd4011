package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One block's lines in the order in which they were made, each with the chain that it extends. One thread writes it, and then any
 * may read it. It is sorted by account only when it is first read, so no block's root waits for that.
 */
public final class LineLog implements SortedGroups {
    private static final int USUAL_ENTRY_BYTES = 64;

    private final long timeMillis;

    /** For each line: the chain before it, the number that its account signed plus one, and the line. */
    private final Encoder entries;

    /** For each line, its account's place in the high half and its own in the low. */
    private long[] lines;

    private Numbering numbering = Numbering.UNRESCUED;
    private int[] starts;
    private int count;
    private boolean isSorted;

    public LineLog(long timeMillis, int expectedLines) {
        this.timeMillis = timeMillis;
        this.entries = new Encoder(expectedLines * USUAL_ENTRY_BYTES);
        this.lines = new long[expectedLines + 1];
        this.starts = new int[lines.length];
    }

    /** Writes the line of one of a position's parties, and gives the chain that ends with it. */
    public LineChain write(long account, LineChain before, BlockBody.Leaf leaf, long position) {
        if (count == lines.length) {
            lines = Arrays.copyOf(lines, 2 * count);
            starts = Arrays.copyOf(starts, 2 * count);
        }
        numbering = numbering.including(account);
        lines[count] = Numbering.placeOf(account) << Integer.SIZE | count;
        starts[count++] = entries.size();
        StatementLine line = StatementLine.of(account, leaf, position, timeMillis);
        before.encode(entries);
        return before.extend(line, entries.varint(line.number() + 1));
    }

    public long heapBytes() {
        return entries.buffer().length + (long) (Long.BYTES + Integer.BYTES) * starts.length;
    }

    @Override
    public Optional<LineGroup> reaching(long account, long position) {
        return sheetsOf(account).reaching(account, position);
    }

    @Override
    public Optional<LineGroup> firstOf(long account) {
        return sheetsOf(account).firstOf(account);
    }

    @Override
    public OptionalLong positionOf(long account, long number) {
        return sheetsOf(account).positionOf(account, number);
    }

    private SortedGroups sheetsOf(long account) {
        var sheets = new SheetWriter();
        long place = Numbering.placeOf(account);
        new SortedLines(sorted(place, place + 1), numbering, this::entry).forEachRemaining(sheets);
        return sheets.finish().open();
    }

    @Override
    public Iterator<LineGroup> groups() {
        return new SortedLines(sorted(0, Integer.MAX_VALUE), numbering, this::entry);
    }

    /** The groups of consecutive blocks, in which an account's lines are joined. */
    static Iterator<LineGroup> groupsOf(List<LineLog> blocks) {
        var all = new long[blocks.stream().mapToInt(block -> block.count).sum()];
        var blockOf = new int[all.length];
        var firstPlaces = new int[blocks.size() + 1];
        Numbering numbering = Numbering.UNRESCUED;
        for (int block = 0; block < blocks.size(); block++) {
            for (long account : blocks.get(block).numbering.firsts()) {
                numbering = numbering.including(account);
            }
            firstPlaces[block + 1] = blocks.get(block).copyLinesTo(all, firstPlaces[block]);
            Arrays.fill(blockOf, firstPlaces[block], firstPlaces[block + 1], block);
        }
        return new SortedLines(
                SortedLines.byAccount(all),
                numbering,
                place -> blocks.get(blockOf[place]).entry(place - firstPlaces[blockOf[place]]));
    }

    private synchronized int copyLinesTo(long[] all, int firstPlace) {
        for (int line = 0; line < count; line++) {
            all[firstPlace + line] = lines[line] + firstPlace;
        }
        return firstPlace + count;
    }

    private synchronized long[] sorted(long firstPlace, long endPlace) {
        if (!isSorted) {
            Arrays.sort(lines, 0, count);
            isSorted = true;
        }
        return Arrays.copyOfRange(lines, countBelow(firstPlace), countBelow(endPlace));
    }

    private int countBelow(long place) {
        int found = Arrays.binarySearch(lines, 0, count, Math.clamp(place, 0L, Integer.MAX_VALUE) << Integer.SIZE);
        return found < 0 ? -found - 1 : found;
    }

    private Decoder entry(int place) {
        int end = place + 1 < count ? starts[place + 1] : entries.size();
        return new Decoder(entries.buffer(), starts[place], end - starts[place]);
    }
}
