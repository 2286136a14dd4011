package coop.tidewater.ledger.rules.quotas;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Unarchived;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.UsedNumbers;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Whether an action's signer and co-op can afford it, and what it then costs them. It changes nothing: an entry node asks it
 * of the certified state, and the rules at the action's place in the order.
 *
 * <p>The rules allow an overdraft, and entry nodes do not. So what was on its way when a limit was reached still takes
 * its position and is paid for, and a flood shuts its sender out until all of it has been refilled.
 *
 * <p>The last eighth of each of a co-op's allowances is kept for its modest accounts, so that a few cannot spend it all.
 */
public final class Charge implements QuotaCheck {
    private static final long MAX_OVERDRAFT_BYTES = 16 << 20;

    /** Of an allowance: a thousand payments, or what an hour gives back for posts. */
    private static final long MODEST_ALLOWANCE_BYTES = 128 << 10;

    /** A post draws no more from the reserve, or one long text would leave nothing there for a change of keys. */
    private static final long MOST_OF_RESERVE_BYTES = 1 << 10;

    /** Posts get a quarter of the reserve. */
    private static final int PERSONAL_DIVISOR = 4;

    /** What an action will make nodes hold if it succeeds, as far as can be told beforehand. */
    public record Memory(long signersBytes, long coopsBytes) {
        public static final Memory NONE = new Memory(0, 0);

        public static Memory ofSigner(long bytes) {
            return new Memory(bytes, 0);
        }
    }

    /** What an action that has taken its position draws, for a {@link Meter} to book. */
    record Bill(Quota allowance, long bytes, boolean hasFailed, Quota disk, long diskBytes) {}

    private final Funding funding;
    private final Action action;
    private final Budget budget;
    private final Governance governance;
    private final Usage own;
    private final Usage coops;
    private final Unarchived unarchived;
    private final BooleanSupplier isReleaseDue;
    private final Optional<OverQuota> memoryExcess;
    private final boolean addsPage;
    private final boolean needsNoAllowance;
    private final boolean isFrozen;
    private final boolean isPersonalWithReserve;

