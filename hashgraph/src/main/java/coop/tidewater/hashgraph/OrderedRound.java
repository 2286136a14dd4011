package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import java.util.List;

/**
 * A decided round, the same at every honest node.
 *
 * @param timeMillis the median of the creators' clocks; 0 in round 0, which orders nothing
 * @param judgeMillis the judge's own clock, which may be a lie
 * @param events those that this round orders, parents before children, and never two of one slot
 */
public record OrderedRound(long round, long timeMillis, long judgeMillis, List<Event> events) {
    /** Whether it orders events of its own round. */
    public boolean hasPanel() {
        return !events.isEmpty() && events.getLast().round() == round;
    }
}
