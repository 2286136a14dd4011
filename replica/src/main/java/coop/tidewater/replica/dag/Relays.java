package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.TIMELY_ROUNDS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.host.Clock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Goes round a creator that shows its events to others but not to this node, out of spite or for a cut link. Nearly every
 * event soon descends from one of those, so pulling each when it is missed would add round trips to every step of a round.
 * Instead the peer that last sent one is asked to pass the next ones on as it admits them. If it fails to, they are
 * pulled, and whoever sends them is asked next.
 */
final class Relays {
    private final Clock clock;
    private final long[] askAfterMillis;
    private final long[] heardRounds;

    /** For each creator, the peers that are passed its events, and until when. */
    private final List<Map<Integer, Long>> leases;

    Relays(int rosterSize, Clock clock) {
        this.clock = clock;
        heardRounds = new long[rosterSize];
        askAfterMillis = new long[rosterSize];
        Arrays.fill(askAfterMillis, clock.nowMillis() + LATE_MILLIS);
        leases = Stream.<Map<Integer, Long>>generate(LinkedHashMap::new)
                .limit(rosterSize)
                .toList();
    }

    /** Or an epoch's first and fullest rounds would wait for pulls, until all had been asked for again. */
    void inheritFrom(Relays earlier, IntUnaryOperator newPlaces) {
        for (int creator = 0; creator < earlier.leases.size(); creator++) {
            int heir = newPlaces.applyAsInt(creator);
            if (heir >= 0) {
                earlier.leases.get(creator).keySet().forEach(peer -> lease(heir, peer));
            }
        }
    }

    /** The creator itself has sent an event, new or not. */
    void heardFrom(EventRef event) {
        askAfterMillis[event.creator()] = clock.nowMillis() + LATE_MILLIS;
        heardRounds[event.creator()] = event.round();
    }

    /** Another peer was first with this event. Tells whether to ask it for the next ones. In long rounds every creator is silent for a while. */
    boolean shouldAskAfter(EventRef event) {
        int creator = event.creator();
        boolean isSilent = clock.nowMillis() >= askAfterMillis[creator]
                && Math.abs(event.round() - heardRounds[creator]) >= TIMELY_ROUNDS;
        if (isSilent) {
            askAfterMillis[creator] = clock.nowMillis() + LATE_MILLIS;
        }
        return isSilent;
    }

    /** It lasts long enough for a renewal to come in time. */
    void lease(int creator, int peer) {
        leases.get(creator).put(peer, clock.nowMillis() + SLOW_MILLIS);
    }

    Set<Integer> listenersOf(int creator) {
        Map<Integer, Long> listeners = leases.get(creator);
        if (listeners.isEmpty()) {
            return Set.of();
        }
        listeners.values().removeIf(untilMillis -> untilMillis < clock.nowMillis());
        return listeners.keySet();
    }
}
