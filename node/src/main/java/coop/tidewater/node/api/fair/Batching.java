package coop.tidewater.node.api.fair;

import coop.tidewater.replica.peers.Rate;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** How long actions gather at the door, so that their signatures are checked together. At a quiet door they do not wait at all. */
final class Batching {
    private static final double MAX_SECONDS = 0.008;

    /** Fewer cost as much together as one by one. */
    private static final int LEAST_WORTHWHILE = 12;

    private final IntSupplier goodSize;
    private final Rate begun = new Rate();
    private long lastNanos;

    Batching(IntSupplier goodSize) {
        this.goodSize = goodSize;
    }

    void began(int count, long nowNanos) {
        begun.add(TimeUnit.NANOSECONDS.toMillis(nowNanos), count);
        lastNanos = nowNanos;
    }

    long waitNanos(long nowNanos) {
        double perSecond = begun.perSecond(TimeUnit.NANOSECONDS.toMillis(nowNanos));
        double size = Math.min(goodSize.getAsInt(), perSecond * MAX_SECONDS);
        return size < LEAST_WORTHWHILE
                ? 0
                : Math.max(0, lastNanos + (long) (size / perSecond * (double) TimeUnit.SECONDS.toNanos(1)) - nowNanos);
    }
}
