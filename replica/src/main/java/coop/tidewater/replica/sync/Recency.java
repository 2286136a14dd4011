package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.RECENT_LAG_MILLIS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Whether a ledger is recent enough to answer reads, by how long ago the network stood where it stands. One that has fallen further
 * behind must make up half of that time, so that a node at the limit keeps one role.
 */
final class Recency {
    private record Sighting(long millis, long height) {}

    /** Of the network above the ledger, the oldest first. */
    private final Deque<Sighting> ahead = new ArrayDeque<>();

    private long levelMillis = Long.MIN_VALUE;
    private boolean isRecent;

    /**
     * @param heardMillis when the network is known to have stood there. Behind a thin link that is long before the news comes
     * @param honestHeight negative while it is unknown
     */
    void sweep(long nowMillis, long heardMillis, long honestHeight, long ownHeight) {
        if (honestHeight >= 0) {
            // A loss of power can take blocks from all peers.
            while (!ahead.isEmpty() && ahead.getLast().height >= honestHeight) {
                ahead.removeLast();
            }
            ahead.addLast(new Sighting(heardMillis, honestHeight));
        }
        while (!ahead.isEmpty() && ahead.getFirst().millis < nowMillis - RECENT_LAG_MILLIS) {
            ahead.removeFirst();
        }
        reach(nowMillis, ownHeight);
    }

    void reach(long nowMillis, long ownHeight) {
        while (!ahead.isEmpty() && ahead.getFirst().height <= ownHeight) {
            levelMillis = ahead.removeFirst().millis;
        }
        isRecent = levelMillis >= nowMillis - (isRecent ? RECENT_LAG_MILLIS : RECENT_LAG_MILLIS / 2);
    }

    boolean isRecent() {
        return isRecent;
    }
}
