package coop.tidewater.ledger;

import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Keeps the blocks within the operator's limit, a checkpoint's worth at a time. The state is never pruned. */
final class Pruner {
    private final WriteBehind disk;
    private final long maxBytes;
    /** By a checkpoint's height, the bytes of the blocks since the one before. */
    private final NavigableMap<Long, Long> stretches = new TreeMap<>();

    private long keptBytes;

    Pruner(Store store, WriteBehind disk, long maxBytes) {
        this.disk = disk;
        this.maxBytes = maxBytes;
        store.scan(Table.HISTORY_SIZES, sizes -> {
            for (int i = 0; i < sizes.size(); i++) {
                count(sizes.key(i), Decoder.whole(sizes.value(i), Decoder::varint));
            }
        });
    }

    /** Whatever the limit, a snapshot is of no use without the blocks after it, so those stay. */
    void checkpointed(long height, long bytes) {
        count(height, bytes);
        var sizes = new TreeMap<Long, byte[]>(
                Map.of(height, new Encoder().varint(bytes).toBytes()));
        long prunedHeight = 0;
        while (keptBytes > maxBytes && stretches.size() > SnapshotStore.SNAPSHOTS && stretches.firstKey() < height) {
            Map.Entry<Long, Long> oldest = stretches.pollFirstEntry();
            keptBytes -= oldest.getValue();
            prunedHeight = oldest.getKey();
            sizes.put(prunedHeight, new byte[0]);
        }
        var batch = new Batch();
        batch.add(Run.of(Table.HISTORY_SIZES, sizes));
        disk.submit(batch);
        if (prunedHeight > 0) {
            forgetBelow(prunedHeight);
        }
        forgetUnindexedPages();
    }

    /** Even an archive has no use for the pages of receipts that the {@link ReceiptIndex} no longer leads to. */
    private void forgetUnindexedPages() {
        stretches.descendingKeySet().stream()
                .skip(ReceiptIndex.SEGMENTS)
                .findFirst()
                .ifPresent(height -> disk.then(store -> forgetReceiptPagesBelow(height, store)));
    }

    private static void forgetReceiptPagesBelow(long height, Store store) {
        store.forgetBelow(Table.RECEIPT_PAGES, ReceiptPages.firstKeyOf(height));
    }

    private void forgetBelow(long height) {
        disk.then(store -> {
            store.sync(); // A start replays the blocks after the last checkpoint that is durable.
            store.forgetBelow(Table.BLOCK_BODIES, height);
            store.forgetBelow(Table.BLOCK_HEADERS, height);
            forgetReceiptPagesBelow(height, store);
        });
    }

    private void count(long height, long bytes) {
        keptBytes += bytes - Objects.requireNonNullElse(stretches.put(height, bytes), 0L);
    }
}
