package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.LOOK_MILLIS;
import static coop.tidewater.replica.Tuning.SEATS_PER_SPARE;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * When the network began its newest rounds: the median of the moments at which their events were made. Every node times its
 * steps from there, so all move together with no common clock, and the beat stretches for everyone when half of them are slow.
 * Liars are too few to move that moment beyond the honest events' own.
 */
final class Beat {
    private static final class Times {
        final BitSet creators = new BitSet();
        final long[] madeMillis;
        int count;

        /** Ascending. Forks can fill it early, which only makes the round seem quick. */
        final long[] admittedMillis;

        int admittedCount;

        Times(int rosterSize) {
            madeMillis = new long[rosterSize];
            admittedMillis = new long[rosterSize];
        }
    }

    private final int rosterSize;
    private final int supermajority;
    private final NavigableMap<Long, Times> byRound = new TreeMap<>();

    /** For each creator, the least by which its events have arrived after the time that they state. */
    private final long[] offsetsMillis;

    private final Lateness lateness;

    Beat(Roster roster, Lateness lateness) {
        this.lateness = lateness;
        this.rosterSize = roster.size();
        this.supermajority = roster.supermajority();
        this.offsetsMillis = new long[rosterSize];
        Arrays.fill(offsetsMillis, Long.MAX_VALUE / 2);
    }

    /**
     * The time that an event states is by its creator's clock, which may be wrong. But its quickest events took about half a round
     * trip, and what this one took beyond those it has spent in queues, most likely this node's own. Returns that delay.
     */
    long arrived(CompactEvent event, long roundTripMillis, long nowMillis) {
        int creator = event.ref().creator();
        long offsetMillis = nowMillis - Math.min(event.signed().header().timeMillis(), Long.MAX_VALUE / 4);
        long queuedMillis = offsetMillis - offsetsMillis[creator];
        // The least offset creeps up, since clocks drift, and is forgotten if a clock has been set back.
        queuedMillis = queuedMillis < 0 || queuedMillis > SLOW_MILLIS
                ? 0
                : queuedMillis - Math.ceilDiv(queuedMillis * LOOK_MILLIS, LATE_MILLIS);
        offsetsMillis[creator] = offsetMillis - queuedMillis;
        eventMade(creator, event.ref().round(), nowMillis - queuedMillis - Math.min(roundTripMillis / 2, SWEEP_MILLIS));
        return queuedMillis;
    }

    /** @param madeMillis by this node's clock */
    void eventMade(int creator, long round, long madeMillis) {
        lateness.eventMade(creator, madeMillis);
        Times known = byRound.computeIfAbsent(round, _ -> new Times(rosterSize));
        if (!known.creators.get(creator)) {
            known.creators.set(creator);
            int place = known.count++;
            for (; place > 0 && known.madeMillis[place - 1] > madeMillis; place--) {
                known.madeMillis[place] = known.madeMillis[place - 1];
            }
            known.madeMillis[place] = madeMillis;
        }
    }

    void admitted(long round, long nowMillis) {
        Times known = byRound.get(round);
        if (known != null && known.admittedCount < rosterSize) {
            known.admittedMillis[known.admittedCount++] = nowMillis;
        }
    }

    /** As many as either of the two rounds before had. */
    boolean hasAllItsEvents(long round) {
        return admittedCount(round) >= Math.max(admittedCount(round - 1), admittedCount(round - 2));
    }

    private int admittedCount(long round) {
        Times known = byRound.get(round);
        return known == null ? 0 : known.admittedCount;
    }

    /** From the round's start until the last of its events came that took at most so many times as long as a supermajority's. Empty until those have. */
    OptionalLong reachOf(long round, double slack) {
        Times known = byRound.get(round);
        int last = supermajority - 1;
        if (known == null || Math.min(known.count, known.admittedCount) <= last) {
            return OptionalLong.empty();
        }
        long startMillis = startOf(round).orElseThrow();
        double timelyMillis = slack * (double) (known.admittedMillis[last] - startMillis);
        while (last + 1 < known.admittedCount && known.admittedMillis[last + 1] - startMillis <= timelyMillis) {
            last++;
        }
        return OptionalLong.of(known.admittedMillis[last] - startMillis);
    }

    void forgetBelow(long round) {
        byRound.headMap(round).clear();
    }

    /** Whether more than a few of its events have come. */
    boolean hasBegun(long round) {
        return byRound.get(round) instanceof Times known && known.count > rosterSize / SEATS_PER_SPARE;
    }

    /** Empty until half of the round's events have come. */
    OptionalLong startOf(long round) {
        Times known = byRound.get(round);
        return known == null || known.count <= rosterSize / 2
                ? OptionalLong.empty()
                : OptionalLong.of(known.madeMillis[Math.max(known.count / 2, rosterSize / 3)]);
    }

    /** How long the round before this one lasted, or zero if that is not known. */
    long lengthBefore(long round) {
        OptionalLong start = startOf(round);
        return start.isEmpty() ? 0 : start.getAsLong() - startOf(round - 1).orElse(start.getAsLong());
    }
}
