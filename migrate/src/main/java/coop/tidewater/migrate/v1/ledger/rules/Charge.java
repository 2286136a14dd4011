package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.NewKey;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.action.Standing;
import coop.tidewater.migrate.v1.protocol.quota.Budget;
import coop.tidewater.migrate.v1.protocol.quota.Limit;
import coop.tidewater.migrate.v1.protocol.quota.OverQuota;
import coop.tidewater.migrate.v1.protocol.quota.Quota;
import coop.tidewater.migrate.v1.protocol.quota.Unarchived;
import coop.tidewater.migrate.v1.protocol.quota.Usage;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Coop;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.migrate.v1.protocol.state.NumberPage;
import coop.tidewater.migrate.v1.protocol.state.RunRecord;
import coop.tidewater.migrate.v1.protocol.state.UsedNumbers;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/**
 * Whether an action's signer and co-op can afford it, and from which allowance. It changes nothing: an entry node asks it
 * of the certified state, and the rules at the action's place in the order.
 *
 * <p>The rules allow an overdraft, and entry nodes do not. So what was on its way when a limit was reached still takes
 * its position and is paid for, and a flood shuts the door on its sender until all of it has been refilled.
 *
 * <p>The last eighth of each of a co-op's limits is kept for its modest accounts, so that a few cannot spend it all.
 */
public final class Charge {
    private static final long MAX_OVERDRAFT_BYTES = 16 << 20;

    /** Of an allowance: a thousand payments, or what an hour gives back for posts. */
    private static final long MODEST_ALLOWANCE_BYTES = 128 << 10;

    /** Two guardians, a rent, a space, a page of numbers and some roles. */
    private static final long MODEST_MEMORY_BYTES = 2 << 10;

    private final Action action;
    private final Account signer;
    private final Budget budget;
    private final Governance governance;
    private final Usage own;
    private final Usage coops;
    private final Unarchived unarchived;
    private final long signersMemoryBytes;
    private final boolean addsPage;
    private final boolean needsNoAllowance;
    private final boolean isFrozen;

    public Charge(
            Action action,
            Account signer,
            Coop coop,
            Governance governance,
            LongFunction<NumberPage> pages,
            LongFunction<Optional<RunRecord>> runs,
            long timeMillis) {
        this.action = action;
        this.signer = signer;
        this.budget = coop.budget();
        this.governance = governance;
        this.own = signer.usage().at(timeMillis, budget::ofAccount);
        this.coops = coop.usageAt(timeMillis);
        this.unarchived = coop.unarchived();
        this.signersMemoryBytes = Prices.signersMemoryBytes(action, signer, runs);
        this.isFrozen = signer.frozen();
        this.needsNoAllowance =
                Standing.isFirstObjection(action, signer, timeMillis) || isFirstClaim(action, signer, timeMillis);
        this.addsPage = signer.used().needsPageFor(action.number(), pages)
                && signer.used().pageCount() < maxPages(budget);
    }

    /**
     * One of several keys votes to keep only itself. A thief who has another could spend every allowance as it refills. It always
     * succeeds, and only an action that is paid for makes room for another.
     */
    private static boolean isFirstClaim(Action action, Account signer, long timeMillis) {
        if (!(action.operation() instanceof Operation.Recover(long account, NewKey kept))
                || account != action.signer()
                || !kept.key().equals(action.key())) {
            return false;
        }
        Access access = signer.accessAt(timeMillis);
        OptionalInt voter = access.voter(account, account, action.key());
        return access.keys().size() > 1
                && voter.isPresent()
                && !access.motionsOf(voter.getAsInt()).contains(new Motion.KeepOnly(action.key()));
    }

    /** Nobody can keep it out, and only an action that is paid for makes room for another. */
    boolean needsNoAllowance() {
        return needsNoAllowance;
    }

    /** Pages have a share of the co-op's memory to themselves, so that an account's spaces never cost it a payment. */
    public static long maxPages(Budget budget) {
        return Math.min(UsedNumbers.MAX_PAGES, budget.ofAccount(Quota.MEMORY).bytes() / Prices.NUMBER_PAGE_BYTES);
    }

    /** How much of its co-op's memory may be in use once the account has taken so much more. */
    static long coopsMemoryFor(Account account, long moreBytes, Budget budget) {
        long heldBytes =
                account.usage().of(Quota.MEMORY) + account.used().pageCount() * Prices.NUMBER_PAGE_BYTES + moreBytes;
        return budget.memory().bytes()
                - (heldBytes <= MODEST_MEMORY_BYTES ? 0 : budget.memory().keptBytes());
    }

    /** The allowance that pays for the action in the order; empty if it takes no position. */
    Optional<Quota> allowance() {
        Optional<Quota> usual = Optional.of(Prices.allowanceFor(action.operation()));
        Optional<OverQuota> over = excess(false);
        if (over.isEmpty()) {
            return usual;
        }
        return fallback(over.get()).or(() -> excess(true).isEmpty() ? usual : Optional.empty());
    }

