package coop.tidewater.lab.wan;

import java.util.concurrent.atomic.AtomicLong;

/** One direction of one node's link: bytes cross it in turn, at its speed. Any thread may use it. */
final class Throttle {
    private static final double NANOS_PER_BYTE_AT_ONE_MEGABIT = 8_000;

    private final AtomicLong freeAtNanos = new AtomicLong(Long.MIN_VALUE);

    static long bytesIn(long nanos, double megabitsPerSecond) {
        return (long) (nanos * megabitsPerSecond / NANOS_PER_BYTE_AT_ONE_MEGABIT);
    }

    /** Queues bytes that are ready at {@code readyNanos}, and says when the last of them will have crossed. */
    long cross(int bytes, double megabitsPerSecond, long readyNanos) {
        if (Double.isInfinite(megabitsPerSecond)) {
            return readyNanos;
        }
        long nanos = (long) (bytes * NANOS_PER_BYTE_AT_ONE_MEGABIT / megabitsPerSecond);
        return freeAtNanos.updateAndGet(free -> Math.max(free, readyNanos) + nanos);
    }
}
