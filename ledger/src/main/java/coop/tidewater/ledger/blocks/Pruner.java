package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.lines.RecentLines;
import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Shredder;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps the blocks, the posts and the lines each within the operator's limit, a checkpoint's worth at a time. It drops only what is
 * {@linkplain Archives#released() released} and {@linkplain #allow allowed}, and keeps all else whatever the limit.
 */
public final class Pruner {
    static final Reach EVERYTHING = new Reach(Long.MAX_VALUE, Long.MAX_VALUE);

    /** An archive that has not attested for this long is not waited for. */
    private static final long ARCHIVE_SILENCE_MILLIS = 120_000;

    /** No archive is waited for once the blocks since a vote take this much, so a lying one cannot fill the disk. */
    private static final long MAX_BYTES_SINCE_VOTE = 20_000_000_000L;

    private final Store store;
    private final WriteBehind disk;
    private final SnapshotStore shelf;
    private final RecentLines lines;
    private final Shredder shredder;
    private final long maxBytes;

    /** By a checkpoint's height, the bytes of the blocks since the one before. */
    private final NavigableMap<Long, Long> stretches = new TreeMap<>();

    /** By the height of each of the last checkpoints, how many pages were released then. */
    private final NavigableMap<Long, Long> releasedPages = new TreeMap<>();

    private long keptBytes;
    private long firstKeptHeight;
    private Reach releasedAtCheckpoint = Reach.NOTHING;
    private long checkpointHeight;
    private volatile Reach allowed = EVERYTHING;

    public Pruner(Store store, WriteBehind disk, SnapshotStore shelf, RecentLines lines, long maxBytes) {
        this.lines = lines;
        this.store = store;
        this.disk = disk;
        this.shelf = shelf;
        this.shredder = new Shredder(disk);
        this.maxBytes = maxBytes;
        store.scan(Table.HISTORY_SIZES, sizes -> {
            for (int i = 0; i < sizes.size(); i++) {
                count(sizes.key(i), Decoder.whole(sizes.value(i), Decoder::varint));
            }
        });
    }

    /** Drops nothing at the checkpoints of that replay, since nobody has looked at the shards yet. */
    public void opened(State atCheckpoint, Runnable replay) {
        note(atCheckpoint);
        allowed = Reach.NOTHING;
        replay.run();
        allowed = EVERYTHING;
    }

    /** It drops nothing beyond that. Any thread may call it. */
    public void allow(Reach reach) {
        allowed = reach;
    }

    /** For a full disk, on which no checkpoint comes. It keeps no posts for older snapshots, so the ledger is then to be closed. */
    public void pruneNow(State state) {
        Reach unwanted = releasedAtCheckpoint.min(allowed);
        pruneBlocks(checkpointHeight, unwanted.height(), new TreeMap<>());
        prunePosts(state, unwanted.pages());
        lines.prune(unwanted.height());
    }

    private void note(State atCheckpoint) {
        checkpointHeight = atCheckpoint.anchor().header().height();
        releasedAtCheckpoint = atCheckpoint.certifiedGovernance().archives().released();
        releasedPages.put(checkpointHeight, releasedAtCheckpoint.pages());
        if (releasedPages.size() > SnapshotStore.SNAPSHOTS) {
            releasedPages.pollFirstEntry();
        }
    }

    public void checkpointed(State state, long bytes) {
        BlockHeader block = state.anchor().header();
        note(state);
        count(block.height(), bytes);
        Reach unwanted = unwanted(state.certifiedGovernance().archives(), block.timeMillis())
                .min(allowed);
        pruneBlocks(
                block.height(),
                unwanted.height(),
                new TreeMap<>(Map.of(block.height(), new Encoder().varint(bytes).toBytes())));
        forgetUnindexedPages();
        releasedPages.reversed().values().stream()
                .skip(Ledger.MIN_SNAPSHOTS)
                .findFirst()
                .ifPresent(pages -> prunePosts(state, Math.min(pages, unwanted.pages())));
        shredder.checkpointed(
                block.timeMillis(), () -> shelf.blocks().getLast().header().height());
        lines.prune(releasedAtCheckpoint.min(allowed).height());
    }

    /** What is released, but for what only a vote has let go and a listed archive is still fetching. */
    private Reach unwanted(Archives archives, long nowMillis) {
        Reach released = archives.released();
        Reach waived = archives.waived();
        Archives fetching =
                archives.keeping(archive -> archive.attestedMillis() > Math.max(0, nowMillis - ARCHIVE_SILENCE_MILLIS));
        if (fetching.listed().isEmpty() || bytesAbove(waived.height()) > MAX_BYTES_SINCE_VOTE) {
            return released;
        }
        Reach slowest = fetching.attestedBy(fetching.listed().size());
        Reach further = archives.required() > 0 ? released : slowest;
        return new Reach(
                further.height() > waived.height() ? released.height() : Math.min(waived.height(), slowest.height()),
                further.pages() > waived.pages() ? released.pages() : Math.min(waived.pages(), slowest.pages()));
    }

    private long bytesAbove(long height) {
        return stretches.tailMap(height, false).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Counts skipped blocks, up to that height, that have been fetched. Gives what to save. */
    Run filledIn(long height, long bytes) {
        long total = stretches.getOrDefault(height, 0L) + bytes;
        count(height, total);
        return Run.of(Table.HISTORY_SIZES, height, out -> out.varint(total));
    }

    public long maxBytes() {
        return maxBytes;
    }

    /** As far as it has pruned since the start. */
    public long firstKeptHeight() {
        return firstKeptHeight;
    }

    /** @param sizes those that are still to be saved */
    private void pruneBlocks(long height, long releasedHeight, SortedMap<Long, byte[]> sizes) {
        long prunedHeight = 0;
        while (keptBytes > maxBytes
                && stretches.size() > Ledger.MIN_SNAPSHOTS
                && stretches.firstKey() <= Math.min(releasedHeight, height - 1)) {
            Map.Entry<Long, Long> oldest = stretches.pollFirstEntry();
            keptBytes -= oldest.getValue();
            prunedHeight = oldest.getKey();
            sizes.put(prunedHeight, new byte[0]);
        }
        if (!sizes.isEmpty()) {
            var batch = new Batch();
            batch.add(Run.of(Table.HISTORY_SIZES, sizes));
            disk.submit(batch);
        }
        if (prunedHeight > 0) {
            firstKeptHeight = prunedHeight;
            forgetBelow(prunedHeight);
        }
    }

    /** @param releasedThen as of some checkpoints ago, since a peer that is still there may need any later page to apply a block */
    private void prunePosts(State state, long releasedThen) {
        long low = state.posts().firstKeptPage();
        long high = releasedThen;
        while (low < high && maxBytes != Ledger.KEEP_ALL_HISTORY) {
            long middle = (low + high) >>> 1;
            if (store.bytesFrom(Table.POST_PAGES, middle) + store.bytesFrom(Table.POST_BODIES, middle * Post.PER_PAGE)
                    > maxBytes) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        long page = low;
        if (page > state.posts().firstKeptPage()) {
            long servedFromHeight = releasedPages.entrySet().stream()
                    .filter(then -> then.getValue() >= page)
                    .findFirst()
                    .orElseThrow()
                    .getKey();
            disk.submit(state.dropPostsBelow(page));
            disk.then(_ -> {
                shelf.dropBelow(servedFromHeight);
                store.sync();
                store.forgetBelow(Table.POST_BODIES, page * Post.PER_PAGE);
                store.forgetBelow(Table.POST_PAGES, page);
                store.forgetBelow(Table.MISSING_PAGES, page);
                store.forgetBelow(Table.POST_PAGE_ROOTS, page - page % Post.PAGES_PER_VOLUME);
            });
        }
    }

    /** Even a node that keeps all drops the pages of old receipts. Any that the {@link ReceiptIndex} still leads to come from their blocks. */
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
            shelf.dropBelow(height);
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
