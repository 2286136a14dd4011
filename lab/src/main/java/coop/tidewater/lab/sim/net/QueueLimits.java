package coop.tidewater.lab.sim.net;

import java.util.PriorityQueue;

/** How many bytes a node lets wait on each of its links. Of several limits the lowest holds. */
public final class QueueLimits {
    private final PriorityQueue<Long> limitBytes = new PriorityQueue<>();
    private long overflows;

    public void add(long bytes) {
        limitBytes.add(bytes);
    }

    public void remove(long bytes) {
        limitBytes.remove(bytes);
    }

    /** How many links were closed for a full queue. */
    public long overflows() {
        return overflows;
    }

    boolean areSet() {
        return !limitBytes.isEmpty();
    }

    boolean overflowAt(long queuedBytes) {
        boolean isFull = queuedBytes > limitBytes.element();
        overflows += isFull ? 1 : 0;
        return isFull;
    }
}
