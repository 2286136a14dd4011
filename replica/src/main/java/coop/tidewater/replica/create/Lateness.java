package coop.tidewater.replica.create;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Spans;
import coop.tidewater.replica.host.Spans.Span;

/** Records why each of this node's events came after its beat. It steers nothing. */
final class Lateness {
    private final Roster roster;
    private final Spans spans;

    /** By creator, when its newest arrival was made, by this node's clock. */
    private final long[] madeMillis;

    private long openRound = -1;
    private long openedMillis;

    /** The source that opened that round. */
    private int lastCreator;

    private long lastMadeMillis;

    /** When this node first tried to make its event in that round. */
    private long triedMillis = Long.MAX_VALUE;

    Lateness(Roster roster, Spans spans) {
        this.roster = roster;
        this.spans = spans;
        this.madeMillis = new long[roster.size()];
    }

    void eventMade(int creator, long millis) {
        madeMillis[creator] = millis;
    }

    /** @param nowOpen the round for which the graph has a supermajority of sources */
    void admitted(EventRef event, long nowOpen, long nowMillis) {
        if (nowOpen != openRound) {
            openRound = nowOpen;
            openedMillis = nowMillis;
            lastCreator = event.creator();
            lastMadeMillis = madeMillis[lastCreator];
            triedMillis = Long.MAX_VALUE;
        }
    }

    void tried(long nowMillis) {
        triedMillis = Math.min(triedMillis, nowMillis);
    }

    /** @param startMillis of the round of the event's sources */
    void made(long startMillis, long dueMillis, long nowMillis) {
        spans.add(Span.QUORUM_WAIT, openedMillis - dueMillis);
        spans.add(Span.STEP_DELAY, nowMillis - Math.max(openedMillis, dueMillis));
        spans.add(Span.PASSED_OVER, nowMillis - Math.max(Math.min(triedMillis, nowMillis), dueMillis));
        if (openedMillis > dueMillis) {
            spans.add(Span.LAST_SOURCE_MADE, lastMadeMillis - startMillis);
            spans.add(Span.LAST_SOURCE_TRIP, openedMillis - lastMadeMillis);
            spans.awaited(roster.seat(lastCreator).id(), openedMillis - dueMillis);
        }
    }
}
