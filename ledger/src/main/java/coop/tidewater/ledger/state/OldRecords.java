package coop.tidewater.ledger.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** One block's undo log: the records that it has touched, in that order, as they were before it. Readers may search it while it is being filled. */
@SuppressWarnings("VolatileArrayField") // The index publishes their contents.
final class OldRecords {
    private static final int KEY_HEAP_BYTES = 112;

    private final NumberIndex places;
    private final Encoder records;
    private volatile byte[] bytes;

    /** Where each begins, and then where the last ends. */
    private volatile int[] starts;

    /** Of the few accounts whose keys the block may have overwritten. A reader of keys need search no more. */
    private final Map<Long, byte[]> keys = new ConcurrentHashMap<>();

    private int size;

    OldRecords(int expected, int usualBytes) {
        this.places = new NumberIndex(expected);
        this.records = new Encoder(expected * usualBytes);
        this.bytes = records.buffer();
        this.starts = new int[expected + 1];
    }

    int placeOf(long number) {
        return places.placeOf(number);
    }

    void prefetch(long[] numbers, int count) {
        places.prefetch(numbers, count);
    }

    /** Copies a record out of its cell, if it has one, and gives its place. Whoever sees the cell overwritten after this also finds the copy. */
    int add(long number, RecordCells cells) {
        if (number < cells.size()) {
            cells.appendTo(records, number);
        }
        if (bytes.length != records.buffer().length) {
            bytes = records.buffer();
        }
        int[] known = starts;
        if (size + 1 == known.length) {
            known = Arrays.copyOf(known, 2 * known.length);
            starts = known;
        }
        known[size + 1] = records.size();
        places.add(number, size);
        VarHandle.storeStoreFence();
        return size++;
    }

    /** Whoever sees the key overwritten after this also finds the copy. */
    void keepKey(long account, RecordCells cells) {
        keys.computeIfAbsent(account, cells::keyOf);
        VarHandle.storeStoreFence();
    }

    Map<Long, byte[]> keys() {
        return keys;
    }

    long heapBytes() {
        return places.heapBytes()
                + bytes.length
                + (long) Integer.BYTES * starts.length
                + (long) KEY_HEAP_BYTES * keys.size();
    }

    Decoder at(int place) {
        int[] known = starts;
        return new Decoder(bytes, known[place], known[place + 1] - known[place]);
    }

    Optional<byte[]> find(long number) {
        int place = places.placeOf(number);
        return place == NumberIndex.ABSENT
                ? Optional.empty()
                : Optional.of(at(place)).map(in -> in.raw(in.remaining()));
    }
}
