package coop.tidewater.node.core;

/** An amount per second, averaged over the last half second or so. */
final class Rate {
    private static final double MEMORY_MILLIS = 500;

    private double recent;
    private long recentMillis;

    void add(long nowMillis, long amount) {
        recent = recent(nowMillis) + amount;
        recentMillis = nowMillis;
    }

    double perSecond(long nowMillis) {
        return recent(nowMillis) * 1000 / MEMORY_MILLIS;
    }

    private double recent(long nowMillis) {
        return recent * Math.exp((recentMillis - nowMillis) / MEMORY_MILLIS);
    }
}
