package coop.tidewater.node.api.session;

/** For how long a condition has held without a break. */
final class Spell {
    private long sinceMillis = Long.MAX_VALUE;

    void observe(boolean holds, long nowMillis) {
        sinceMillis = holds ? Math.min(sinceMillis, nowMillis) : Long.MAX_VALUE;
    }

    long millis(long nowMillis) {
        return nowMillis - Math.min(sinceMillis, nowMillis);
    }
}
