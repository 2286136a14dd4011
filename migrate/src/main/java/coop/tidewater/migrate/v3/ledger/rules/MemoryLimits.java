package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.quota.OverQuota;
import coop.tidewater.migrate.v3.protocol.quota.Quota;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.Coop;
import java.util.Optional;

/** Whether an account and its co-op have room for more of the state. An account's own share was paid for when it was opened. */
record MemoryLimits(Account account, Coop coop) {
    /** Whatever is voted, a tree's page numbers must last. */
    private static final long MAX_OWN_BYTES = 1 << 30;

    static long beyondShare(Account account, long moreBytes) {
        return Prices.beyondShare(account.usage().of(Quota.MEMORY) + moreBytes);
    }

    /**
     * Any account may be the treasury, so it may hold more than its usual part if it leaves as much to the others.
     *
     * @param coopsBytes beside the account's own
     */
    Optional<OverQuota> excess(long ownBytes, long coopsBytes) {
        if (ownBytes <= 0 && coopsBytes == 0) {
            return Optional.empty();
        }
        long heldBytes = beyondShare(account, ownBytes);
        long moreBytes = heldBytes - beyondShare(account, 0);
        long leftBytes = freeBytes() - moreBytes - coopsBytes;
        if (moreBytes > 0 && heldBytes > Math.clamp(leftBytes, usualPartBytes(), MAX_OWN_BYTES)) {
            return Optional.of(new OverQuota(Quota.MEMORY, false, 0));
        }
        return moreBytes + coopsBytes > 0 && leftBytes < 0
                ? Optional.of(new OverQuota(Quota.MEMORY, true, 0))
                : Optional.empty();
    }

    boolean allow(long bytes) {
        return excess(bytes, 0).isEmpty();
    }

    /** Whether the co-op can keep so much in all of what this account could do without. */
    boolean canSpare(long bytes) {
        return bytes <= usualPartBytes() && freeBytes() > coop.budget().memory().keptBytes();
    }

    private long usualPartBytes() {
        return Math.min(MAX_OWN_BYTES, coop.budget().ofAccount(Quota.MEMORY).bytes());
    }

    private long freeBytes() {
        return coop.budget().memory().bytes() - coop.usage().of(Quota.MEMORY);
    }
}
