package coop.tidewater.node.core;

/** An amount per second, averaged over the recent past. */
final class Rate {
    private static final int USUAL_MEMORY_MILLIS = 500;

    private final double memoryMillis;

    private double recent;
    private long recentMillis;

    Rate() {
        this(USUAL_MEMORY_MILLIS);
    }

    Rate(int memoryMillis) {
        this.memoryMillis = memoryMillis;
    }

    void add(long nowMillis, long amount) {
        recent = recent(nowMillis) + amount;
        recentMillis = nowMillis;
    }

    double perSecond(long nowMillis) {
        return recent(nowMillis) * 1000 / memoryMillis;
    }

    private double recent(long nowMillis) {
        return recent * Math.exp((recentMillis - nowMillis) / memoryMillis);
    }
}