    /** Whether its number gets a new page. An essential action that cannot have one retires old numbers instead. */
    boolean addsPage() {
        return addsPage && memoryExcess().isEmpty();
    }

    private Optional<OverQuota> excess(boolean withOverdraft) {
        if (isFrozen && Prices.isEssential(action.operation())) {
            // It can still vote as a guardian, but from its own reserve: the freeze is there to spare its co-op's
            // allowances.
            return Optional.of(new OverQuota(Quota.RESERVE, false, 0));
        }
        Quota usual = Prices.allowanceFor(action.operation());
        return memoryExcess()
                .or(() -> excess(usual, false, withOverdraft))
                .or(() -> excess(Quota.FAILURES, false, withOverdraft))
                .or(() -> excess(usual, true, withOverdraft))
                .or(() -> excess(Quota.FAILURES, true, withOverdraft))
                .or(() -> diskExcess(withOverdraft));
    }

    private Optional<OverQuota> diskExcess(boolean withOverdraft) {
        Quota quota = Prices.diskFor(action.operation());
        Limit limit = budget.ofCoop(quota);
        long used = quota == Quota.POSTS ? unarchived.postBytes() : unarchived.historyBytes();
        boolean isModest = isModestIn(Prices.allowanceFor(action.operation()));
        return excess(quota, true, limit, used - ceiling(limit, !isModest, withOverdraft));
    }

    private boolean isModestIn(Quota allowance) {
        return own.of(allowance) < MODEST_ALLOWANCE_BYTES;
    }

    /** An overdraft takes at most half of what is kept for others. */
    private static long ceiling(Limit limit, boolean leavesWhatIsKept, boolean withOverdraft) {
        long overdraft = withOverdraft ? Math.min(limit.bytes(), MAX_OVERDRAFT_BYTES) : 0;
        return leavesWhatIsKept
                ? limit.bytes() - limit.keptBytes() + Math.min(overdraft, limit.keptBytes() / 2)
                : limit.bytes() + overdraft;
    }

    private Optional<OverQuota> memoryExcess() {
        long coopsBytes = signersMemoryBytes
                + Prices.coopsMemoryBytes(action.operation())
                + (addsPage ? Prices.NUMBER_PAGE_BYTES : 0);
        if (signersMemoryBytes > 0
                && own.of(Quota.MEMORY) + signersMemoryBytes
                        > budget.ofAccount(Quota.MEMORY).bytes()) {
            return Optional.of(new OverQuota(Quota.MEMORY, false, 0));
        }
        return coopsBytes > 0 && coops.of(Quota.MEMORY) + coopsBytes > coopsMemoryFor(signer, coopsBytes, budget)
                ? Optional.of(new OverQuota(Quota.MEMORY, true, 0))
                : Optional.empty();
    }

    /** Any room at all is enough, so that a large action cannot be kept waiting by a stream of small ones. */
    private Optional<OverQuota> excess(Quota quota, boolean isCoops, boolean withOverdraft) {
        Limit limit = isCoops ? budget.ofCoop(quota) : budget.ofAccount(quota);
        long used = (isCoops ? coops : own).of(quota);
        return excess(quota, isCoops, limit, used - ceiling(limit, isCoops && !isModestIn(quota), withOverdraft));
    }

    private Optional<OverQuota> reserveExcess(int divisor) {
        Limit limit = budget.ofAccount(Quota.RESERVE);
        return excess(Quota.RESERVE, false, limit, own.of(Quota.RESERVE) - limit.bytes() / divisor);
    }

    private static Optional<OverQuota> excess(Quota quota, boolean isCoops, Limit limit, long beyondBytes) {
        return beyondBytes < 0
                ? Optional.empty()
                : Optional.of(new OverQuota(quota, isCoops, limit.secondsToRefill(beyondBytes + 1)));
    }

    /**
     * What still works over a quota. An operator governs, and an archive attests, whatever the members have spent. Anyone's essential actions go to
     * the reserve, and so do a few payments that others in the co-op have crowded out; but those get only half of it.
     */
    private Optional<Quota> fallback(OverQuota over) {
        boolean isCrowdedOut = over.isCoops() && over.quota() != Quota.MEMORY;
        if (needsNoAllowance) {
            return Optional.of(Quota.RESERVE);
        }
        if (Prices.isEssential(action.operation())) {
            return isCrowdedOut && holdsOffice() ? Optional.of(Quota.PERSONAL) : reserve(1);
        }
        boolean isPayment =
                action.operation() instanceof Operation.Transfer || action.operation() instanceof Operation.Collect;
        return isCrowdedOut && isPayment ? reserve(2) : Optional.empty();
    }

    private boolean holdsOffice() {
        return governance.seatOperatedBy(action.signer()).isPresent()
                || governance.archives().signingAs(action.signer()).isPresent();
    }

    private Optional<Quota> reserve(int divisor) {
        return reserveExcess(divisor).isEmpty() ? Optional.of(Quota.RESERVE) : Optional.empty();
    }
}
