package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import java.util.Optional;

/** Whether an account and its co-op have room for more memory. */
record MemoryLimits(Account account, Coop coop) {
    /** Two guardians, a rent, a space, a page of numbers and some roles. */
    private static final long MODEST_BYTES = 2 << 10;

    /** @param coopsBytes including the account's own */
    Optional<OverQuota> excess(long ownBytes, long coopsBytes) {
        if (ownBytes > 0 && account.usage().of(Quota.MEMORY) + ownBytes > ownLimitBytes()) {
            return Optional.of(new OverQuota(Quota.MEMORY, false, 0));
        }
        return coopsBytes > 0 && coop.usage().of(Quota.MEMORY) + coopsBytes > coopsLimitBytes(coopsBytes)
                ? Optional.of(new OverQuota(Quota.MEMORY, true, 0))
                : Optional.empty();
    }

    boolean allow(long bytes) {
        return excess(bytes, bytes).isEmpty();
    }

    /** For what an account can do without. It leaves half of each limit to what it cannot. */
    boolean canSpare(long bytes) {
        return account.usage().of(Quota.MEMORY) + bytes <= ownLimitBytes() / 2
                && coop.usage().of(Quota.MEMORY) + bytes
                        <= coop.budget().memory().bytes() / 2;
    }

    private long ownLimitBytes() {
        return coop.budget().ofAccount(Quota.MEMORY).bytes();
    }

    /** The last eighth is kept for modest accounts. */
    private long coopsLimitBytes(long moreBytes) {
        long heldBytes =
                account.usage().of(Quota.MEMORY) + account.used().pageCount() * Prices.NUMBER_PAGE_BYTES + moreBytes;
        Limit limit = coop.budget().memory();
        return limit.bytes() - (heldBytes <= MODEST_BYTES ? 0 : limit.keptBytes());
    }
}
