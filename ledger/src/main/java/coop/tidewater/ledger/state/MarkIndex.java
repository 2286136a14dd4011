package coop.tidewater.ledger.state;

import coop.tidewater.protocol.wire.Decoder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Finds the first record of an array that has some mark, which no change to a record alters. It follows from the array alone, so it
 * is neither hashed nor saved, and every node builds it when it loads the state. It takes 11 to 21 bytes a record.
 */
final class MarkIndex {
    /** Members choose their marks, so they must not know which ones collide. No result depends on it. */
    private static final long SCATTER = new SecureRandom().nextLong() | 1;

    /** Their slots miss the cache together. */
    private static final int MARKS_AT_ONCE = 256;

    private static final int MARKS_TO_SHARE_OUT = 1 << 17;
    private static final long TAG = -1L << Integer.SIZE;

    private final HotArray<?> array;
    private final ToLongFunction<Decoder> markOf;
    /** With open addressing: the scattered mark's high half, and the record's number plus one; or 0. */
    private long[] slots = new long[16];

    private long indexed;

    @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
    private long prefetched;

    /** @param array one that is just loaded */
    MarkIndex(HotArray<?> array, ToLongFunction<Decoder> markOf) {
        this.array = array;
        this.markOf = markOf;
        makeRoomFor(array.count());
        while (indexed < array.count()) {
            long[] marks = LongStream.range(indexed, Math.min(array.count(), indexed + MARKS_TO_SHARE_OUT))
                    .parallel()
                    .map(this::markAt)
                    .toArray();
            for (int first = 0; first < marks.length; first += MARKS_AT_ONCE) {
                add(Arrays.copyOfRange(marks, first, Math.min(marks.length, first + MARKS_AT_ONCE)));
            }
        }
    }

    /** Takes in the records that have been added. Only the writer may call it. */
    synchronized void catchUp() {
        makeRoomFor(array.count());
        while (indexed < array.count()) {
            add(LongStream.range(indexed, Math.min(array.count(), indexed + MARKS_AT_ONCE))
                    .map(this::markAt)
                    .toArray());
        }
    }

    private void add(long[] marks) {
        long sum = 0;
        for (long mark : marks) {
            sum += slots[homeOf(mark * SCATTER)];
        }
        prefetched = sum;
        for (long mark : marks) {
            indexed++;
            if (find(mark, number -> markAt(number) == mark).isEmpty()) {
                put((mark * SCATTER & TAG) | indexed);
            }
        }
    }

    /** For the writer. */
    OptionalLong first(long mark) {
        catchUp();
        return find(mark, number -> markAt(number) == mark);
    }

    /** For a reader. */
    OptionalLong firstCertified(long mark) {
        return find(
                mark,
                number -> array.certifiedBytes(number)
                        .filter(bytes -> markOf.applyAsLong(new Decoder(bytes)) == mark)
                        .isPresent());
    }

    private long markAt(long number) {
        return markOf.applyAsLong(new Decoder(array.certifiedBytes(number)
                .orElseGet(() -> array.get(number).orElseThrow().bytes())));
    }

    private synchronized OptionalLong find(long mark, LongPredicate hasIt) {
        long tag = mark * SCATTER & TAG;
        for (int slot = homeOf(tag); slots[slot] != 0; slot = after(slot)) {
            long number = (slots[slot] & ~TAG) - 1;
            if ((slots[slot] & TAG) == tag && hasIt.test(number)) {
                return OptionalLong.of(number);
            }
        }
        return OptionalLong.empty();
    }

    /** It is never more than three quarters full. */
    private void makeRoomFor(long records) {
        if (4 * records > 3L * slots.length) {
            long[] old = slots;
            slots = new long[Math.toIntExact(2 * Long.highestOneBit(4 * records / 3))];
            for (long entry : old) {
                if (entry != 0) {
                    put(entry);
                }
            }
        }
    }

    private void put(long entry) {
        int slot = homeOf(entry);
        while (slots[slot] != 0) {
            slot = after(slot);
        }
        slots[slot] = entry;
    }

    private int homeOf(long tag) {
        return (int) (tag >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }

    private int after(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
