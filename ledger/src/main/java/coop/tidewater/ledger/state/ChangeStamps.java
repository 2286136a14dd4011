package coop.tidewater.ledger.state;

import coop.tidewater.ledger.tree.Cells;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.wire.Decoder;
import java.lang.invoke.VarHandle;
import java.util.Optional;

/**
 * For each record, since when it has been as it is, and since when its beginning and its end have. A returning node need not be sent
 * those. Times are counts of blocks since the state was loaded. Nothing here is hashed or saved.
 */
public final class ChangeStamps {
    /** So many bytes at each end of a record are as they were. Both may be more than it has. */
    public record Unchanged(int frontBytes, int backBytes) {
        public static final Unchanged NOTHING = new Unchanged(0, 0);
        public static final Unchanged ALL = new Unchanged(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    // A cell has three times, and then the two lengths.
    private static final int WHOLE_SINCE = 0;
    private static final int FRONT_SINCE = 4;
    private static final int BACK_SINCE = 8;
    private static final int LENGTHS = 12;
    private static final int CELL_BYTES = 16;

    private static final int MAX_END_BYTES = 0xffff;

    /** An end that has shrunk below this is given up for a longer one with a later time. */
    private static final int USEFUL_BYTES = 16;

    private final Cells cells;
    private long size;
    private int time;

    /** The time that callers count from. A snapshot has left no stamps, so nothing is known of any before. */
    private int origin;

    ChangeStamps(OffHeap memory) {
        this.cells = new Cells(CELL_BYTES, Optional.of(memory));
    }

    /** The next block begins. */
    void advance() {
        time = Math.clamp(time + 1L, 0, Integer.MAX_VALUE);
    }

    /** The last block is undone, and so many records are left. Those that it changed still count as changed. */
    void retreat(long count) {
        time -= time == Integer.MAX_VALUE ? 0 : 1;
        size = count;
    }

    void restart() {
        origin = time - 1;
    }

    void prefetch(long[] numbers, int count) {
        cells.prefetch(numbers, count);
    }

    /** Appends records that are new, until there are so many. */
    void grow(long count) {
        cells.reserve(count);
        for (; size < count; size++) {
            cells.setInt(size, WHOLE_SINCE, time);
            cells.setInt(size, FRONT_SINCE, time);
            cells.setInt(size, BACK_SINCE, time);
            cells.setInt(size, LENGTHS, MAX_END_BYTES << Short.SIZE | MAX_END_BYTES);
        }
    }

    /** Gives how many of its first bytes are as before. */
    int note(long number, Decoder before, Decoder after) {
        int sameBytes = before.commonPrefix(after);
        int lengths = cells.getInt(number, LENGTHS);
        int front = follow(number, FRONT_SINCE, lengths >>> Short.SIZE, Math.min(MAX_END_BYTES, sameBytes));
        int back = follow(
                number, BACK_SINCE, lengths & MAX_END_BYTES, Math.min(MAX_END_BYTES, before.commonSuffix(after)));
        cells.setInt(number, LENGTHS, front << Short.SIZE | back);
        cells.setInt(number, WHOLE_SINCE, time);
        return sameBytes;
    }

    private int follow(long number, int since, int steadyBytes, int sameBytes) {
        if (steadyBytes >= USEFUL_BYTES || sameBytes < USEFUL_BYTES) {
            return Math.min(steadyBytes, sameBytes);
        }
        cells.setInt(number, since, cells.getInt(number, WHOLE_SINCE));
        VarHandle.storeStoreFence(); // A reader who sees the longer end must see its later time.
        return sameBytes;
    }

    Unchanged since(long blocks, long number) {
        long time = blocks < 0 ? -1 : Math.min(origin + blocks, Integer.MAX_VALUE - 1);
        if (cells.getInt(number, WHOLE_SINCE) <= time) {
            return Unchanged.ALL;
        }
        int lengths = cells.getInt(number, LENGTHS);
        VarHandle.loadLoadFence();
        return new Unchanged(
                cells.getInt(number, FRONT_SINCE) <= time ? lengths >>> Short.SIZE : 0,
                cells.getInt(number, BACK_SINCE) <= time ? lengths & MAX_END_BYTES : 0);
    }
}
