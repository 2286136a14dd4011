package coop.tidewater.client;

/**
 * How many batches of a pay run to have in flight. It grows while receipts come about as quickly as the quickest did, and
 * shrinks when they queue, so that a run takes the network's idle time and leaves its queues short. It has no clock and no I/O.
 */
public final class BatchWindow {
    private static final int MAX_BATCHES = 512;
    private static final long TOLERATED_QUEUE_MILLIS = 400;

    private int size = 1;
    private long quickestMillis = Long.MAX_VALUE;

    public int size() {
        return size;
    }

    public void answeredAfter(long waitMillis) {
        quickestMillis = Math.min(quickestMillis, waitMillis);
        size = Math.clamp(size + (waitMillis - quickestMillis <= TOLERATED_QUEUE_MILLIS ? 1L : -1L), 1, MAX_BATCHES);
    }
}
