package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CreditLine;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Mutual credit, and balances that are brought forward. */
class CreditTest {
    private static final long CEILING = 500;

    private final Town town = new Town(8, Genesis.Discipline.STANDARD);
    private final Ledger ledger = town.open();

    @BeforeEach
    void voteACeiling() {
        assertThat(vote(ceiling(CEILING))).isEqualTo(Verdict.DONE);
    }

    @AfterEach
    void theBooksAddUp() {
        Map<Long, CreditLine> listed = Town.list(ledger, Sorts.CREDIT_LINES, Town.STEWARD);
        long balances = 0;
        for (long number = 0; ledger.account(number).isPresent(); number++) {
            balances += account(number).balance();
            assertThat(account(number).creditLine()).isEqualTo(Optional.ofNullable(listed.get(number)));
        }
        assertThat(balances).isEqualTo(ledger.governance().supply());
        assertThat(listed.values().stream().mapToLong(CreditLine::backed).sum()).isEqualTo(backed());
    }

    @Test
    void transfersAndRunsGoDownToTheLimitAndNoFurther() {
        assertThat(pay(1, 2, 101)).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        limit(1, 50);
        assertThat(pay(1, 2, 151)).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(pay(1, 2, 140)).isEqualTo(Verdict.DONE);
        assertThat(verdictOf(1, new PaymentRun("a", List.of(new Operation.Transfer(2, 11))).batch(0)))
                .isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(verdictOf(1, new PaymentRun("b", List.of(new Operation.Transfer(2, 10))).batch(0)))
                .isEqualTo(Verdict.DONE);
        assertThat(account(1).balance()).isEqualTo(-50);
    }

    @Test
    void onlyItsOwnStewardsSetALimitAndOnlyWithinTheCeiling() {
        assertThat(verdictOf(1, new SetCreditLimit(1, 1))).isEqualTo(Verdict.NOT_A_STEWARD);
        assertThat(limit(Town.operator(0), 1)).isEqualTo(Verdict.ANOTHER_COOP);
        assertThat(limit(999, 1)).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
        assertThat(limit(1, 300)).isEqualTo(Verdict.DONE);
        assertThat(List.of(limit(2, 201), limit(2, Long.MAX_VALUE))).containsOnly(Verdict.OVER_CEILING);
        assertThat(limit(1, CEILING)).isEqualTo(Verdict.DONE);
    }

    @Test
    void aDebtHoldsItsPartOfTheCeilingUntilItIsPaid() {
        limit(1, CEILING);
        pay(1, 2, 400);
        limit(1, 0);
        assertThat(backed()).isEqualTo(300);
        pay(2, 1, 200);
        assertThat(pay(1, 2, 1)).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        pay(2, 1, 100);
        limit(1, 0);
        assertThat(backed()).isZero();
        assertThat(account(1).creditLine()).isEmpty();
    }

    @Test
    void noDebtGrowsInACoopThatIsOverItsCeiling() {
        limit(1, 300);
        limit(2, 200);
        vote(ceiling(300));
        assertThat(List.of(pay(1, 3, 101), pay(1, 3, 100))).containsExactly(Verdict.INSUFFICIENT_FUNDS, Verdict.DONE);
        assertThat(List.of(limit(2, 100), limit(2, 0), pay(1, 3, 300))).containsOnly(Verdict.DONE);
    }

    @Test
    void norInOneThatHasLeft() {
        limit(1, 300);
        assertThat(vote(new Change.Remove(Town.COOP))).isEqualTo(Verdict.DONE);
        assertThat(List.of(pay(1, 3, 101), pay(1, 3, 100))).containsExactly(Verdict.INSUFFICIENT_FUNDS, Verdict.DONE);
    }

    @Test
    void aClosedAccountGetsNoCredit() {
        limit(1, 300);
        verdictOf(
                1,
                new Operation.Vote(
                        1, new Motion.Grant(new Mandate.Departure(Town.keyOf(1).publicKey(), OptionalInt.empty()))));
        assertThat(verdictOf(1, new Depart(1, OptionalInt.empty()))).isEqualTo(Verdict.DONE);
        assertThat(limit(1, 300)).isEqualTo(Verdict.ACCOUNT_CLOSED);
        assertThat(backed()).isZero();
    }

