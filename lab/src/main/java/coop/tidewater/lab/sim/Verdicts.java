package coop.tidewater.lab.sim;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Whether all of an event's items are good. That depends on the event alone, so it is worked out once for all nodes. */
final class Verdicts {
    private final Hash network;
    private final Map<Hash, Boolean> byEvent = new ConcurrentHashMap<>();

    Verdicts(Hash network) {
        this.network = network;
    }

    boolean isGood(Event event, Roster roster) {
        Boolean known = byEvent.get(event.hash());
        return known != null
                ? known
                : byEvent.computeIfAbsent(
                        event.hash(),
                        _ -> CheapNotary.checker(network).apply(event, roster).evidence().stream()
                                .noneMatch(Evidence.Forgery.class::isInstance));
    }
}
