package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The window of rounds that a node holds, from its floor up. */
final class Rounds {
    private final List<Round> held = new ArrayList<>();
    private long floor;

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
        Round round = find(ref.round());
        return round == null ? null : round.find(ref);
    }

    boolean holds(EventRef ref) {
        Round round = find(ref.round());
        return round != null && round.holds(ref);
    }

    /** An event that must be held, because a descendant is. */
    Vertex ancestor(EventRef ref) {
        Vertex ancestor = find(ref);
        if (ancestor == null) {
            throw Invariant.H3.brokenAt(ref);
        }
        return ancestor;
    }

    void open(long number, Round round) {
        Invariant.H5.check(number == end(), number);
        held.add(round);
    }

    void raiseFloor(long newFloor) {
        held.subList(0, (int) Math.min(held.size(), newFloor - floor)).clear();
        floor = newFloor;
    }

    int eventCount() {
        int count = 0;
        for (Round round : held) {
            count += round.vertices.size();
        }
        return count;
    }
}
