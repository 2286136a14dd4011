package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.CHAIN_EVENTS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;

import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.EventRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The way back into the graph for a distant node that its peers are waiting for. Parents are found a round at a time, and the whole
 * depth would take a minute of round trips. So it asks for each creator's chain, many rounds at once.
 */
final class ChainPulls {
    private record Asked(long round, long dueMillis) {}

    private final Peers peers;
    private final Clock clock;
    private final BiConsumer<Peer, EventRequest> ask;
    private final Map<Integer, Asked> byCreator = new HashMap<>();

    ChainPulls(Peers peers, Clock clock, BiConsumer<Peer, EventRequest> ask) {
        this.peers = peers;
        this.clock = clock;
        this.ask = ask;
    }

    /** Does nothing if a chain that is on its way should bring the event, or if no later event of its creator's waits for it. */
    void askDownFrom(MissingEvent missing) {
        int creator = Slot.creatorOf(missing.request.packedSlot());
        long round = missing.request.round();
        if (byCreator.get(creator) instanceof Asked last
                && round > last.round - CHAIN_EVENTS
                && clock.nowMillis() < last.dueMillis) {
            return;
        }
        BufferedEvent child = missing.waitingDependents()
                .filter(dependent -> dependent.ref().creator() == creator && dependent.round() > round)
                .findFirst()
                .orElse(null);
        if (child != null
                && peers.choose(
                                peer -> missing.holders.get(peer.id),
                                _ -> peers.random().nextDouble())
                        instanceof Peer holder) {
            byCreator.put(creator, new Asked(round, clock.nowMillis() + 2 * holder.roundTripMillis() + SLOW_MILLIS));
            ask.accept(holder, EventRequest.before(child.ref()));
        }
    }
}
