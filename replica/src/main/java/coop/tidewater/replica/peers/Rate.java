package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;

/** An amount per second, averaged over the recent past. */
public final class Rate {

    private final double memoryMillis;

    private double recent;
    private long recentMillis;

    public Rate() {
        this(LATE_MILLIS);
    }

    public Rate(int memoryMillis) {
        this.memoryMillis = memoryMillis;
    }

    public void add(long nowMillis, long amount) {
        recent = recent(nowMillis) + amount;
        recentMillis = nowMillis;
    }

    public double perSecond(long nowMillis) {
        return recent(nowMillis) * 1000 / memoryMillis;
    }

    private double recent(long nowMillis) {
        return recent * Math.exp((recentMillis - nowMillis) / memoryMillis);
    }
}
