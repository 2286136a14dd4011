package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A block's lines. They depend on nothing but the block and the accounts' chains, so an archive, which has no state, makes
 * the same ones as a node.
 */
public final class BlockLines {
    private final List<BlockBody.Leaf> leaves;
    private final long firstPosition;
    private final long timeMillis;

    /** For each line, its account's place in the high half and its leaf in the low. */
    private final long[] lines;

    private Numbering numbering = Numbering.UNRESCUED;

    public BlockLines(List<BlockBody.Leaf> leaves, long firstPosition, long timeMillis) {
        this.leaves = leaves;
        this.firstPosition = firstPosition;
        this.timeMillis = timeMillis;
        LongStream.Builder unsorted = LongStream.builder();
        for (int index = 0; index < leaves.size(); index++) {
            int leaf = index;
            StatementLine.forEachParty(leaves.get(leaf), account -> {
                numbering = numbering.including(account);
                unsorted.add(Numbering.placeOf(account) << Integer.SIZE | leaf);
            });
        }
        this.lines = unsorted.build().toArray();
        Arrays.sort(lines);
    }

    static BlockLines of(Block block) {
        BlockHeader header = block.header();
        return new BlockLines(BlockBody.of(block).leaves(), header.firstPosition(), header.timeMillis());
    }

    /** Those that have lines, in order. */
    LongStream accounts() {
        return IntStream.range(0, lines.length)
                .filter(line -> line == 0 || accountOf(line) != accountOf(line - 1))
                .mapToLong(this::accountOf);
    }

    /** @param chains is given each account that has lines, in order, and must extend its chain */
    LineLog write(BiConsumer<Long, UnaryOperator<LineChain>> chains) {
        var log = new LineLog(timeMillis, lines.length);
        accounts().forEach(account -> chains.accept(account, before -> write(account, before, log)));
        return log;
    }

    private LineChain write(long account, LineChain before, LineLog log) {
        int found = Arrays.binarySearch(lines, Numbering.placeOf(account) << Integer.SIZE);
        LineChain chain = before;
        for (int line = found < 0 ? -found - 1 : found; line < lines.length && accountOf(line) == account; line++) {
            int leaf = (int) lines[line];
            chain = log.write(account, chain, leaves.get(leaf), firstPosition + leaf);
        }
        return chain;
    }

    private long accountOf(int line) {
        return numbering.numberAt(lines[line] >>> Integer.SIZE);
    }
}
