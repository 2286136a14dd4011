package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Storage;
import coop.tidewater.ledger.execution.Outcomes;
import coop.tidewater.ledger.snapshot.Arrears.Gap;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.wire.Decoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The gaps that snapshots have left in the blocks. Until a block is released only the nodes keep it, so each fills its gaps, the oldest
 * first. Only the writer changes this.
 */
public final class SkippedBlocks {
    /** No gap ends at the genesis, so its key is free for the number of the index's segments. */
    private static final long SEGMENTS_KEY = 0;

    private static final long FORGONE_KEY = Long.MAX_VALUE;

    private final Storage vault;

    /** Apart from that of the newest blocks, which these would push out, and which is saved only with checkpoints. */
    private final ReceiptIndex index;

    /** By a gap's last height, the first that it still lacks. */
    private final NavigableMap<Long, Long> gaps = new ConcurrentSkipListMap<>();

    /** Kept ahead of their turn. */
    private final NavigableSet<Long> early = new TreeSet<>();

    /** Up to here it has left out blocks that were released, perhaps since the last checkpoint. An audit goes by it. */
    private long forgoneHeight;

    /** By a gap's last height. */
    private final Map<Long, AmbiguousBlocks> ambiguous = new HashMap<>();

    private long savedSegments;
    private long unsavedBlocks;
    private long unsavedActions;
    private long unsavedBytes;

    public SkippedBlocks(Storage vault, long checkpointHeight) {
        this.vault = vault;

        vault.store().scan(Table.SKIPPED_BLOCKS, saved -> {
            for (int i = 0; i < saved.size(); i++) {
                gaps.put(saved.key(i), Decoder.whole(saved.value(i), Decoder::varint));
            }
        });
        this.forgoneHeight = Optional.ofNullable(gaps.remove(FORGONE_KEY)).orElse(0L);
        this.savedSegments = Optional.ofNullable(gaps.remove(SEGMENTS_KEY)).orElse(0L);
        this.index = new ReceiptIndex(vault.disk(), Table.SKIPPED_RECEIPT_INDEX, savedSegments, checkpointHeight);
    }

    /** Any thread may search it. */
    public ReceiptIndex index() {
        return index;
    }

    /** Any thread may ask. Once there are none, the index has all that was fetched. */
    public boolean areLacking() {
        return !gaps.isEmpty();
    }

    public long firstOutsideGapsFrom(long height) {
        long first = Math.max(height, forgoneHeight + 1);
        for (Map.Entry<Long, Long> gap : gaps.tailMap(first).entrySet()) {
            first = gap.getValue() <= first ? gap.getKey() + 1 : first;
        }
        return first;
    }

    /** The batch must be the one that saves the snapshot's checkpoint. */
    public void note(long firstHeight, long lastHeight, Batch batch) {
        if (firstHeight <= lastHeight) {
            gaps.put(lastHeight, firstHeight);
            batch.add(Run.of(Table.SKIPPED_BLOCKS, lastHeight, out -> out.varint(firstHeight)));
        }
    }

    /** What is released it leaves to the archives, since peers may have dropped it. */
    public Optional<Gap> next(long releasedHeight) {
        for (Map.Entry<Long, Long> gap; (gap = gaps.firstEntry()) != null; ) {
            long last = gap.getKey();
            long first = Math.max(gap.getValue(), releasedHeight + 1);
            forgoneHeight = first > gap.getValue() ? Math.max(forgoneHeight, releasedHeight) : forgoneHeight;
            while (first <= last && isHeld(first)) {
                first++;
            }
            early.headSet(Math.min(first, last + 1)).clear();
            if (first > last) {
                save(last + 1, last);
                gaps.remove(last);
                ambiguous.remove(last);
                vault.disk().sync(() -> {});
            } else {
                gaps.put(last, first);
                if (isSaveDue()) {
                    save(first, last);
                }
                return Optional.of(ambiguous
                        .computeIfAbsent(last, end -> new AmbiguousBlocks(vault.history(), end, this::isHeld))
                        .firstIn(new Gap(first, last, blocksLeft())));
            }
        }
        return Optional.empty();
    }

    /** The disk may have it from before the snapshot, or before a restart. Then only the index lacks it. */
    private boolean isHeld(long height) {
        if (!early.contains(height)) {
            vault.history().block(height).ifPresent(block -> enter(block, outcomesOf(block)));
        }
        return early.contains(height);
    }

    private long blocksLeft() {
        return gaps.entrySet().stream()
                .mapToLong(gap -> gap.getKey() - gap.getValue() + 1)
                .sum();
    }

    /** Any thread may call this. */
    public Checked check(Block block) {
        Outcomes outcomes = outcomesOf(block);
        var batch = new Batch();
        History.save(block, outcomes, batch);
        return Checked.weighing(outcomes.heapBytes() + batch.sizeBytes(), () -> {
            long height = block.header().height();
            Map.Entry<Long, Long> gap = gaps.ceilingEntry(height);
            if (gap != null && height >= gap.getValue() && !early.contains(height)) {
                vault.disk().awaitRoom();
                vault.disk().submit(batch);
                enter(block, outcomes);
            }
            return Delivery.KEPT;
        });
    }

    private static Outcomes outcomesOf(Block block) {
        return Outcomes.of(BlockBody.of(block));
    }

    private void enter(Block block, Outcomes outcomes) {
        index.add(new Receipts(block.certified(), outcomes));
        early.add(block.header().height());
        unsavedBlocks++;
        unsavedActions += outcomes.size();
        unsavedBytes += block.body().length + History.HEADER_BYTES;
    }

    private boolean isSaveDue() {
        return unsavedBlocks >= Cadence.STANDARD.blocksPerCheckpoint()
                || unsavedActions >= Cadence.STANDARD.actionsPerCheckpoint()
                || unsavedBytes >= Cadence.STANDARD.bytesPerCheckpoint();
    }

    /** Writes reach the disk in order, so a gap is never shorter there than the blocks and their index allow. */
    private void save(long first, long last) {
        var batch = new Batch();
        batch.add(
                first > last
                        ? Run.of(Table.SKIPPED_BLOCKS, last, new byte[0])
                        : Run.of(Table.SKIPPED_BLOCKS, last, out -> out.varint(first)));
        batch.add(Run.of(Table.SKIPPED_BLOCKS, FORGONE_KEY, out -> out.varint(forgoneHeight)));
        if (unsavedBlocks == 0) {
            vault.disk().submit(batch);
            return;
        }
        savedSegments++;
        batch.add(Run.of(Table.SKIPPED_BLOCKS, SEGMENTS_KEY, out -> out.varint(savedSegments)));
        batch.add(vault.pruner().filledIn(first - 1, unsavedBytes));
        index.closeSegment(segment -> {
            batch.add(segment);
            vault.disk().submit(batch);
        });
        unsavedBlocks = 0;
        unsavedActions = 0;
        unsavedBytes = 0;
    }
}
