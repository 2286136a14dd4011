package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.payments.ClaimBook;
import coop.tidewater.ledger.rules.payments.RentBook;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Voter;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** Writes down what a {@link Voter} brings about. An account answers for the memory of its own access, whoever votes on it. */
public final class AccessRules {
    /** Each may change some thirty other accounts' trees, which nothing has fetched. */
    private static final int MAX_SETTLED_PER_BLOCK = 8;

    private final Records records;
    private final Trees trees;
    private final AccessLists lists;
    private final Meter meter;
    private final Electorate electorate;
    private final Wards wards;
    private final ClaimBook claims;
    private final RentBook rents;
    private final Mends mends;
    private int settled;

    public AccessRules(
            Records records,
            Trees trees,
            Meter meter,
            Electorate electorate,
            Wards wards,
            RentBook rents,
            Mends mends) {
        this.mends = mends;
        this.rents = rents;
        this.claims = rents.claims();
        this.lists = new AccessLists(trees, claims);
        this.records = records;
        this.trees = trees;
        this.meter = meter;
        this.electorate = electorate;
        this.wards = wards;
    }

    /** Writes down a motion whose time has come. That changes nobody's rights, so it can be left to a later action. */
    public void settle(ActingAccount signer) {
        if (hasMotionDue(signer.account()) && settled < MAX_SETTLED_PER_BLOCK) {
            settled++;
            store(signer.number(), electorate.accessOf(signer.number()));
        }
    }

    /**
     * The same where it cannot be left: the motion may end or hold a rent, and so write down months that are about to be read. The action's
     * {@link Touches} count this.
     */
    public void settleRents(long tenant, long landlord) {
        Account account = records.accounts().get(tenant).orElseThrow();
        if (hasMotionDue(account)
                && account.extended().orElseThrow().monthlies().anyMatch(rent -> rent.recipient() == landlord)) {
            storePrepaid(tenant, electorate.accessOf(tenant));
        }
    }

    private boolean hasMotionDue(Account account) {
        return account.extended()
                .flatMap(Access::pending)
                .filter(pending -> pending.dueMillis() <= electorate.timeMillis())
                .isPresent();
    }

    /**
     * Whoever can offer an account can take it. So only the steward who had its last link can, while in office, and nobody once its member
     * has it. The action's charge has seen to the memory.
     */
    public Outcome offer(long steward, int coop, long number, Operation.OfferAccount offer) {
        Account account = records.accounts().get(number).orElse(null);
        if (account == null || account.coop() != coop) {
            return Outcome.of(account == null ? Verdict.NO_SUCH_ACCOUNT : Verdict.ANOTHER_COOP);
        }
        Access before = electorate.accessOf(number);
        if (offer.account().isPresent() && !before.isOffered() && !before.hasLapsed()) {
            return Outcome.of(Verdict.ALREADY_TAKEN);
        }
        // A retired number has no key either. Its co-op was never charged for it, so it must not come to life.
        if (account.isRetired()) {
            return Outcome.of(Verdict.ACCOUNT_CLOSED);
        }
        // The record still names that steward once the invitation has lapsed.
        OptionalLong maker = account.extended().map(Access::offeredBy).orElse(OptionalLong.empty());
        if (maker.isPresent() && maker.getAsLong() != steward && isStewardOf(coop, maker.getAsLong())) {
            return Outcome.of(Verdict.ANOTHER_STEWARD);
        }
        Access offered = Access.offered(
                offer.newKey().key(), electorate.timeMillis() + 1000 * offer.lifeSeconds(), OptionalLong.of(steward));
        records.accounts().set(number, account.withAccess(offered));
        meter.hold(
                number, Prices.of(offered) - account.extended().map(Prices::of).orElse(0L));
        return Outcome.creating(number);
    }

    private boolean isStewardOf(int coop, long number) {
        Account account = records.accounts().get(number).orElseThrow();
        return account.steward() && account.coop() == coop;
    }

