package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.CHAIN_EVENTS;
import static coop.tidewater.replica.Tuning.OVERDUE_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.EventRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The way back into the graph for a node that its peers are waiting for. Parents are found a round at a time, and the whole depth
 * would take seconds of round trips, or a minute from afar. So it asks for each creator's chain, many rounds at once.
 */
final class ChainPulls {
    /**
     * It is overdue once nothing at all comes any more, or else in the end.
     *
     * @param firstMillis since when one chain of that creator's has followed another. A liar can make up new ones for ever
     */
    private record Asked(long round, long dueMillis, long lastMillis, long firstMillis) {}

    private final Peers peers;
    private final Clock clock;
    private final Predicate<Peer> isInTheGraph;
    private final Predicate<Peer> isGone;
    private final BiConsumer<Peer, EventRequest> ask;
    private final Map<Integer, Asked> byCreator = new HashMap<>();
    private long arrivedMillis;

    /** @param isInTheGraph whether a peer has lately made an event, and so holds the others' */
    ChainPulls(
            Peers peers,
            Clock clock,
            Predicate<Peer> isInTheGraph,
            Predicate<Peer> isGone,
            BiConsumer<Peer, EventRequest> ask) {
        this.peers = peers;
        this.clock = clock;
        this.isInTheGraph = isInTheGraph;
        this.isGone = isGone;
        this.ask = ask;
    }

    void sawAnEventArrive() {
        arrivedMillis = clock.nowMillis();
    }

    /** Whether a chain that is on its way should bring the event. */
    boolean shouldBring(EventRequest request) {
        return !byCreator.isEmpty()
                && byCreator.get(Slot.creatorOf(request.packedSlot())) instanceof Asked last
                && (isDue(last, request.round()) || mayBeUnread(last, request.round()));
    }

    private boolean isDue(Asked last, long round) {
        return round > last.round - CHAIN_EVENTS
                && clock.nowMillis() < last.firstMillis + STUCK_MILLIS
                && clock.nowMillis() < Math.clamp(arrivedMillis + SWEEP_MILLIS, last.dueMillis, last.lastMillis);
    }

    /** A starved node takes seconds to read its chains, and to come to the next. Whatever else it asked for would only double them. */
    private boolean mayBeUnread(Asked last, long round) {
        return round <= last.round
                && peers.link().isOnlyShortOfProcessor()
                && clock.nowMillis() < Math.min(arrivedMillis + OVERDUE_MILLIS, last.firstMillis + STALL_MILLIS);
    }

    /** Does nothing if a chain was asked for lately, or if no later event of its creator's waits for this one. */
    void askDownFrom(MissingEvent missing) {
        int creator = Slot.creatorOf(missing.request.packedSlot());
        long round = missing.request.round();
        if (byCreator.get(creator) instanceof Asked last
                && round > last.round - CHAIN_EVENTS
                && (clock.nowMillis() < last.lastMillis || mayBeUnread(last, round))) {
            return;
        }
        BufferedEvent child = missing.waitingDependents()
                .filter(dependent -> dependent.ref().creator() == creator && dependent.round() > round)
                .findFirst()
                .orElse(null);
        // The known holders are few, and their quotas would not do for all chains.
        if (child != null
                && peers.choose(
                                peers.seated(),
                                2,
                                isInTheGraph
                                        .or(peer -> missing.holders.get(peer.id))
                                        .and(isGone.negate()),
                                Peer::roundTripMillis)
                        instanceof Peer holder) {
            long backMillis = clock.nowMillis() + 2 * holder.roundTripMillis();
            long firstMillis =
                    byCreator.get(creator) instanceof Asked last && clock.nowMillis() < last.lastMillis + STALL_MILLIS
                            ? last.firstMillis
                            : clock.nowMillis();
            byCreator.put(creator, new Asked(round, backMillis + SWEEP_MILLIS, backMillis + SLOW_MILLIS, firstMillis));
            ask.accept(holder, EventRequest.before(child.ref()));
        }
    }
}
