package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.history.Hold;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;

/**
 * The actions of this node's events that an epoch's end made void. It carries them again itself: they are checked already, and spread
 * evenly over the creators, so nothing is forwarded twice and no repeat looks new.
 */
final class Leftovers {
    private final ArrayDeque<Item> actions = new ArrayDeque<>();

    /** Holds and proofs of forks name their epoch, and are made anew. */
    void addAll(List<Payload> voided) {
        voided.stream()
                .flatMap(payload -> payload.items().stream())
                .filter(item -> !Hold.isOne(item) && !ForkProof.isOne(item))
                .forEachOrdered(actions::addLast);
    }

    boolean isEmpty() {
        return actions.isEmpty();
    }

    /** Moves the oldest until they reach {@code enoughBytes}, but never more than {@code maxBytes}. Returns their size. */
    int unload(Set<Item> payload, long enoughBytes, int maxBytes) {
        int bytes = 0;
        while (!actions.isEmpty()
                && bytes < enoughBytes
                && bytes + actions.getFirst().encodedBytes() <= maxBytes) {
            bytes += actions.getFirst().encodedBytes();
            payload.add(actions.removeFirst());
        }
        return bytes;
    }
}
