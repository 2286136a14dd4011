package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes a block's lines. They depend on nothing but the block and the accounts' chains, so an archive, which has no
 * state, makes the same ones as a node.
 */
public final class BlockLines {
    /** The accounts' chains. Each is read once and set once. */
    public interface Chains {
        LineChain get(long account);

        void set(long account, LineChain chain);
    }

    /** More lines than this are hashed in slices, side by side, as the state's records are. */
    private static final int SLICE_LINES = 2048;

    private final List<BlockBody.Leaf> leaves;
    private final long firstPosition;
    private final long timeMillis;
    /** For each line, its account in the high half and its leaf in the low. */
    private final long[] lines;
    /** Where each account's lines begin, and where the last one's end. */
    private final int[] starts;

    private final LineChain[] chains;

    private BlockLines(List<BlockBody.Leaf> leaves, long firstPosition, long timeMillis) {
        this.leaves = leaves;
        this.firstPosition = firstPosition;
        this.timeMillis = timeMillis;
        this.lines = sortedLines(leaves);
        this.starts = IntStream.rangeClosed(0, lines.length)
                .filter(line -> line == 0 || line == lines.length || accountOf(line) != accountOf(line - 1))
                .toArray();
        this.chains = new LineChain[starts.length - 1];
    }

    /** Extends the chains, and gives the lines. */
    public static SortedGroups write(List<BlockBody.Leaf> leaves, long firstPosition, long timeMillis, Chains chains) {
        return new BlockLines(leaves, firstPosition, timeMillis).write(chains);
    }

    private static long[] sortedLines(List<BlockBody.Leaf> leaves) {
        LongStream.Builder lines = LongStream.builder();
        for (int index = 0; index < leaves.size(); index++) {
            int leaf = index;
            StatementLine.forEachParty(leaves.get(leaf), account -> lines.add(account << Integer.SIZE | leaf));
        }
        long[] all = lines.build().toArray();
        Arrays.sort(all);
        return all;
    }

    private SortedGroups write(Chains held) {
        Arrays.setAll(chains, party -> held.get(accountOf(starts[party])));
        int[] slices = IntStream.range(0, starts.length)
                .filter(party -> party == 0
                        || party == chains.length
                        || starts[party] / SLICE_LINES != starts[party - 1] / SLICE_LINES)
                .toArray();
        List<SheetWriter.Written> written = IntStream.range(1, slices.length)
                .parallel()
                .mapToObj(slice -> write(slices[slice - 1], slices[slice]))
                .toList();
        for (int party = 0; party < chains.length; party++) {
            held.set(accountOf(starts[party]), chains[party]);
        }
        return new SheetWriter.Written(
                        written.stream()
                                .flatMap(part -> part.entries().stream())
                                .toList(),
                        written.stream().flatMap(part -> part.sheets().stream()).toList())
                .open();
    }

    private SheetWriter.Written write(int firstParty, int endParty) {
        var sheets = new SheetWriter();
        var encoded = new Encoder();
        for (int party = firstParty; party < endParty; party++) {
            for (int line = starts[party]; line < starts[party + 1]; ) {
                LineGroup group = nextGroup(party, line, encoded.clear());
                sheets.accept(group);
                line += group.count();
            }
        }
        return sheets.finish();
    }

    private LineGroup nextGroup(int party, int first, Encoder encoded) {
        long account = accountOf(first);
        LineChain before = chains[party];
        LineGroup.Numbers signed = LineGroup.Numbers.NONE;
        int end = first;
        for (; end < starts[party + 1] && encoded.size() < LineGroup.FULL_BYTES; end++) {
            int leaf = (int) lines[end];
            StatementLine line = StatementLine.of(account, leaves.get(leaf), firstPosition + leaf, timeMillis);
            chains[party] = chains[party].extend(line, encoded);
            signed = signed.and(LineGroup.Numbers.of(line));
        }
        return new LineGroup(account, end - first, signed, new LinePage(before, encoded.toBytes()));
    }

    private long accountOf(int line) {
        return lines[line] >>> Integer.SIZE;
    }
}
