package coop.tidewater.lab.check;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Every account's balance, worked out from the founding and the order's successful transfers alone. That conserves
 * credits by construction, so the ledger does too if its proved balances are the same. Give it those first, and then the order.
 */
public final class Balances {
    private static final long UNREAD = -1;

    private final long[] credits;
    private final long[] provedCredits;
    private final long[] provedPosition;
    private final Set<Long> positionsToCompare = new HashSet<>();
    private final Findings findings;

    public Balances(long[] founding, Findings findings) {
        this.credits = founding.clone();
        this.findings = findings;
        provedCredits = new long[founding.length];
        provedPosition = new long[founding.length];
        Arrays.fill(provedPosition, UNREAD);
    }

    public static Balances of(int accounts, IntToLongFunction founding, Findings findings) {
        return new Balances(IntStream.range(0, accounts).mapToLong(founding).toArray(), findings);
    }

    public void proved(int account, long balance, long position) {
        provedCredits[account] = balance;
        provedPosition[account] = position;
        positionsToCompare.add(position);
    }

    public void transferred(int payer, int payee, long amount, long position) {
        if (credits[payer] < amount) {
            findings.add(
                    Promise.CREDITS_CONSERVED, "account %d was overdrawn at position %d".formatted(payer, position));
        }
        credits[payer] -= amount;
        credits[payee] += amount;
    }

    /** The order has been followed to the end of a block, so the balances that were proved there can be compared. */
    public void reached(long position) {
        if (!positionsToCompare.remove(position)) {
            return;
        }
        for (int account = 0; account < credits.length; account++) {
            if (provedPosition[account] == position && provedCredits[account] != credits[account]) {
                findings.add(
                        Promise.CREDITS_CONSERVED,
                        "account %d holds %d credits at position %d, but the order leaves it %d"
                                .formatted(account, provedCredits[account], position, credits[account]));
            }
        }
    }

    public void finish() {
        if (!positionsToCompare.isEmpty()) {
            findings.add(
                    Promise.CREDITS_CONSERVED,
                    "balances were proved at positions that end no block of the order: " + positionsToCompare);
        }
    }
}
