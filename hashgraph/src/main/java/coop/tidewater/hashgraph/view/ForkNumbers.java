package coop.tidewater.hashgraph.view;

import coop.tidewater.protocol.event.EventRef;
import java.util.HashMap;
import java.util.Map;

/**
 * Short names for one round's witnesses: each creator's are numbered from 0 as they turn up. The numbers depend on
 * arrival, so they are only ever compared for equality.
 */
public final class ForkNumbers {
    private final Map<EventRef, Integer> numbers = new HashMap<>();
    private final int[] nextByCreator;

    public ForkNumbers(int rosterSize) {
        nextByCreator = new int[rosterSize];
    }

    public synchronized int of(EventRef witness) {
        return numbers.computeIfAbsent(witness, _ -> nextByCreator[witness.creator()]++);
    }
}