    public Charge(
            Action action,
            Account signer,
            Coop coop,
            Governance governance,
            LongFunction<NumberPage> pages,
            Memory memory,
            BooleanSupplier isReleaseDue,
            long timeMillis) {
        this.action = action;
        this.budget = coop.budget();
        this.governance = governance;
        this.own = signer.usage().at(timeMillis, budget::ofAccount);
        this.coops = coop.usageAt(timeMillis);
        this.unarchived = coop.unarchived();
        this.isReleaseDue = isReleaseDue;
        this.funding = action.operation().kind().funding();
        this.isFrozen = signer.frozen();
        this.isPersonalWithReserve = funding == Funding.POST || funding == Funding.PERSONAL;
        this.needsNoAllowance =
                Standing.isFirstObjection(action.signer(), signer, action.key(), action.operation(), timeMillis)
                        || isFirstClaim(action, signer, timeMillis);
        boolean wantsPage = signer.used().needsPageFor(action.number(), pages)
                && signer.used().pageCount() < maxPages(budget);
        var limits = new MemoryLimits(signer, coop);
        Optional<OverQuota> withPage =
                limits.excess(memory.signersBytes, memory.coopsBytes + (wantsPage ? Prices.NUMBER_PAGE_BYTES : 0));
        this.addsPage = wantsPage && withPage.isEmpty();
        this.memoryExcess = withPage.isEmpty() ? withPage : limits.excess(memory.signersBytes, memory.coopsBytes);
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
    public boolean needsNoAllowance() {
        return needsNoAllowance;
    }

    /** Pages have a share of the co-op's memory to themselves, so that an account's spaces never cost it a payment. */
    public static long maxPages(Budget budget) {
        return Math.min(UsedNumbers.MAX_PAGES, budget.ofAccount(Quota.MEMORY).bytes() / Prices.NUMBER_PAGE_BYTES);
    }

    @Override
    public Optional<OverQuota> refusal() {
        return excess(false)
                .filter(over -> fallback(over).isEmpty())
                .map(over -> funding == Funding.ESSENTIAL ? reserveExcess(1).orElse(over) : soonest(over));
    }

    /** The account's own reserve may let it in long before the co-op's allowance does. */
    private OverQuota soonest(OverQuota over) {
        if (!over.isCoops() || !isOpenToTheReserve()) {
            return over;
        }
        long untilLight =
                budget.ofAccount(Quota.PERSONAL).secondsToRefill(beyondLightUse() + 1, own.timeMillis() / 1000);
        long untilRoom = reserveExcess(PERSONAL_DIVISOR)
                .map(OverQuota::retryAfterSeconds)
                .orElse(1L);
        return new OverQuota(over.quota(), true, Math.min(over.retryAfterSeconds(), Math.max(untilLight, untilRoom)));
    }

    private boolean isOpenToTheReserve() {
        return isPersonalWithReserve
                && lightUseBytes() > 0
                && (!isLongForTheReserve() || diskExcess(false).isEmpty());
    }

    /** Whoever has spent much of the co-op's budget has not been crowded out. */
    private long beyondLightUse() {
        return own.of(Quota.PERSONAL) - lightUseBytes();
    }

    private long lightUseBytes() {
        long keptBytes = Math.min(
                budget.personal().keptBytes(), budget.ofCoop(funding.disk()).keptBytes());
        return Math.min(MODEST_ALLOWANCE_BYTES, keptBytes);
    }

    @Override
    public Optional<OverQuota> obstacle() {
        return allowance().isPresent() ? Optional.empty() : refusal();
    }

    /** The allowance that pays for the action in the order; empty if it takes no position. */
    public Optional<Quota> allowance() {
        Optional<Quota> usual = Optional.of(funding.allowance());
        Optional<OverQuota> over = excess(false);
        if (over.isEmpty()) {
            return usual;
        }
        return fallback(over.get()).or(() -> excess(true).isEmpty() ? usual : Optional.empty());
    }

    public Bill bill(Quota allowance, Outcome outcome, int wardsRead, int proposalsRead) {
        // Others can lengthen those lists, so one action takes no more for them than the allowance holds.
        // The reserve is small, and must last a guardian who has all their places in use.
        int charged = wardsRead - (allowance == Quota.RESERVE ? Account.MAX_WARDS_OF_KEY : 0);
        long forWards = charged <= 0
                ? 0
                : Math.min(
                        Prices.WARD_BYTES * charged, budget.ofAccount(allowance).bytes());
        long forProposals = allowance == Quota.RESERVE ? 0 : Prices.PROPOSAL_BYTES * proposalsRead;
        boolean isCapped = allowance == Quota.RESERVE && isLongForTheReserve();
        return new Bill(
                allowance,
                isCapped ? MOST_OF_RESERVE_BYTES : Prices.historyBytes(action, outcome) + forWards + forProposals,
                isSignersFailure(outcome.verdict()),
                funding.disk(),
                allowance != Quota.RESERVE || isCapped ? Prices.diskBytes(action, outcome) : 0);
    }

    /** The reserve does not pay for all of it, so it takes its co-op's room on the disks. */
    private boolean isLongForTheReserve() {
        return isPersonalWithReserve && action.wholeLength() > MOST_OF_RESERVE_BYTES;
    }

    /** Anybody can set up a rent and not pay it. That must not shut its collector out. */
    private boolean isSignersFailure(Verdict verdict) {
        return switch (verdict) {
            case DONE, APPROVED -> false;
            case PAYER_SHORT, PAYER_LOCKED, MANDATE_HELD ->
                !(action.operation() instanceof Operation.Collect rent) || rent.payer() == action.signer();
            default -> true;
        };
    }

    /** Whether its number gets a new page. An action that cannot have one retires old numbers instead. */
    public boolean addsPage() {
        return addsPage;
    }

    private Optional<OverQuota> excess(boolean withOverdraft) {
        if (isFrozen && funding == Funding.ESSENTIAL) {
            // It can still vote as a guardian, but from its own reserve: the freeze is there to spare its co-op's
            // allowances.
            return Optional.of(new OverQuota(Quota.RESERVE, false, 0));
        }
        Quota usual = funding.allowance();
        Optional<OverQuota> over = memoryExcess;
        over = over.isPresent() ? over : excess(usual, false, withOverdraft);
        over = over.isPresent() ? over : excess(Quota.FAILURES, false, withOverdraft);
        over = over.isPresent() ? over : excess(usual, true, withOverdraft);
        over = over.isPresent() ? over : excess(Quota.FAILURES, true, withOverdraft);
        return over.isPresent() ? over : diskExcess(withOverdraft);
    }

    /** Only a block with a position releases history, so on a quiet network the action that waits for the room must be let in. */
    private Optional<OverQuota> diskExcess(boolean withOverdraft) {
        Quota quota = funding.disk();
        Limit limit = budget.ofCoop(quota);
        long used = quota == Quota.POSTS ? unarchived.postBytes() : unarchived.historyBytes();
        boolean isModest = isModestIn(funding.allowance());
        return excess(quota, true, limit, used - ceiling(limit, !isModest, withOverdraft))
                .filter(_ -> !isReleaseDue.getAsBoolean());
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
     * the reserve, and so do a few payments and posts that others in the co-op have crowded out. Payments get only half of it, and posts a quarter.
     */
    private Optional<Quota> fallback(OverQuota over) {
        boolean isCrowdedOut = over.isCoops() && over.quota() != Quota.MEMORY;
        if (needsNoAllowance) {
            return Optional.of(Quota.RESERVE);
        }
        if (funding == Funding.ESSENTIAL) {
            return isCrowdedOut && holdsOffice() ? Optional.of(Quota.PERSONAL) : reserve(1);
        }
        if (isCrowdedOut && isPersonalWithReserve) {
            return isOpenToTheReserve() && beyondLightUse() < 0 ? reserve(PERSONAL_DIVISOR) : Optional.empty();
        }
        return isCrowdedOut && (funding == Funding.PAYMENT || funding == Funding.SEALED_PAYMENT)
                ? reserve(2)
                : Optional.empty();
    }

    private boolean holdsOffice() {
        return governance.seatOperatedBy(action.signer()).isPresent()
                || governance.archives().signingAs(action.signer()).isPresent();
    }

    private Optional<Quota> reserve(int divisor) {
        return reserveExcess(divisor).isEmpty() ? Optional.of(Quota.RESERVE) : Optional.empty();
    }
}