    /** Every rule that gives an account a mandate, a key or a vote asks this. A seated operator's has one key, and nothing else. */
    public Verdict mayExtend(long account) {
        return records.governance().seatOperatedBy(account).isPresent() ? Verdict.KEY_HELD_BY_ROSTER : Verdict.DONE;
    }

    public Verdict addKey(ActingAccount signer, PublicKey key) {
        return change(signer, signer.number(), voter -> voter.addKey(key));
    }

    public Verdict rotateKey(ActingAccount signer, PublicKey key) {
        return change(signer, signer.number(), voter -> voter.rotateKey(key));
    }

    public Verdict vote(ActingAccount signer, long ward, Motion motion) {
        if (motion instanceof Motion.CarriedOut && mends.has(Mend.PLAIN_VOTE_ON_HELD_CREDITS)) {
            return Verdict.UNFIT_CHANGE;
        }
        // Or whoever gets that number later would be paid, or could pay or read.
        if ((motion instanceof Motion.Grant(Mandate.Monthly rent)
                        && records.accounts().get(rent.recipient()).isEmpty())
                || (motion instanceof Motion.Grant(Mandate.Allowance allowance)
                        && records.accounts().get(allowance.bookkeeper()).isEmpty())
                || (motion instanceof Motion.Grant(Mandate.Reader named)
                        && records.accounts().get(named.reader()).isEmpty())) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (motion instanceof Motion.Grant(Mandate.Monthly rent) && (isClosed(rent.recipient()) || isClosed(ward))) {
            return Verdict.ACCOUNT_CLOSED;
        }
        if (motion instanceof Motion.Cancel && isOperatorWithAMandate(ward)) {
            return storeResult(signer, ward, voterOf(signer).vote(ward, motion));
        }
        return change(
                signer,
                ward,
                voter -> withoutEscape(
                        ward,
                        motion,
                        withoutSettledMonths(ward, motion, withoutBackdating(ward, voter.vote(ward, motion)))));
    }

    private boolean isOperatorWithAMandate(long account) {
        return mends.has(Mend.OPERATORS_MANDATE)
                && mayExtend(account) != Verdict.DONE
                && !electorate.accessOf(account).mandates().isEmpty();
    }

    /** Officers cannot be rid of their voters by ceasing to be a treasury. */
    private Voter.Result withoutEscape(long ward, Motion motion, Voter.Result result) {
        boolean escapes = result.verdict() == Verdict.DONE
                && motion instanceof Motion.Appoint(Board board)
                && !board.areOfficers()
                && electorate.accessOf(ward).board().areOfficers()
                && trees.of(Sorts.CONSTITUTION, ward)
                        .get(true)
                        .flatMap(Constitution::bylaws)
                        .isPresent();
        return escapes ? new Voter.Result(Verdict.BYLAWS_STAND, result.access()) : result;
    }

    private boolean isClosed(long account) {
        return records.accounts().get(account).filter(Account::isClosed).isPresent();
    }

    private Voter.Result withoutBackdating(long ward, Voter.Result result) {
        Access before = electorate.accessOf(ward);
        return new Voter.Result(
                result.verdict(),
                result.access()
                        .withMonthlies(rent -> before.mandates().contains(rent) ? rent : asGranted(rent, before)));
    }

    /** A new rent owes nothing for months that are over. One that was held goes on from where it stood. */
    private Mandate.Monthly asGranted(Mandate.Monthly rent, Access before) {
        return rent.notBefore(before.monthlies()
                .filter(old -> old.isFor(rent.name(), rent.recipient(), rent.amount()))
                .mapToLong(Mandate.Monthly::nextMonth)
                .reduce(Months.earliestAt(electorate.timeMillis()), Math::min));
    }

    /** A rent that would owe a settled month again is refused. */
    private Voter.Result withoutSettledMonths(long ward, Motion motion, Voter.Result result) {
        if (result.verdict() != Verdict.DONE || !(motion instanceof Motion.Grant(Mandate.Monthly rent))) {
            return result;
        }
        if (hasASettledMonth(ward, rent)) {
            return new Voter.Result(Verdict.NOT_DUE, result.access());
        }
        return rents.hasPlaceFor(ward, rent) ? result : new Voter.Result(Verdict.OVER_BUDGET, result.access());
    }

