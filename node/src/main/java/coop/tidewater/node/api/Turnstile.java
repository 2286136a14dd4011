package coop.tidewater.node.api;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Thins out arriving actions while the host is refusing some, before their signatures have cost anything. It does so at
 * random: a refused client sends the same action to several nodes at once, and if they all opened and shut together,
 * most of what they ordered would be copies. Any thread may use it.
 */
final class Turnstile {
    private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
    /** So many pass in any period, which spares a node with few clients from all of this. */
    private static final int FREE_PER_PERIOD = 100;

    private static final double CUT_PER_PERIOD = 0.9;
    private static final double GROWTH_PER_PERIOD = 1.07;
    private static final double MIN_SHARE = 0.01;

    private final RandomGenerator random;
    private double share = 1;
    private long period;
    private int arrivals;
    private boolean sawRefusal;

    Turnstile(RandomGenerator random) {
        this.random = random;
    }

    synchronized void hostRefused(long nowNanos) {
        advance(nowNanos);
        sawRefusal = true;
    }

    synchronized boolean admits(long nowNanos) {
        advance(nowNanos);
        return ++arrivals <= FREE_PER_PERIOD || random.nextDouble() < share;
    }

    private void advance(long nowNanos) {
        long periods = nowNanos / PERIOD_NANOS - period;
        if (periods > 0 || periods < -1) {
            long calmPeriods = Math.abs(periods) - (sawRefusal ? 1 : 0);
            double factor = (sawRefusal ? CUT_PER_PERIOD : 1) * Math.pow(GROWTH_PER_PERIOD, (double) calmPeriods);
            share = Math.clamp(share * factor, MIN_SHARE, 1);
            period += periods;
            arrivals = 0;
            sawRefusal = false;
        }
    }
}
