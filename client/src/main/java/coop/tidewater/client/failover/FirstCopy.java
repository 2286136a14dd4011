package coop.tidewater.client.failover;

import coop.tidewater.protocol.api.Request;

/**
 * Which copies of one action are called repeats. A busy node refuses those, so an action must not be left with nothing else: it
 * has one first copy under way at a time, and gets another once that has failed, or has had its time. Its node may be stuck,
 * and in a large network no other is asked twice, so none would find a repeat overdue.
 */
final class FirstCopy {
    private static final int NOBODY = -1;

    private static final long FIRST_PATIENCE_MILLIS = 6_000;

    private long patienceMillis = FIRST_PATIENCE_MILLIS;
    private int holder = NOBODY;
    private long sentMillis;

    /** Notes that a copy is sent to that node now, and says whether it is a repeat. */
    boolean sendsRepeat(int node, long nowMillis) {
        if (holder != NOBODY && nowMillis - sentMillis < patienceMillis) {
            return true;
        }
        if (holder != NOBODY) {
            patienceMillis = Math.min(2 * patienceMillis, Request.MAX_WAIT.toMillis());
        }
        holder = node;
        sentMillis = nowMillis;
        return false;
    }

    void failedAt(int node) {
        holder = node == holder ? NOBODY : holder;
    }
}
