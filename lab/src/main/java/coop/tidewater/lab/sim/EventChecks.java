package coop.tidewater.lab.sim;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Committee;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a node finds when it reads an event's items. That depends on the event alone, so it is worked out once for all. */
final class EventChecks {
    private record Verdict(boolean isGood, int payments) {}

    private final Hash network;
    private final Map<Hash, Verdict> byEvent = new ConcurrentHashMap<>();

    EventChecks(Hash network) {
        this.network = network;
    }

    boolean isGood(Event event, Committee committee) {
        return of(event, committee).isGood();
    }

    /** The rows of its batches of payments. */
    int payments(Event event, Committee committee) {
        return event.payload().isEmpty() ? 0 : of(event, committee).payments();
    }

    private Verdict of(Event event, Committee committee) {
        Verdict known = byEvent.get(event.hash());
        return known != null ? known : byEvent.computeIfAbsent(event.hash(), _ -> read(event, committee));
    }

    private Verdict read(Event event, Committee committee) {
        CheckedEvent checked = StandInSigner.checker(network).apply(event, committee);
        return new Verdict(
                checked.evidence().stream().noneMatch(Evidence.Forgery.class::isInstance),
                checked.actions().stream()
                        .mapToInt(action -> action.operation().payments())
                        .sum());
    }
}
