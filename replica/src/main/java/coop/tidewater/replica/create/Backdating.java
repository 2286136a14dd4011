package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.TIMELY_ROUNDS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Keeps actions out of a round that began before a stall. Their block would take its time from the events that were made then, and
 * what was signed after a deadline would pass for earlier.
 *
 * <p>Such a round shows by the age of its sources. This node's own clock may be wrong, so the age is held against that of its last few
 * events' sources. A wrong clock, or rounds that stay slow, thus leave only those few events empty.
 */
public final class Backdating {
    private final Hashgraph graph;
    private final Certifier certifier;
    private final Clock clock;
    private final long[] agesMillis = new long[TIMELY_ROUNDS];
    private int oldest;

    public Backdating(Hashgraph graph, Certifier certifier, Clock clock) {
        this.graph = graph;
        this.certifier = certifier;
        this.clock = clock;
    }

    /** To be asked once for each own event. */
    boolean threatens(long round, List<EventRef> parents) {
        long ageMillis = clock.wallMillis() - beganMillis(round, parents);
        long usualMillis = Arrays.stream(agesMillis).min().orElseThrow();
        agesMillis[oldest] = ageMillis;
        oldest = (oldest + 1) % agesMillis.length;
        return ageMillis - STUCK_MILLIS > usualMillis;
    }

    /** The median of the sources' clocks. An epoch's first round has none, and began with the block that ended the epoch before. */
    private long beganMillis(long round, List<EventRef> parents) {
        long[] clocks = parents.stream()
                .filter(parent -> parent.round() == round - 1)
                .map(graph::find)
                .filter(Objects::nonNull)
                .mapToLong(Event::timeMillis)
                .sorted()
                .toArray();
        return clocks.length == 0 ? certifier.certified().timeMillis() : clocks[(clocks.length - 1) / 2];
    }
}
