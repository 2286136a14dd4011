package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Says in which blocks to look for an action. An action costs 8 bytes, appended to one of a segment's buckets: part of
 * its id, and its block's height. Each checkpoint saves the open segment over the oldest in a ring, so the index never grows.
 * Its answers are only hints, which is why neither a collision nor a bucket left from the last lap can do harm.
 */
public final class ReceiptIndex {
    /** With a segment for every 2^17 actions this is 33 million of them: 14 minutes at 40,000 a second. */
    public static final int SEGMENTS = 256;

    public static final int BUCKETS = 1024;

    private static final long LOW_HALF = 0xffff_ffffL;

    private final WriteBehind disk;
    private final Table table;
    private final Encoder[] openBuckets =
            Stream.generate(() -> new Encoder(0)).limit(BUCKETS).toArray(Encoder[]::new);

    /** Those of the ring that were saved since the start. */
    private final NavigableMap<Long, Long> segmentsByLastHeight = new TreeMap<>();

    private long savedSegments;
    private long firstKeptSegment;
    private long newestHeight;

    public ReceiptIndex(WriteBehind disk, Table table, long savedSegments, long newestHeight) {
        this.disk = disk;
        this.table = table;
        this.savedSegments = savedSegments;
        this.newestHeight = newestHeight;
    }

    public synchronized void add(Receipts block) {
        long height = block.block().header().height();
        newestHeight = Math.max(newestHeight, height);
        for (int i = 0; i < block.size(); i++) {
            add(block.actionId(i), height);
        }
    }

    /** Lets the newest block be found by its actions' {@linkplain #numberOf numbers} too. */
    public synchronized void addNumbers(BlockBody newest) {
        newest.entries().forEach(entry -> add(numberOf(entry.action()), newestHeight));
    }

    /** What an action has in common with its rivals. */
    public static Hash numberOf(Action action) {
        return Hash.of(new Encoder(2 * Long.BYTES).fixed64(action.signer()).fixed64(action.number()));
    }

    private void add(Hash id, long height) {
        openBuckets[bucketOf(id)].fixed64((id.second() & ~LOW_HALF) | (height & LOW_HALF));
    }

    /** Goes on with what the last checkpoint saved of the open segment. */
    public synchronized void reopen() {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            Optional<byte[]> saved = disk.get(table, keyOf(savedSegments, bucket));
            if (saved.isPresent()) {
                openBuckets[bucket].clear().raw(saved.get());
            }
        }
    }

    public synchronized Run openSegment() {
        var segment = Run.Builder.ofExactly(
                table, BUCKETS, Stream.of(openBuckets).mapToInt(Encoder::size).sum());
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            if (openBuckets[bucket].size() > 0) {
                segment.add(keyOf(savedSegments, bucket), openBuckets[bucket].buffer(), 0, openBuckets[bucket].size());
            }
        }
        return segment.build();
    }

    /** Ends the open segment. {@code save} must make it readable from the disk. */
    public synchronized void closeSegment(Consumer<Run> save) {
        save.accept(openSegment());
        Arrays.setAll(openBuckets, bucket -> new Encoder(openBuckets[bucket].size() * 5 / 4));
        segmentsByLastHeight.put(newestHeight, savedSegments++);
        if (segmentsByLastHeight.size() > SEGMENTS) {
            segmentsByLastHeight.pollFirstEntry();
        }
    }

    /** Gives up the segments that lead only to blocks below that height. */
    public synchronized void forgetBelow(long height) {
        var deletions = new TreeMap<Long, byte[]>();
        NavigableMap<Long, Long> useless = segmentsByLastHeight.headMap(height, false);
        long end = useless.isEmpty() ? 0 : useless.lastEntry().getValue() + 1;
        // Any older one's place in the ring is a newer one's, or the open one's.
        for (long segment = Math.max(firstKeptSegment, savedSegments - SEGMENTS + 1); segment < end; segment++) {
            for (int bucket = 0; bucket < BUCKETS; bucket++) {
                deletions.put(keyOf(segment, bucket), new byte[0]);
            }
        }
        if (end > 0) {
            firstKeptSegment = end;
            useless.clear();
            var batch = new Batch();
            batch.add(Run.of(table, deletions));
            disk.submit(batch);
        }
    }

    /** Offers the heights that may hold this action, newest segment first, until one does. */
    public <T> Optional<T> search(Hash id, LongFunction<Optional<T>> lookAt) {
        int bucket = bucketOf(id);
        byte[] open;
        long first;
        long saved;
        long newest;
        synchronized (this) {
            open = openBuckets[bucket].toBytes();
            first = firstKeptSegment;
            saved = savedSegments;
            newest = newestHeight;
        }
        Optional<T> found = search(open, id, newest, lookAt);
        for (long segment = saved - 1; found.isEmpty() && segment >= Math.max(first, saved - SEGMENTS); segment--) {
            found = disk.get(table, keyOf(segment, bucket)).flatMap(entries -> search(entries, id, newest, lookAt));
        }
        return found;
    }

    private static <T> Optional<T> search(byte[] bucket, Hash id, long newestHeight, LongFunction<Optional<T>> lookAt) {
        for (var entries = new Decoder(bucket); entries.remaining() > 0; ) {
            long entry = entries.fixed64();
            if (((entry ^ id.second()) & ~LOW_HALF) == 0) {
                Optional<T> found = lookAt.apply(newestHeight - ((newestHeight - entry) & LOW_HALF));
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    private static int bucketOf(Hash id) {
        return Math.floorMod(id.first(), BUCKETS);
    }

    private static long keyOf(long segment, int bucket) {
        return (segment % SEGMENTS) * BUCKETS + bucket;
    }
}
