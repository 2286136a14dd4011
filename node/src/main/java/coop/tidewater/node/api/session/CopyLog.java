package coop.tidewater.node.api.session;

/**
 * Which requests of which streams have an answer coming, so that their copies need none. It has a fixed size and forgets, which only
 * lets a copy be served in full. Only one I/O thread uses it.
 */
final class CopyLog {
    enum Earlier {
        NONE,
        /** A retry that waits to be checked, behind first attempts. */
        DEFERRED,
        /** A request that gets all that a copy could, or whose answer is on its way. */
        SERVED
    }

    private static final Earlier[] STATES = Earlier.values();

    /** An entry is the top of a fingerprint, when it expires, and its state. The time goes round in an hour. */
    private static final long MARK_MASK = -1L << Short.SIZE;

    private static final int STATE_BITS = 2;
    private static final int TIME_MASK = (1 << (Short.SIZE - STATE_BITS)) - 1;
    private static final int TICK_MILLIS = 250;

    /** Half a cache line. */
    private static final int PLACES_PER_ROW = 4;

    private static final int MOST_PLACES = 1 << 19;

    private final long[] entries;

    CopyLog(long memoryBytes) {
        entries = new long[Integer.highestOneBit(Math.clamp(memoryBytes / Long.BYTES, PLACES_PER_ROW, MOST_PLACES))];
    }

    Earlier find(long fingerprint, long nowMillis) {
        long entry = entries[placeOf(fingerprint, nowMillis)];
        return isOf(fingerprint, entry) && ticksLeft(entry, nowMillis) > 0
                ? STATES[(int) entry & ((1 << STATE_BITS) - 1)]
                : Earlier.NONE;
    }

    void note(long fingerprint, Earlier state, long nowMillis, long forMillis) {
        long until = ((nowMillis + forMillis) / TICK_MILLIS) & TIME_MASK;
        entries[placeOf(fingerprint, nowMillis)] = (fingerprint & MARK_MASK) | (until << STATE_BITS) | state.ordinal();
    }

    void forget(long fingerprint, long nowMillis) {
        int place = placeOf(fingerprint, nowMillis);
        entries[place] = isOf(fingerprint, entries[place]) ? 0 : entries[place];
    }

    /** Its own, or else the one in its row that expires first. */
    private int placeOf(long fingerprint, long nowMillis) {
        int row = (int) fingerprint & (entries.length - PLACES_PER_ROW);
        int soonest = row;
        for (int place = row; place < row + PLACES_PER_ROW; place++) {
            if (isOf(fingerprint, entries[place])) {
                return place;
            }
            soonest = ticksLeft(entries[place], nowMillis) < ticksLeft(entries[soonest], nowMillis) ? place : soonest;
        }
        return soonest;
    }

    private static boolean isOf(long fingerprint, long entry) {
        return ((fingerprint ^ entry) & MARK_MASK) == 0;
    }

    private static long ticksLeft(long entry, long nowMillis) {
        long ticks = ((entry >>> STATE_BITS) - nowMillis / TICK_MILLIS) & TIME_MASK;
        return entry == 0 || ticks > Triage.MEMORY_MILLIS / TICK_MILLIS ? 0 : ticks;
    }
}
