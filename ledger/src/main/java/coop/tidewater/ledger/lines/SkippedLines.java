package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Writes the lines of the blocks that a snapshot skipped. The state is far past them, so it follows the accounts' chains itself, on the
 * disk. They begin at the genesis, where all are empty, so it takes no block unless it has had all before. Only the writer uses this.
 */
public final class SkippedLines {
    /** The accounts' keys follow. */
    private static final long HEIGHT_KEY = 0;

    private final WriteBehind disk;
    private final RecentLines.OpenVolume volume;
    private final SortedMap<Long, LineChain> unsavedChains = new TreeMap<>();
    private long savedHeight;
    private long height;

    public SkippedLines(WriteBehind disk, RecentLines lines) {
        this.disk = disk;
        this.volume = lines.new OpenVolume();
        this.savedHeight = disk.get(Table.SKIPPED_CHAINS, HEIGHT_KEY)
                .map(saved -> Decoder.whole(saved, Decoder::varint))
                .orElse(0L);
        this.height = savedHeight;
    }

    /** The only block whose lines it can write. */
    public long nextHeight() {
        return height + 1;
    }

    /** Takes the certified block of the {@linkplain #nextHeight next height}. */
    public void write(Block block) {
        BlockLines lines = BlockLines.of(block);
        BlockLines.Slice all = lines.sliceFrom(0);
        lines.accounts().forEach(account -> unsavedChains.put(account, all.write(account, chainOf(account))));
        volume.add(block.header(), lines.written());
        height++;
    }

    private LineChain chainOf(long account) {
        return Optional.ofNullable(unsavedChains.get(account))
                .or(() -> disk.get(Table.SKIPPED_CHAINS, keyOf(account))
                        .map(saved -> Decoder.whole(saved, LineChain::decode)))
                .orElse(LineChain.EMPTY);
    }

    /** Writes reach the disk in order, so the chains there are never ahead of the lines. */
    public void save() {
        if (height > savedHeight) {
            volume.close();
            var chains = new Run.Builder(Table.SKIPPED_CHAINS).add(HEIGHT_KEY, out -> out.varint(height));
            unsavedChains.forEach((account, chain) -> chains.add(keyOf(account), chain::encode));
            var batch = new Batch();
            batch.add(chains.build());
            disk.submit(batch);
            unsavedChains.clear();
            savedHeight = height;
        }
    }

    private static long keyOf(long account) {
        return HEIGHT_KEY + 1 + account;
    }
}
