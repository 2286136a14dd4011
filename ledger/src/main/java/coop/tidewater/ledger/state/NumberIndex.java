package coop.tidewater.ledger.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;

/** A map from records' numbers to places, both below 2^31. One thread adds to it, and any may search it meanwhile. */
final class NumberIndex {
    static final int ABSENT = -1;

    /** Members choose whom they pay, so they must not know which numbers collide. No result depends on it. */
    private static final long SCATTER = new SecureRandom().nextLong() | 1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

    /** With open addressing: a number in the high half, and its place plus one; or 0. Never more than half full. */
    @SuppressWarnings("VolatileArrayField") // Its elements go through SLOT.
    private volatile long[] slots;

    private int size;

    @SuppressWarnings("UnusedVariable") // Written so that the compiler cannot drop the reads.
    private long prefetched;

    NumberIndex(int expected) {
        this.slots = new long[4 * Integer.highestOneBit(expected | 1)];
    }

    int placeOf(long number) {
        long[] table = slots;
        for (int slot = homeOf(number, table); ; slot = (slot + 1) & (table.length - 1)) {
            long entry = (long) SLOT.getAcquire(table, slot);
            if (entry == 0 || entry >>> Integer.SIZE == number) {
                return (int) entry - 1;
            }
        }
    }

    long heapBytes() {
        return (long) Long.BYTES * slots.length;
    }

    void prefetch(long[] numbers, int count) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table[homeOf(numbers[i], table)];
        }
        prefetched = sum;
    }

    /** The number must be new. Whoever finds it also sees what this thread wrote before. */
    void add(long number, int place) {
        if (2 * ++size > slots.length) {
            var grown = new long[2 * slots.length];
            for (long entry : slots) {
                if (entry != 0) {
                    put(entry, grown);
                }
            }
            slots = grown;
        }
        put(number << Integer.SIZE | (place + 1), slots);
    }

    private static void put(long entry, long[] table) {
        int slot = homeOf(entry >>> Integer.SIZE, table);
        while (table[slot] != 0) {
            slot = (slot + 1) & (table.length - 1);
        }
        SLOT.setRelease(table, slot, entry);
    }

    /** With one multiplication alone, some multipliers would put consecutive numbers in long clusters. */
    private static int homeOf(long number, long[] table) {
        long scattered = number * SCATTER;
        return (int)
                (((scattered ^ scattered >>> Integer.SIZE) * SCATTER) >>> Long.numberOfLeadingZeros(table.length - 1L));
    }
}
