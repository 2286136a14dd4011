package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The window of rounds that a node holds: consecutive, from its floor up. */
final class Rounds {
    private final int rosterSize;
    private final List<Round> held = new ArrayList<>();
    private long floor;

    Rounds(int rosterSize) {
        this.rosterSize = rosterSize;
    }

    int rosterSize() {
        return rosterSize;
    }

    long floor() {
        return floor;
    }

    /** The round above the highest held. */
    long end() {
        return floor + held.size();
    }

    Round get(long round) {
        return held.get((int) (round - floor));
    }

    @Nullable
    Round find(long round) {
        return round >= floor && round < end() ? get(round) : null;
    }

    @Nullable
    Vertex find(EventRef ref) {
        int cell = cellOf(ref);
        return cell == Round.NO_CELL ? null : get(ref.round()).at(cell);
    }

    boolean holds(EventRef ref) {
        return cellOf(ref) != Round.NO_CELL;
    }

    int cellOf(EventRef ref) {
        Round round = find(ref.round());
        return round == null ? Round.NO_CELL : round.cellOf(ref);
    }

    int eventCount() {
        int count = 0;
        for (Round round : held) {
            count += round.vertices().size();
        }
        return count;
    }

    /** Takes an event of a held round or of the next. */
    Vertex add(Event event, Ancestry ancestry) {
        if (event.round() == end()) {
            held.add(new Round(rosterSize));
        }
        return get(event.round()).add(event, ancestry);
    }

    void raiseFloor(long newFloor) {
        held.subList(0, (int) Math.min(held.size(), newFloor - floor)).clear();
        floor = newFloor;
    }
}
