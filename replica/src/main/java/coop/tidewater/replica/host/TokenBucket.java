package coop.tidewater.replica.host;

/** A token bucket that may be overdrawn once, so that nothing is too large ever to pass. */
public final class TokenBucket {
    private double balance = Double.POSITIVE_INFINITY;
    private long refilledMillis;

    /** Adds what has accrued, and returns the balance. */
    public double refill(long nowMillis, double perSecond, double most) {
        balance = Math.min(most, balance + (nowMillis - refilledMillis) * perSecond / 1000);
        refilledMillis = nowMillis;
        return balance;
    }

    /** Spends the amount, unless nothing is left. */
    public boolean take(double amount, long nowMillis, double perSecond, double most) {
        boolean isLeft = refill(nowMillis, perSecond, most) > 0;
        spend(isLeft ? amount : 0);
        return isLeft;
    }

    public void spend(double amount) {
        balance -= amount;
    }

    public void spend(long amount) {
        spend((double) amount);
    }
}
