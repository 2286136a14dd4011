package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ListableStore;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Makes lines that no node has any more from the blocks, so that no archive's lines need be believed. All that it keeps in its store only
 * saves time.
 *
 * @param afterAGap without it, the chains are followed from the genesis
 */
public record DerivedLines(ListableStore store, LongFunction<Block> blocks, Optional<ProvedChains> afterAGap) {
    public interface ProvedChains {
        /** The account's chain as it was at that position. */
        LineChain at(long account, long position);
    }

    private static final String CHAINS = "import/chains";

    /** These tables lack the accounts that have had no line since the gap. */
    private static final String CHAINS_AFTER_A_GAP = "import/later";

    private static final String DRAFTS = "import/lines";

    /** Until they are written, their lines take up to 540 bytes of heap for each. */
    public static final int POSITIONS_AT_ONCE = 1 << 18;

    /** Of the blocks above one height, up to another. */
    public void write(long afterHeight, long height, Consumer<LineGroup> out) {
        ChainTable chains = chainsAt(afterHeight);
        var drafts = new ArrayList<CanonicalLines.Source>();
        try {
            for (long next = afterHeight + 1; next <= height; ) {
                var ofBlocks = new ArrayList<SortedGroups>();
                for (long positions = 0; positions < POSITIONS_AT_ONCE && next <= height; next++) {
                    Block block = blocks.apply(next);
                    ofBlocks.add(linesOf(block, chains));
                    positions += block.header().actionCount();
                }
                drafts.add(new CanonicalLines.Source(draft(DRAFTS + "/" + drafts.size(), ofBlocks)));
            }
            save(chains, afterHeight, height);
            CanonicalLines.merge(drafts, out);
        } finally {
            store.namesIn(DRAFTS).forEach(store::delete);
        }
    }

    private SortedGroups linesOf(Block block, ChainTable chains) {
        BlockLines lines = BlockLines.of(block);
        long position = block.header().firstPosition() - 1;
        afterAGap.ifPresent(proved -> lines.accounts()
                .filter(account -> chains.get(account).chain().isEmpty())
                .forEach(account -> chains.change(account, row -> row.with(proved.at(account, position)))));
        return chains.write(lines);
    }

    /** Whether it has got up to that height after a gap, so that the way from the genesis need not be tried again. */
    public static boolean isAfterAGap(ListableStore store, long height) {
        return store.namesIn(CHAINS_AFTER_A_GAP).stream().anyMatch(name -> heightOf(name) == height);
    }

    private String folder() {
        return afterAGap.isPresent() ? CHAINS_AFTER_A_GAP : CHAINS;
    }

    public static void clear(ListableStore store) {
        Stream.of(CHAINS, CHAINS_AFTER_A_GAP, DRAFTS)
                .flatMap(folder -> store.namesIn(folder).stream())
                .forEach(store::delete);
    }

    private SortedGroups draft(String name, List<SortedGroups> ofBlocks) {
        var sheets = new SheetWriter();
        GroupMerge.merge(ofBlocks, 0, sheets);
        SheetWriter.Written written = sheets.finish();
        var bytes = new Encoder();
        int[] starts = written.sheets().stream()
                .mapToInt(sheet -> bytes.raw(sheet).size() - sheet.length)
                .toArray();
        store.put(name, bytes.toBytes());
        List<SheetDirectory.Entry> entries = written.entries();
        return new SheetDirectory(
                entries,
                sheet -> new LineSheet(ArchivedLines.exactly(
                        store, name, starts[sheet], entries.get(sheet).bytes())));
    }

    private ChainTable chainsAt(long height) {
        if (afterAGap.isPresent()) {
            return ChainTable.load(store, folder() + "/" + height).orElseGet(ChainTable::new);
        }
        long saved = store.namesIn(CHAINS).stream()
                .mapToLong(DerivedLines::heightOf)
                .filter(at -> at <= height)
                .max()
                .orElse(0);
        Optional<ChainTable> loaded = ChainTable.load(store, CHAINS + "/" + saved);
        ChainTable chains = loaded.orElseGet(ChainTable::new);
        for (long next = loaded.isPresent() ? saved + 1 : 1; next <= height; next++) {
            chains.write(BlockLines.of(blocks.apply(next)));
        }
        return chains;
    }

    /** Those at its beginning stay too, in case the same lines are wanted again. */
    private void save(ChainTable chains, long afterHeight, long height) {
        chains.save(store, folder() + "/" + height);
        store.namesIn(folder()).stream()
                .filter(name -> heightOf(name) < afterHeight)
                .forEach(store::delete);
    }

    private static long heightOf(String name) {
        return Long.parseLong(name.substring(CHAINS.length() + 1, name.indexOf('-')));
    }
}