    @Test
    void theSupplyAndTheCeilingsFitInOneBalance() {
        long room = Long.MAX_VALUE - ledger.governance().supply() - CEILING;
        assertThat(vote(new Change.Issue(2, room + 1))).isEqualTo(Verdict.SUPPLY_OVERFLOW);
        assertThat(vote(new Change.SetCeiling(List.of(0, 1, 2), room))).isEqualTo(Verdict.SUPPLY_OVERFLOW);
        assertThat(vote(new Change.Issue(2, room))).isEqualTo(Verdict.DONE);
        assertThat(vote(ceiling(CEILING + 1))).isEqualTo(Verdict.SUPPLY_OVERFLOW);
        limit(1, CEILING);
        LongStream.range(0, Town.MEMBERS)
                .forEach(member -> pay(member, 2, account(member).spendable()));
        assertThat(account(2).balance()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aBalanceIsBroughtForwardOnceAndWholeOrNotAtAll() {
        assertThat(verdictOf(Town.STEWARD, offer("rich", 130, 0))).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        assertThat(verdictOf(Town.STEWARD, offer("poor", -501, 0))).isEqualTo(Verdict.OVER_CEILING);
        long poor = town.perform(ledger, Town.STEWARD, offer("poor", -30, 10))
                .created()
                .orElseThrow();
        long rich = town.perform(ledger, Town.STEWARD, offer("rich", 130, 0))
                .created()
                .orElseThrow();
        Outcome repeat = town.perform(ledger, Town.STEWARD, offer("rich", 130, 0));

        assertThat(repeat.verdict()).isEqualTo(Verdict.ALREADY_ENROLLED);
        assertThat(repeat.created()).hasValue(rich);
        assertThat(Stream.of(poor, rich, Town.STEWARD).map(this::account).map(Account::balance))
                .containsExactly(-30L, 130L, 0L);
        assertThat(account(poor).creditLine()).contains(new CreditLine(10, 30, Town.STEWARD));
    }

    @Test
    void aTreasuryCannotPayByOpeningAnAccount() {
        List<Board.Trustee> officers = Stream.of(1L, 2L)
                .map(officer -> new Board.Trustee(officer, Town.keyOf(officer).publicKey()))
                .toList();
        verdictOf(Town.STEWARD, new Operation.Vote(Town.STEWARD, new Motion.Appoint(new Board(true, officers, 2, 0))));
        assertThat(verdictOf(Town.STEWARD, offer("friend", 1, 0))).isEqualTo(Verdict.NO_MANDATE);
    }

    @Test
    void theBooksAddUpAfterEveryBlockOfRacingLimitsAndPayments() {
        var dice = new SplittableRandom(1);
        for (int block = 0; block < 100; block++) {
            var actions = new ArrayList<Action>();
            while (actions.size() < 20) {
                long member = dice.nextLong(Town.MEMBERS);
                actions.add(
                        dice.nextInt(3) == 0
                                ? town.action(Town.STEWARD, new SetCreditLimit(member, 60 * dice.nextLong(3)))
                                : town.action(
                                        member,
                                        new Operation.Transfer(dice.nextLong(Town.MEMBERS), dice.nextLong(1, 150))));
            }
            ledger.certify(Town.certified(town.applyUnchecked(ledger, actions)));
            theBooksAddUp();
            assertThat(backed()).isLessThanOrEqualTo(CEILING);
        }
        assertThat(LongStream.range(0, Town.MEMBERS))
                .anyMatch(member -> account(member).balance() < 0);
    }

    private static Operation offer(String ticket, long balance, long limit) {
        return new OfferWithBalance(NewKey.forEnrolment(Town.key(ticket)), 600, balance, limit, "");
    }

    private static Change ceiling(long amount) {
        return new Change.SetCeiling(List.of(Town.COOP), amount);
    }

    private Verdict vote(Change change) {
        Outcome proposed = town.perform(ledger, Town.operator(0), new Operation.Propose(change));
        if (!proposed.succeeded()) {
            return proposed.verdict();
        }
        long proposal = proposed.created().orElseThrow();
        IntStream.range(1, 6).forEach(seat -> verdictOf(Town.operator(seat), new Operation.Approve(proposal, change)));
        return verdictOf(Town.operator(0), new Operation.Enact(proposal, change));
    }

    private Verdict limit(long account, long limit) {
        return verdictOf(Town.STEWARD, new SetCreditLimit(account, limit));
    }

    private Verdict pay(long payer, long recipient, long amount) {
        return verdictOf(payer, new Operation.Transfer(recipient, amount));
    }

    private Verdict verdictOf(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }

    private long backed() {
        return Town.read(ledger, new Query.OfCoop(Town.COOP))
                .orElseThrow()
                .backing()
                .backed();
    }
}
