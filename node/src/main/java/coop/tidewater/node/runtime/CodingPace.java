package coop.tidewater.node.runtime;

import coop.tidewater.node.Platform;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Shares a part of one core among the threads that code history. At the peak new history waits, and repairs get little. */
public final class CodingPace {
    private static final int PEAK_POSITIONS_PER_SECOND = 25_000;
    private static final double PEAK_SHARE = 0.08;
    private static final double CALM_SHARE = 0.3;

    /** While the node is short of time. Its niceness does not hold against another process, and some coding must go on. */
    private static final double PRESSED_SHARE = 0.02;

    private static final double NANOS_PER_SECOND = 1e9;
    private static final double SAVED_NANOS = 2e8;
    private static final long NAP_NANOS = 20_000_000;
    private static final int RATE_MILLIS = 2_000;

    /** A stall in the peak is the worst moment to begin. */
    private static final int CALM_AFTER_MILLIS = 30_000;

    private final Clock clock;
    private final Platform platform;
    private static final ThreadLocal<Long> CHARGED_NANOS = ThreadLocal.withInitial(() -> 0L);
    private final TokenBucket nanos = new TokenBucket();
    private double share = CALM_SHARE;
    private volatile boolean isPressed;
    private long lastPosition = Long.MAX_VALUE;
    private long calmMillis = Long.MIN_VALUE;
    private long lastMillis;

    public CodingPace(Platform platform) {
        this.platform = platform;
        this.clock = platform.clock();
    }

    public void yields(boolean isNodeShortOfTime) {
        isPressed = isNodeShortOfTime;
    }

    /** Whether new history may wait. It does so for {@link Sealing#MAX_OPEN} periods at most: some 6 GB at 300 seats. */
    public synchronized boolean mayWait(long position, int openPeriods) {
        long millis = clock.nowMillis() - lastMillis;
        if (millis >= RATE_MILLIS) {
            lastMillis += millis;
            if (position - lastPosition > millis * PEAK_POSITIONS_PER_SECOND / 1000) {
                calmMillis = lastMillis + CALM_AFTER_MILLIS;
            }
            lastPosition = position;
        }
        boolean mayWait = clock.nowMillis() < calmMillis && openPeriods < Sealing.MAX_OPEN;
        share = mayWait ? PEAK_SHARE : CALM_SHARE;
        return mayWait;
    }

    /** Charges this thread's time since its last call, and waits until all is paid for. */
    void rest(BooleanSupplier isStopped) {
        long usedNanos = platform.threadNanos();
        for (double balance = spend(usedNanos - CHARGED_NANOS.get());
                balance < 0 && !isStopped.getAsBoolean();
                balance = spend(0)) {
            LockSupport.parkNanos(NAP_NANOS);
        }
        CHARGED_NANOS.set(usedNanos);
    }

    private synchronized double spend(long used) {
        nanos.spend(used);
        return nanos.refill(clock.nowMillis(), (isPressed ? PRESSED_SHARE : share) * NANOS_PER_SECOND, SAVED_NANOS);
    }
}
