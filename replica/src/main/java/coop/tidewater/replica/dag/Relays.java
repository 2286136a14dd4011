package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Goes round a creator that shows its events to others but not to this node, out of spite or for a cut link. Nearly every
 * event soon descends from one of those, so pulling each when it is missed would add round trips to every step of a round.
 * Instead the peer that last brought one is asked to pass the next ones on as it admits them. If it fails to, they are
 * pulled, and whoever brings them is asked next.
 */
final class Relays {
    /** A creator is taken to withhold when others have brought this many of its events, and it has sent none for this long. */
    private static final int WITHHELD_EVENTS = 3;

    private static final int SILENT_MILLIS = 400;

    private static final int RENEW_MILLIS = 500;
    /** Long enough for a renewal to come in time. */
    private static final int LEASE_MILLIS = 1_000;

    private final Context context;
    private final Roster roster;
    private final int[] broughtByOthers;
    private final long[] askAfterMillis;
    /** For each creator, the peers that are passed its events, and until when. */
    private final List<Map<Integer, Long>> leases;

    Relays(Context context, Roster roster) {
        this.context = context;
        this.roster = roster;
        broughtByOthers = new int[roster.size()];
        askAfterMillis = new long[roster.size()];
        Arrays.fill(askAfterMillis, context.nowMillis());
        leases = Stream.<Map<Integer, Long>>generate(LinkedHashMap::new)
                .limit(roster.size())
                .toList();
    }

    /** The creator itself has sent an event, new or not. */
    void heardFrom(int creator) {
        broughtByOthers[creator] = 0;
        askAfterMillis[creator] = context.nowMillis() + SILENT_MILLIS;
    }

    /** A peer other than its creator was the first to bring this event. */
    void brought(int peer, EventRef event) {
        int creator = event.creator();
        if (++broughtByOthers[creator] >= WITHHELD_EVENTS && context.nowMillis() >= askAfterMillis[creator]) {
            askAfterMillis[creator] = context.nowMillis() + RENEW_MILLIS;
            context.effects().send(peer, new Message.Pull(roster.epoch(), List.of(EventRequest.after(event))));
            context.counters().add(Mark.RELAYS_ASKED);
        }
    }

    void lease(int creator, int peer) {
        leases.get(creator).put(peer, context.nowMillis() + LEASE_MILLIS);
    }

    Set<Integer> listenersOf(int creator) {
        Map<Integer, Long> listeners = leases.get(creator);
        if (!listeners.isEmpty()) {
            listeners.values().removeIf(untilMillis -> untilMillis < context.nowMillis());
        }
        return listeners.keySet();
    }
}
