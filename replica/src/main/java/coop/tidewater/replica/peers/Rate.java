package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;

/** An amount per second, averaged over the recent past. */
public final class Rate {

    private static final double MEMORY_MILLIS = LATE_MILLIS;

    private double recent;
    private long recentMillis;

    public void add(long nowMillis, long amount) {
        recent = recent(nowMillis) + amount;
        recentMillis = nowMillis;
    }

    public double perSecond(long nowMillis) {
        return recent(nowMillis) * 1000 / MEMORY_MILLIS;
    }

    private double recent(long nowMillis) {
        return recent * Math.exp((recentMillis - nowMillis) / MEMORY_MILLIS);
    }
}
