package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A value for each slot, in one flat row for each round. An event's hundreds of parents are looked up here, and a whole round is dropped at once. */
final class SlotTable<T> {
    /** The rows that were last read, by the low bits of their rounds. */
    private static final int CACHED_ROWS = 32;

    private final int rosterSize;
    private final NavigableMap<Long, List<@Nullable T>> rows = new TreeMap<>();
    private final long[] cachedRounds = new long[CACHED_ROWS];
    private final List<List<@Nullable T>> cachedRows = new ArrayList<>(Collections.nCopies(CACHED_ROWS, List.of()));

    SlotTable(int rosterSize) {
        this.rosterSize = rosterSize;
    }

    @Nullable
    T get(long packedSlot) {
        List<@Nullable T> row = rowOf(Slot.roundOf(packedSlot));
        return Slot.creatorOf(packedSlot) < row.size() ? row.get(Slot.creatorOf(packedSlot)) : null;
    }

    void set(long packedSlot, @Nullable T value) {
        long round = Slot.roundOf(packedSlot);
        if (rowOf(round).isEmpty()) {
            List<@Nullable T> row = new ArrayList<>(Collections.nCopies(rosterSize, null));
            rows.put(round, row);
            cachedRows.set(placeOf(round), row);
        }
        rowOf(round).set(Slot.creatorOf(packedSlot), value);
    }

    private List<@Nullable T> rowOf(long round) {
        int place = placeOf(round);
        if (cachedRounds[place] != round) {
            cachedRounds[place] = round;
            cachedRows.set(place, rows.getOrDefault(round, List.of()));
        }
        return cachedRows.get(place);
    }

    private static int placeOf(long round) {
        return (int) round & (CACHED_ROWS - 1);
    }

    void forEachOf(long round, Consumer<T> visitor) {
        for (T value : rowOf(round)) {
            if (value != null) {
                visitor.accept(value);
            }
        }
    }

    /** @param last sees each value while it is still here */
    void dropBelow(long round, Consumer<T> last) {
        while (!rows.isEmpty() && rows.firstKey() < round) {
            long lowest = rows.firstKey();
            forEachOf(lowest, last);
            rows.remove(lowest);
            cachedRounds[placeOf(lowest)] = -1;
        }
    }
}
