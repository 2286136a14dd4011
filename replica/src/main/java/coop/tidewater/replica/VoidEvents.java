package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.event.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the events that no block will hold, once their epoch has ended. Speed only: an action that it misses is sent again a little later. */
final class VoidEvents {
    private final Hashgraph graph;
    private final ArrayDeque<OrderedRound> uncertified = new ArrayDeque<>();

    /** It is not in the graph while it waits for the disk. */
    private @Nullable Event newestOwn;

    VoidEvents(Hashgraph graph) {
        this.graph = graph;
    }

    void signed(Event own) {
        newestOwn = own;
    }

    void ordered(OrderedRound round, long certifiedRound) {
        uncertified.removeIf(earlier -> earlier.round() <= certifiedRound);
        uncertified.addLast(round);
    }

    /** The oldest first. Those that were overdue by that round are left out, since their actions are being sent again anyway. */
    List<Event> after(long lastRound) {
        // The last certificate may have come in one turn with the events that decided another round.
        uncertified.addAll(graph.takeOrdered());
        var events = new ArrayList<Event>();
        uncertified.stream().filter(round -> round.round() > lastRound).forEach(round -> events.addAll(round.events()));
        for (long round = Math.max(graph.floor(), lastRound - FRESH_ROUNDS); round <= graph.highestRound(); round++) {
            graph.eventsOf(round).stream()
                    .filter(event -> !graph.isOrdered(event.ref()))
                    .forEach(events::add);
        }
        if (newestOwn != null && newestOwn.round() >= lastRound - FRESH_ROUNDS && !graph.holds(newestOwn.ref())) {
            events.add(newestOwn);
        }
        return events;
    }
}
