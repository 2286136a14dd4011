package coop.tidewater.replica.create;

import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.TIMELY_ROUNDS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/**
 * Keeps actions out of a round that began before a stall. Their block would take its time from the events that were made then, and
 * what was signed after a deadline would pass for earlier.
 *
 * <p>Such a round shows by the age of its sources. This node's own clock may be wrong, so the age is held against that of its last few
 * events' sources, and after a start into a stall its first few are empty. Rounds that stay slow thus leave only a few events empty too.
 */
public final class Backdating {
    /** By both clocks, since the one can be set back, and the other stops while the machine sleeps. */
    private record Age(long wallMillis, long steadyMillis) {
        boolean isFarAbove(Age usual) {
            return Math.max(wallMillis - usual.wallMillis, steadyMillis - usual.steadyMillis) > STUCK_MILLIS;
        }
    }

    /** Its first two rounds may have begun before, and a block reads the clocks of the four rounds before its own. */
    private static final int EMPTY_AFTER_A_START = 6;

    private final Hashgraph graph;
    private final Certifier certifier;
    private final Clock clock;
    private final Queue<Age> lastAges = new ArrayDeque<>();
    private long emptyEventsLeft;

    public Backdating(Hashgraph graph, Certifier certifier, Clock clock) {
        this.graph = graph;
        this.certifier = certifier;
        this.clock = clock;
    }

    public void inheritFrom(Backdating earlier) {
        lastAges.addAll(earlier.lastAges);
        emptyEventsLeft = earlier.emptyEventsLeft;
    }

    /** The node is about to sign for the first time, in a network that has stood still since it started. */
    void startsIntoAStall() {
        emptyEventsLeft = certifier.certified().height() == 0 ? 0 : EMPTY_AFTER_A_START;
    }

    /** To be asked once for each own event. */
    boolean threatens(long round, List<EventRef> parents) {
        long beganMillis = beganMillis(round, parents);
        var age = new Age(clock.wallMillis() - beganMillis, clock.nowMillis() - beganMillis);
        boolean threatens = emptyEventsLeft-- > 0 || lastAges.stream().anyMatch(age::isFarAbove);
        lastAges.add(age);
        if (lastAges.size() > TIMELY_ROUNDS) {
            lastAges.remove();
        }
        return threatens;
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
