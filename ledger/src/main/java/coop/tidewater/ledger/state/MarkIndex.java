package coop.tidewater.ledger.state;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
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

    private static final long TAG = -1L << Integer.SIZE;

    /** Those of an array that is being loaded, read while the processor's cache has its records. */
    static final class Marks {
        private final ToLongFunction<Decoder> markOf;
        private final List<long[]> groups = new ArrayList<>();

        Marks(ToLongFunction<Decoder> markOf) {
            this.markOf = markOf;
        }

        void add(Run records) {
            var marks = new long[records.size()];
            new Portions(marks.length).forEach((_, from, to) -> {
                for (int i = from; i < to; i++) {
                    marks[i] = markOf(records, i);
                }
            });
            for (int first = 0; first < marks.length; first += MARKS_AT_ONCE) {
                groups.add(Arrays.copyOfRange(marks, first, Math.min(marks.length, first + MARKS_AT_ONCE)));
            }
        }

        private long markOf(Run records, int index) {
            try {
                return markOf.applyAsLong(new Decoder(records.values(), records.start(index), records.length(index)));
            } catch (MalformedException notWhole) {
                throw new NotHeldException("its state");
            }
        }
    }

    private final HotArray<?> array;
    private final ToLongFunction<Decoder> markOf;
    /** With open addressing: the scattered mark's high half, and the record's number plus one; or 0. */
    private long[] slots = new long[16];

    private long indexed;

    @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
    private long prefetched;

    /** @param array one that is just loaded */
    MarkIndex(HotArray<?> array, Marks marks) {
        this.array = array;
        this.markOf = marks.markOf;
        makeRoomFor(array.count());
        marks.groups.forEach(this::add);
    }

    /** Takes in the records that have been added. */
    private void catchUp() {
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
            if (find(mark).isEmpty()) {
                put((mark * SCATTER & TAG) | indexed);
            }
        }
    }

    /** For the writer. */
    OptionalLong first(long mark) {
        catchUp();
        return find(mark);
    }

    private long markAt(long number) {
        return markOf.applyAsLong(new Decoder(array.certifiedBytes(number)
                .orElseGet(() -> array.get(number).orElseThrow().bytes())));
    }

    private OptionalLong find(long mark) {
        long tag = mark * SCATTER & TAG;
        for (int slot = homeOf(tag); slots[slot] != 0; slot = after(slot)) {
            long number = (slots[slot] & ~TAG) - 1;
            if ((slots[slot] & TAG) == tag && markAt(number) == mark) {
                return OptionalLong.of(number);
            }
        }
        return OptionalLong.empty();
    }

    /** It is never more than three quarters full. */
    private void makeRoomFor(long records) {
        if (4 * records > 3L * slots.length) {
            refill(Math.toIntExact(2 * Long.highestOneBit(4 * records / 3)));
        }
    }

    /** Leaves out the records that the array has lost. */
    void forgetUndone() {
        if (indexed > array.count()) {
            indexed = array.count();
            refill(slots.length);
        }
    }

    private void refill(int slotCount) {
        long[] old = slots;
        slots = new long[slotCount];
        for (long entry : old) {
            if (entry != 0 && (entry & ~TAG) <= indexed) {
                put(entry);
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
