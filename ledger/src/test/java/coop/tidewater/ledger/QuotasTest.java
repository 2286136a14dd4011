package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.COMMONS;
import static coop.tidewater.ledger.Town.COOP;
import static coop.tidewater.ledger.Town.STEWARD;
import static coop.tidewater.ledger.Town.operator;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuotasTest {
    private static final Limit SMALL = new Limit(40_000, 36_000);
    private static final Limit NONE = new Limit(0, 0);
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);
    private static final Operation POST = Operation.Publish.unsalted(COMMONS, new byte[Post.MAX_TEXT_BYTES]);

    private Town town = new Town();
    private Ledger ledger = town.open();

    @Test
    void anEntryNodeRefusesAtTheLimitAndTheRulesAfterAnOverdraft() {
        vote(COOP, Budget.BASE.withAllowances(SMALL, SMALL));
        IntStream.range(0, 3).forEach(_ -> assertThat(takesPosition(3, POST)).isTrue());
        Action fourth = town.action(3, POST);
        assertThat(ledger.overQuota(fourth)).isPresent();
        assertThat(ledger.passesOver(fourth)).isEmpty();
        assertThat(town.order(ledger, fourth, town.action(3, POST)).size()).isEqualTo(2);

        Action late = town.action(3, POST);
        var root = ledger.applied().stateRoot();
        assertThat(town.order(ledger, late).size()).isZero();
        assertThat(ledger.applied().stateRoot()).isEqualTo(root);
        assertThat(ledger.standing(late)).isEqualTo(Standing.OPEN);
        assertThat(takesPosition(3, PAYMENT)).as("posts do not stop payments").isTrue();

        OverQuota over = ledger.passesOver(late).orElseThrow();
        assertThat(over).extracting(OverQuota::quota, OverQuota::isCoops).containsExactly(Quota.PERSONAL, true);
        pass(over.retryAfterSeconds() - 1);
        assertThat(ledger.overQuota(late)).isPresent();
        pass(1);
        assertThat(ledger.overQuota(late)).isEmpty();
        assertThat(town.order(ledger, late).size()).isOne();
    }

    @Test
    void aFailureIsChargedAndAReplayIsNot() {
        Action failure = town.action(4, new Operation.Transfer(1, 1_000_000));
        town.order(ledger, failure, failure);
        town.order(ledger, failure);

        for (Quota quota : List.of(Quota.BUSINESS, Quota.FAILURES)) {
            assertThat(used(4, quota)).isEqualTo(coop(COOP).usage().of(quota)).isEqualTo(failure.bytes().length);
        }
    }

    @Test
    void aHostAnswersForAnInvitationUntilItIsTakenUpOrDeclined() {
        long guest = operator(0);
        long guestBefore = used(guest, Quota.MEMORY);
        long hostBefore = used(1, Quota.MEMORY);
        town.perform(ledger, 1, new Operation.Invite(COMMONS, guest));
        assertThat(used(1, Quota.MEMORY)).isGreaterThan(hostBefore);
        assertThat(used(guest, Quota.MEMORY)).isEqualTo(guestBefore);

        town.perform(ledger, 2, new Operation.Invite(COMMONS, guest));
        assertThat(used(1, Quota.MEMORY)).isEqualTo(hostBefore);
        town.perform(ledger, guest, new Operation.Join(COMMONS));
        assertThat(used(2, Quota.MEMORY)).isEqualTo(hostBefore);
        assertThat(used(guest, Quota.MEMORY)).isGreaterThan(guestBefore);
        town.perform(ledger, guest, new Operation.Leave(COMMONS));
        assertThat(used(guest, Quota.MEMORY)).isEqualTo(guestBefore);
    }

    /** Such an invitation is kept in the guest's own record, and a stranger's in the space's. */
    @Test
    void aHostAnswersForAnInvitationWithinItsCoopToo() {
        long space = town.perform(ledger, 1, new Operation.CreateSpace("ours", false))
                .created()
                .orElseThrow();
        long guestBefore = used(4, Quota.MEMORY);
        long hostBefore = used(1, Quota.MEMORY);
        town.perform(ledger, 1, new Operation.Invite(space, 4));

        assertThat(used(1, Quota.MEMORY)).isGreaterThan(hostBefore);
        assertThat(used(4, Quota.MEMORY)).isEqualTo(guestBefore);
    }

    @Test
    void beyondItsShareAnAccountHoldsASixteenthOfTheBudgetOrAsMuchAsItLeaves() {
        long heldBytes = coop(COOP).usage().of(Quota.MEMORY);
        vote(COOP, Budget.BASE.withMemoryBytes(2 * heldBytes));
        var create = new Operation.CreateSpace("mine", true);

        List<Long> beyondShare = LongStream.rangeClosed(4, 7)
                .mapToObj(account -> {
                    while (takesPosition(account, create)) {}
                    assertThat(ledger.overQuota(town.action(account, create)))
                            .contains(new OverQuota(Quota.MEMORY, false, 0));
                    return Math.round(8.0 * Prices.beyondShare(used(account, Quota.MEMORY)) / heldBytes);
                })
                .toList();

        assertThat(beyondShare).as("in sixteenths").containsExactly(4L, 2L, 1L, 1L);
        assertThat(coop(COOP).heaviest().account()).isEqualTo(4);
    }

    @Test
    void oneVoteScalesEveryBudget() {
        List<Budget> before = Stream.of(0, 3, COOP).map(id -> coop(id).budget()).toList();

        assertThat(town.vote(ledger, new Change.ScaleBudgets(Quota.MEMORY, 300)))
                .isEqualTo(Verdict.DONE);

        assertThat(Stream.of(0, 3, COOP).map(id -> coop(id).budget()))
                .isEqualTo(before.stream()
                        .map(old -> old.withMemoryBytes(3 * old.memory().bytes()))
                        .toList());
    }

    @Test
    void aSpentMemoryBudgetStopsEnrolmentUntilAVote() {
        vote(COOP, Budget.BASE.withMemoryBytes(coop(COOP).usage().of(Quota.MEMORY) + Prices.ACCOUNT_BYTES));
        var enrol = new Operation.Enrol(NewKey.forEnrolment(Town.key("new")));
        assertThat(takesPosition(STEWARD, enrol)).isTrue();
        Action second = town.action(STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key("newer"))));
        assertThat(town.order(ledger, second).size()).isZero();
        assertThat(ledger.overQuota(second)).contains(new OverQuota(Quota.MEMORY, true, 0));
        assertThat(takesPosition(4, PAYMENT)).isTrue();

        vote(COOP, Budget.BASE);
        assertThat(town.order(ledger, second).outcome(0).succeeded()).isTrue();
        assertThat(town.perform(ledger, operator(0), new Operation.Propose(new Change.SetBudget(5, Budget.BASE)))
                        .verdict())
                .isEqualTo(Verdict.NO_SUCH_SEAT);
    }

    @Test
    void operatorsGovernAndSanctionWithNoBudgetAtAll() {
        long steward = town.perform(
                        ledger, operator(0), new Operation.AppointSteward(NewKey.forEnrolment(Town.key("s"))))
                .created()
                .orElseThrow();
        IntStream.range(0, 4).forEach(seat -> vote(seat, new Budget(1, NONE, NONE, NONE, NONE, NONE)));

        assertThat(takesPosition(operator(0), new Operation.Join(COMMONS))).isFalse();
        for (int i = 0; i < 200; i++) {
            assertThat(takesPosition(operator(0), new Operation.SetFrozen(steward, true)))
                    .isTrue();
        }
        assertThat(town.perform(ledger, operator(0), new Operation.DismissSteward(steward))
                        .succeeded())
                .isTrue();
        vote(0, Budget.BASE);
        assertThat(takesPosition(operator(0), new Operation.Join(COMMONS))).isTrue();
    }

    @Test
    void paymentsThatAreCrowdedOutLeaveHalfOfTheReserveForKeysAndThatEndsToo() {
        vote(COOP, Budget.BASE.withAllowances(Budget.BASE.business(), NONE));
        assertThat(IntStream.range(0, 100).filter(_ -> takesPosition(4, PAYMENT)))
                .hasSizeBetween(30, 40);

        var rotate = new Operation.RotateKey(NewKey.forRotation(Town.keyOf(4), 4));
        assertThat(IntStream.range(0, 100).filter(_ -> takesPosition(4, rotate)))
                .hasSizeBetween(15, 25);
        OverQuota over = ledger.overQuota(town.action(4, rotate)).orElseThrow();
        assertThat(over.quota()).isEqualTo(Quota.RESERVE);
        pass(over.retryAfterSeconds());
        assertThat(takesPosition(4, rotate)).isTrue();
    }

    @Test
    void aMemberWhoseCoopHasNoRoomForAPageOfNumbersGoesOnPaying() {
        long heldBytes = leaveGapsAndNoRoom();

        assertThat(town.order(ledger, numbered(100, PAYMENT)).size()).isOne();
        assertThat(List.of(use(1), use(3))).containsExactly(UsedNumbers.Use.RETIRED, UsedNumbers.Use.FREE);
        assertThat(coop(COOP).usage().of(Quota.MEMORY)).isEqualTo(heldBytes);

        vote(COOP, Budget.BASE);
        assertThat(town.order(ledger, numbered(200, PAYMENT)).size()).isOne();
        assertThat(coop(COOP).usage().of(Quota.MEMORY)).isEqualTo(heldBytes + Prices.NUMBER_PAGE_BYTES);
        assertThat(List.of(use(3), use(4))).containsExactly(UsedNumbers.Use.FREE, UsedNumbers.Use.USED);
    }

    /** Gives what the co-op holds. */
    private long leaveGapsAndNoRoom() {
        LongStream.rangeClosed(1, UsedNumbers.MAX_RECENT_RANGES)
                .forEach(i -> town.order(ledger, numbered(2 * i, PAYMENT)));
        // A sixteenth of the budget must be enough for a page.
        IntStream.range(0, 40)
                .forEach(i -> takesPosition(STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key("new " + i)))));
        long heldBytes = coop(COOP).usage().of(Quota.MEMORY);
        vote(COOP, Budget.BASE.withMemoryBytes(heldBytes));
        return heldBytes;
    }

    @Test
    void aPageOfNumbersIsChargedAndProvedAndInVersion2AnActionWaitsForOne() {
        town = Town.inVersion(Version.SECOND);
        ledger = town.open();
        long heldBytes = leaveGapsAndNoRoom();
        Action scattered = numbered(100, PAYMENT);
        assertThat(town.order(ledger, scattered).size()).isZero();
        assertThat(use(1)).isEqualTo(UsedNumbers.Use.FREE);

        var rotate = new Operation.RotateKey(NewKey.forRotation(Town.keyOf(4), 4));
        assertThat(town.order(ledger, numbered(200, rotate)).size()).isOne();
        assertThat(use(1)).as("a new key retires numbers rather than wait").isEqualTo(UsedNumbers.Use.RETIRED);

        vote(COOP, Budget.BASE);
        assertThat(town.order(ledger, scattered).size()).isOne();
        assertThat(coop(COOP).usage().of(Quota.MEMORY)).isEqualTo(heldBytes + Prices.NUMBER_PAGE_BYTES);
        assertThat(List.of(use(3), use(4))).containsExactly(UsedNumbers.Use.FREE, UsedNumbers.Use.USED);
        assertThat(ledger.standing(numbered(4, PAYMENT))).isEqualTo(Standing.NUMBER_USED);
    }

    @Test
    void aThiefCannotUseUpTheHighestNumbers() {
        assertThat(ledger.standing(numbered(Action.MAX_NUMBER, PAYMENT))).isEqualTo(Standing.NUMBER_TOO_HIGH);
        long highest = Action.highestNumberAt(town.nowMillis());
        assertThat(town.order(ledger, numbered(highest, PAYMENT), numbered(highest + 1, PAYMENT))
                        .size())
                .isOne();
        town.pass(1);
        assertThat(town.order(ledger, numbered(highest + 1, PAYMENT)).size()).isOne();
    }

    @Test
    void aCoopsMemoryIsAlwaysThePriceOfWhatItsAccountsCaused() {
        var history = new RandomHistory(8, 100);
        NaiveState state = history.naive;
        long foundedSpaces = 1;
        long ofAccounts = (state.spaceList.size() - foundedSpaces) * Prices.SPACE_BYTES
                + state.all(Sorts.RUNS, new RunRecord.Key(0, 0))
                        .mapToLong(Prices::of)
                        .sum()
                + state.all(Sorts.LISTINGS, 0L).count() * Prices.of(Role.INVITED)
                + Stream.concat(state.accountList.stream().map(Account::roles), state.all(Sorts.MORE_ROLES, true))
                        .flatMap(roles -> roles.bySpace().values().stream())
                        .mapToLong(Prices::of)
                        .sum();
        long[] held = state.accountList.stream()
                .mapToLong(account -> account.usage().of(Quota.MEMORY))
                .toArray();

        assertThat(LongStream.of(held).sum()).isEqualTo(ofAccounts);
        assertThat(state.coopList.stream()
                        .mapToLong(coop -> coop.usage().of(Quota.MEMORY))
                        .sum())
                .isEqualTo(LongStream.of(held).map(Prices::beyondShare).sum()
                        + state.pageList.size() * Prices.NUMBER_PAGE_BYTES
                        + held.length * Prices.ACCOUNT_BYTES);
        assertThat(state.pageList).isNotEmpty();
        assertThat(history.passedOver).contains(Quota.MEMORY, Quota.PERSONAL, Quota.BUSINESS);
    }

    private void vote(int coop, Budget budget) {
        var change = new Change.SetBudget(coop, budget);
        long proposal = town.perform(ledger, operator(0), new Operation.Propose(change))
                .created()
                .orElseThrow();
        town.perform(ledger, operator(1), new Operation.Approve(proposal, change));
        town.perform(ledger, operator(2), new Operation.Approve(proposal, change));
        town.perform(ledger, operator(3), new Operation.Enact(proposal, change));
        assertThat(coop(coop).budget()).isEqualTo(budget);
    }

    private boolean takesPosition(long signer, Operation operation) {
        return town.order(ledger, town.action(signer, operation)).size() == 1;
    }

    private Action numbered(long number, Operation operation) {
        return Action.sign(town.genesis.hash(), 4, Town.keyOf(4), number, operation);
    }

    private UsedNumbers.Use use(long number) {
        return Town.read(ledger, new Query.OfNumber(4, number)).orElseThrow().use();
    }

    private void pass(long seconds) {
        town.pass(1000 * seconds);
        ledger.certify(Town.certified(town.applyUnchecked(ledger, List.of())));
    }

    private Coop coop(int id) {
        return Town.read(ledger, new Query.OfCoop(id)).orElseThrow();
    }

    private long used(long account, Quota quota) {
        return Town.read(ledger, new Query.OfAccount(account))
                .orElseThrow()
                .usage()
                .of(quota);
    }
}
