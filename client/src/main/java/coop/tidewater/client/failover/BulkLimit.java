package coop.tidewater.client.failover;

/**
 * How many actions of bulk senders may await their receipts. A network that is given all it will take makes everybody wait, so this grows
 * only while receipts take little longer than at their best. That needs no word between gateways, however many there are.
 */
final class BulkLimit {
    private static final int FIRST = 256;

    /** Three hundred gateways with as many fill a quarter of a second at the peak's rate. */
    private static final int LEAST = 32;

    private static final long LEAST_PERIOD_MILLIS = 100;
    private static final long LEAST_SLACK_MILLIS = 40;

    private int limit = FIRST;
    private boolean isDoubling = true;
    private boolean wasReached;
    private long bestMillis = Long.MAX_VALUE;
    private long periodEndMillis = Long.MIN_VALUE;
    private long sumMillis;
    private int receipts;

    /**
     * @param others how many actions of other accounts await theirs. Bulk may always have twice as many, or the busy accounts of an ordinary
     *     peak would be held back whenever the network is slow.
     */
    boolean admits(int bulk, int others) {
        boolean admits = bulk < limit + 2 * others;
        wasReached |= !admits;
        return admits;
    }

    void receiptTook(long millis, long nowMillis) {
        if (periodEndMillis == Long.MIN_VALUE) {
            periodEndMillis = nowMillis + LEAST_PERIOD_MILLIS;
        }
        sumMillis += millis;
        receipts++;
        if (nowMillis >= periodEndMillis) {
            long meanMillis = sumMillis / receipts;
            adjustTo(meanMillis);
            periodEndMillis = nowMillis + Math.max(LEAST_PERIOD_MILLIS, meanMillis);
            sumMillis = 0;
            receipts = 0;
            wasReached = false;
        }
    }

    private void adjustTo(long meanMillis) {
        bestMillis = Math.min(bestMillis, meanMillis);
        long targetMillis = bestMillis + Math.max(bestMillis / 2, LEAST_SLACK_MILLIS);
        if (!wasReached || limit == LEAST) {
            // Bulk is not what has made the network slower, so this is its new best.
            bestMillis += (meanMillis - bestMillis) / 8;
        }
        if (wasReached && meanMillis <= targetMillis) {
            limit += isDoubling ? limit : LEAST / 2 + limit / 8;
        } else if (wasReached) {
            isDoubling = false;
            limit = (int) Math.max(LEAST, Math.max(limit / 2, limit * targetMillis / meanMillis));
        }
    }
}
