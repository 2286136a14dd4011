package coop.tidewater.client;

import coop.tidewater.protocol.api.Request;

/**
 * Which copies of one action are called repeats. A busy node refuses those, so an action must not be left with nothing else: it
 * has one first copy under way at a time, and gets another once that has failed, or has had as long as a node keeps it.
 */
public final class FirstCopy {
    private static final int NOBODY = -1;

    private int holder = NOBODY;
    private long sentMillis;

    /** Notes that a copy is sent to that node now, and says whether it is a repeat. */
    public boolean sendsRepeat(int node, long nowMillis) {
        if (holder != NOBODY && nowMillis - sentMillis < Request.MAX_WAIT.toMillis()) {
            return true;
        }
        holder = node;
        sentMillis = nowMillis;
        return false;
    }

    public void failedAt(int node) {
        holder = node == holder ? NOBODY : holder;
    }
}