    private boolean hasASettledMonth(long payer, Mandate.Monthly rent) {
        long firstMonth = asGranted(rent, electorate.accessOf(payer)).nextMonth();
        return claims.firstSettled(payer, rent.recipient(), rent.name(), firstMonth)
                .isPresent();
    }

    /** An officer's vote for what its caller is to do. It is <em>done</em> only if that makes the quorum. */
    public Verdict approve(ActingAccount officer, long treasury, Motion motion) {
        Voter.Result result = voterOf(officer).vote(treasury, motion);
        Access voted = result.access();
        Verdict verdict = result.verdict() == Verdict.DONE ? store(treasury, voted) : result.verdict();
        return verdict == Verdict.DONE && voted.hasVoteFor(voted.asMoved(motion)) ? Verdict.APPROVED : verdict;
    }

    public Voter voterOf(ActingAccount signer) {
        return new Voter(electorate, signer.number(), signer.key());
    }

    private Verdict change(ActingAccount signer, long ward, Function<Voter, Voter.Result> change) {
        if (records.accounts().get(ward).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Verdict verdict = mayExtend(ward);
        return verdict == Verdict.DONE ? storeResult(signer, ward, change.apply(voterOf(signer))) : verdict;
    }

    private Verdict storeResult(ActingAccount signer, long ward, Voter.Result result) {
        if (result.verdict() != Verdict.DONE) {
            return result.verdict();
        }
        boolean isGuardian =
                ward != signer.number() && !electorate.accessOf(ward).board().areOfficers();
        return isGuardian ? storeAsGuardian(signer.number(), ward, result.access()) : store(ward, result.access());
    }

    /** The guardian's record names the ward, which needs no room in any budget, since a recovery must always be possible. */
    private Verdict storeAsGuardian(long guardian, long ward, Access voted) {
        Optional<List<Long>> listed = wards.after(guardian, ward, voted);
        Verdict verdict = listed.isEmpty() ? Verdict.UNFIT_CHANGE : store(ward, voted);
        if (verdict == Verdict.DONE) {
            records.accounts().change(guardian, account -> account.withWards(listed.orElseThrow()));
        }
        return verdict;
    }

    /** Every change that an action makes to an access comes here. It is refused only if it would grow, and there is no room. */
    public Verdict store(long number, Access access) {
        Account account = records.accounts().get(number).orElseThrow();
        long moreBytes = growthOf(number, account, access)
                + account.extended()
                        .map(stored -> RentBook.bytesLeftBy(stored, access))
                        .orElse(0L);
        return moreBytes > 0 && !meter.limitsOf(account).allow(moreBytes)
                ? Verdict.OVER_BUDGET
                : storePrepaid(number, access);
    }

    private long growthOf(long number, Account account, Access access) {
        Access stored = account.extended().orElseGet(() -> Access.of(account.key()));
        Optional<Constitution> constitution = stored.board().equals(access.board())
                ? Optional.empty()
                : trees.of(Sorts.CONSTITUTION, number).get(true);
        return Prices.of(access)
                + Prices.of(constitution, access.board())
                - Prices.of(stored)
                - Prices.of(constitution, stored.board());
    }

    /** The same for one whose room is seen to, and which is never refused. */
    public Verdict storePrepaid(long number, Access access) {
        Account account = records.accounts().get(number).orElseThrow();
        long moreBytes = growthOf(number, account, access);
        Account changed = account.withAccess(access);
        if (account.extended().isPresent()) {
            changed = changed.withCollected(
                    account.collected().explainedBy(account.extended().get()));
        }
        records.accounts().set(number, changed);
        lists.update(number, account.extended(), changed);
        meter.hold(number, moreBytes);
        rents.follow(number, account, access);
        if (!account.wards().isEmpty()) {
            wards.recount(number, account.accessAt(electorate.timeMillis()));
        }
        return Verdict.DONE;
    }
}
