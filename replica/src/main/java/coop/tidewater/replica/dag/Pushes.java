package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.TIMELY_ROUNDS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.Arrays;

/**
 * What each creator has pushed to this node. An honest one pushes all its events to everybody, in order and as it makes them,
 * so an event that comes <em>in turn</em> is likely to be everywhere. Any other may have been shown to this node alone.
 */
final class Pushes {
    private final long[] newestSlots;

    /** By creator, the newest that it has sent, even in answer to a pull, which may have crossed a push. */
    private final long[] sentRounds;

    private final long[] steadyFromRounds;

    // By creator, how many of its pushes were news while the graph stood at one round, and that round.
    private final int[] bunched;
    private final long[] bunchedRounds;

    Pushes(int rosterSize) {
        bunched = new int[rosterSize];
        bunchedRounds = new long[rosterSize];
        newestSlots = new long[rosterSize];
        Arrays.fill(newestSlots, -1);
        sentRounds = new long[rosterSize];
        steadyFromRounds = new long[rosterSize];
    }

    boolean couldBeNext(EventRef event) {
        return event.packedSlot() > newestSlots[event.creator()];
    }

    /** Notes the push of an event that was here already. */
    void addCopy(EventRef event) {
        newestSlots[event.creator()] = event.packedSlot();
    }

    /**
     * A lost packet also holds up several events, which then come at once. But peers have those, and have long since passed them on.
     * It goes by the graph's rounds and not by the clock, since after a stop of this node's everybody's come at once.
     */
    void addNews(EventRef event, long highestRound) {
        addCopy(event);
        int creator = event.creator();
        if (event.round() <= highestRound) {
            bunched[creator] = 1 + (bunchedRounds[creator] == highestRound ? bunched[creator] : 0);
            bunchedRounds[creator] = highestRound;
            if (bunched[creator] >= TIMELY_ROUNDS) {
                steadyFromRounds[creator] = Math.max(steadyFromRounds[creator], highestRound + 2);
            }
        }
    }

    /** Notes any event that its creator has sent. */
    void sent(CompactEvent compact) {
        int creator = compact.ref().creator();
        // A link that breaks in a stall loses one event.
        if (sentRounds[creator] > 0 && compact.selfParentRound() > sentRounds[creator] + 1) {
            steadyFromRounds[creator] = compact.ref().round() + 2L * FRESH_ROUNDS;
        }
        sentRounds[creator] = Math.max(sentRounds[creator], compact.ref().round());
    }

    /** Whether its creator was keeping events from this node at about that time, for longer than a lost packet does. */
    boolean wasErratic(EventRef event) {
        return event.round() < steadyFromRounds[event.creator()]
                || event.round() > sentRounds[event.creator()] + FRESH_ROUNDS;
    }
}
