package coop.tidewater.migrate.v1.hashgraph.view;

import coop.tidewater.migrate.v1.protocol.event.EventRef;
import java.util.HashMap;
import java.util.Map;

/**
 * Short names for one round's events: those of each slot are numbered from 0 as they turn up. The numbers depend on
 * arrival, so they are only ever compared for equality.
 */
public final class ForkNumbers {
    private final Map<EventRef, Integer> numbers = new HashMap<>();
    private final Map<Long, Integer> countsBySlot = new HashMap<>();

    public synchronized int of(EventRef event) {
        return numbers.computeIfAbsent(event, _ -> countsBySlot.merge(event.packedSlot(), 1, Integer::sum) - 1);
    }
}
