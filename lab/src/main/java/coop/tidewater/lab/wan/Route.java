package coop.tidewater.lab.wan;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** What the network does to the bytes that one end sends to another. */
record Route(
        boolean isCut,
        long delayNanos,
        long roundTripNanos,
        double loss,
        double uplinkMegabitsPerSecond,
        double downlinkMegabitsPerSecond) {
    static final int SEGMENT_BYTES = 1448;
    private static final long MIN_REPAIR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_BACKOFFS = 6;

    boolean carriesNothing() {
        return isCut || loss >= 1;
    }

    /**
     * How much longer these bytes take because a segment of them was lost. TCP sends it again within two round trips
     * (the tail-loss probe; sooner on a busy connection), and after that on a timeout that doubles.
     */
    long stallNanos(int bytes, RandomGenerator random) {
        if (loss == 0 || random.nextDouble() < Math.pow(1 - loss, Math.ceilDiv(bytes, SEGMENT_BYTES))) {
            return 0;
        }
        long stall = Math.max(MIN_REPAIR_NANOS, 2 * roundTripNanos);
        for (int backoffs = 0; backoffs < MAX_BACKOFFS && random.nextDouble() < loss; backoffs++) {
            stall += (roundTripNanos + MIN_TIMEOUT_NANOS) << backoffs;
        }
        return stall;
    }
}
