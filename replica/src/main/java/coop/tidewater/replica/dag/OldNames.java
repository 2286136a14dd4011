package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventLimits;
import java.util.HashMap;
import java.util.Map;

/**
 * The names of parents below the floor, for events that came from the bottom up. A peer with a lower floor held those parents, and
 * counted nothing for them. Among hundreds of seats a copy for each event would be six times all the rest, so there they are shared.
 */
final class OldNames {
    private final Hashgraph graph;
    private final boolean areShared;
    private final Map<EventRef, EventRef> names = new HashMap<>();

    OldNames(int rosterSize, Hashgraph graph) {
        this.graph = graph;
        this.areShared = EventLimits.isLarge(rosterSize);
    }

    EventRef shared(EventRef name) {
        return names.getOrDefault(name, name);
    }

    /** What {@link #keep} would add. */
    long newBytes(Event event) {
        return event.parents().stream()
                        .filter(parent -> parent.round() < graph.floor() && !names.containsKey(parent))
                        .count()
                * (areShared ? EventLimits.SHARED_NAME_HEAP_BYTES : EventLimits.NAME_HEAP_BYTES);
    }

    /** Only for an event that is admitted, and so paid for. */
    void keep(Event event) {
        event.parents().stream()
                .filter(parent -> areShared && parent.round() < graph.floor())
                .forEach(parent -> names.putIfAbsent(parent, parent));
    }

    /** When the floor rises, since the events that paid for them may go. */
    void clear() {
        names.clear();
    }
}
