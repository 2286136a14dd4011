package coop.tidewater.lab.check;

/**
 * Every account's balance, worked out from the founding and the order's successful transfers alone. That conserves credits by
 * construction, so the ledger does too if its proved balances are the same.
 */
public final class Balances {
    private final long[] credits;
    private final Findings findings;

    public Balances(long[] founding, Findings findings) {
        this.credits = founding.clone();
        this.findings = findings;
    }

    public void transferred(int payer, int payee, long amount, long position) {
        if (credits[payer] < amount) {
            findings.add(
                    Promise.CREDITS_CONSERVED, "account %d was overdrawn at position %d".formatted(payer, position));
        }
        credits[payer] -= amount;
        credits[payee] += amount;
    }

    /** The balance that a node proved at the position reached so far. */
    public void proved(int account, long balance) {
        if (credits[account] != balance) {
            findings.add(
                    Promise.CREDITS_CONSERVED,
                    "account %d holds %d credits, but the order leaves it %d"
                            .formatted(account, balance, credits[account]));
        }
    }
}
