package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The stories of docs/MEMBERS.md. */
class AccessTest {
    private static final long OWNER = 4;
    private static final long LANDLORD = 9;
    private static final Duration DELAY = Duration.ofDays(3);
    private static final SigningKey PHONE = Town.keyOf(OWNER);
    private static final SigningKey STOLEN = Town.key("stolen");
    private static final SigningKey FRESH = Town.key("fresh");
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);
    private static final Operation RENT = new Operation.Collect(OWNER, "rent", LANDLORD, 30);

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final Ledger ledger = town.open();

    @Test
    void aLostPhoneIsReplacedByAQuorumAfterTheDelay() {
        appointGuardians(5, 6, 7);
        assertThat(trustee(5, recover(FRESH))).contains(Verdict.DONE);
        assertThat(own(PHONE, PAYMENT)).as("one guardian locks at once").isEmpty();
        town.run(ledger, 10 * DELAY.toMillis());
        assertThat(own(FRESH, PAYMENT)).as("but takes nothing").isEmpty();

        trustee(6, recover(FRESH));
        town.run(ledger, DELAY.toMillis() - 1);
        assertThat(own(FRESH, PAYMENT)).isEmpty();
        town.run(ledger, 1);
        assertThat(own(PHONE, PAYMENT)).isEmpty();
        assertThat(own(FRESH, PAYMENT)).contains(Verdict.DONE);
        assertThat(account().key()).isEqualTo(FRESH.publicKey());
    }

    @Test
    void aRevokedKeyStopsAtOnceAndAContestIsDecidedByALargerQuorum() {
        appointGuardians(5, 6, 7);
        addStolenKey();
        own(STOLEN, vote(new Motion.Grant(rent(STOLEN))));
        own(PHONE, vote(new Motion.Revoke(STOLEN.publicKey())));
        assertThat(own(STOLEN, PAYMENT)).isEmpty();
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.PAYER_LOCKED);
        assertThat(own(PHONE, PAYMENT)).contains(Verdict.DONE);

        own(STOLEN, recover(STOLEN));
        own(PHONE, recover(PHONE));
        trustee(5, recover(PHONE));
        town.run(ledger, 10 * DELAY.toMillis());
        assertThat(own(PHONE, PAYMENT)).as("two of four votes are too few").isEmpty();
        assertThat(own(STOLEN, PAYMENT)).isEmpty();

        trustee(6, recover(PHONE));
        town.run(ledger, DELAY.toMillis() / 2);
        own(STOLEN, vote(Motion.HALT));
        town.run(ledger, DELAY.toMillis() / 2);
        assertThat(own(PHONE, PAYMENT)).as("the thief cannot restart the delay").contains(Verdict.DONE);
        assertThat(own(STOLEN, vote(Motion.HALT))).isEmpty();
        assertThat(trustee(LANDLORD, RENT)).as("the thief's mandate").contains(Verdict.MANDATE_HELD);
    }

    @Test
    void aSpitefulGuardianIsRemovedByTheOwnerAndTheOther() {
        appointGuardians(5, 6);
        trustee(5, vote(Motion.HALT));
        Operation removal = vote(new Motion.Revoke(Town.keyOf(5).publicKey()));
        own(PHONE, removal);
        trustee(6, removal);
        town.run(ledger, DELAY.toMillis());
        assertThat(own(PHONE, PAYMENT)).contains(Verdict.DONE);
        assertThat(account().extended()).isEmpty();
        assertThat(account().usage().of(Quota.MEMORY)).isZero();
    }

    @Test
    void neitherOneGuardianOfThreeNorAnOperatorWhoFreezesTheOthersBlocksARecovery() {
        appointGuardians(5, 6, 7);
        trustee(7, vote(Motion.HALT));
        for (long guardian : List.of(5L, 6L)) {
            enact(new Change.SetFrozen(guardian, true));
            assertThat(trustee(guardian, PAYMENT)).isEmpty();
            assertThat(trustee(guardian, recover(FRESH))).contains(Verdict.DONE);
        }
        town.run(ledger, DELAY.toMillis());
        assertThat(own(FRESH, PAYMENT)).contains(Verdict.DONE);
        assertThat(IntStream.range(0, 200)
                        .filter(_ -> trustee(5, vote(Motion.WITHDRAW)).isPresent()))
                .as("a frozen account has only its reserve")
                .hasSizeBetween(60, 90);
    }

    @Test
    void noStewardHasAVoteAndNoGuardianOneOnMandates() {
        appointGuardians(5, 6);
        assertThat(trustee(Town.STEWARD, recover(FRESH))).contains(Verdict.NO_VOTE);
        assertThat(trustee(Town.operator(0), recover(FRESH))).contains(Verdict.NO_VOTE);
        assertThat(trustee(5, vote(new Motion.Grant(rent(PHONE))))).contains(Verdict.NO_VOTE);
    }

    @Test
    void theOwnerCanObjectThoughAThiefHasSpentEveryAllowanceAndTheAccountIsFrozen() {
        addStolenKey();
        var junk = Operation.Publish.unsalted(99, new byte[Post.MAX_TEXT_BYTES]);
        while (own(STOLEN, junk).isPresent()) {}
        while (own(STOLEN, recover(STOLEN)).isPresent()) {}
        enact(new Change.SetFrozen(OWNER, true));

        assertThat(ledger.overQuota(town.action(OWNER, vote(Motion.HALT)))).isEmpty();
        assertThat(own(PHONE, vote(Motion.HALT))).contains(Verdict.DONE);
        assertThat(own(PHONE, vote(Motion.HALT))).as("only the first is free").isEmpty();
        assertThat(account().accessAt(town.nowMillis() + 10 * DELAY.toMillis()).keys())
                .contains(PHONE.publicKey());
    }

    @Test
    void recoveryNeedsNoMemoryThoughANewKeyDoes() {
        town.spendShare(ledger, OWNER);
        appointGuardians(5, 6);
        enact(new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        assertThat(own(PHONE, new Operation.AddKey(NewKey.forRotation(STOLEN, OWNER))))
                .contains(Verdict.OVER_BUDGET);
        assertThat(trustee(5, recover(FRESH))).contains(Verdict.DONE);
        assertThat(trustee(6, recover(FRESH))).contains(Verdict.DONE);
        town.run(ledger, DELAY.toMillis());
        // Its numbers have no gaps, so it needs no page for them.
        assertThat(own(FRESH, PAYMENT)).contains(Verdict.DONE);
    }

    @Test
    void anOfficerWithAVoteOpenNeedsNoMemoryToHaltOrToRemoveAKey() {
        town.spendShare(ledger, OWNER);
        own(PHONE, vote(new Motion.Appoint(Board.ofOfficers(trustees(5, 6, 7), 2))));
        var run = new PaymentRun("May", List.of(new Operation.Transfer(1, 10)));
        trustee(5, vote(new Motion.Grant(new Mandate.ForRun(PHONE.publicKey(), run.id(), 10))));
        enact(new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));

        assertThat(trustee(5, vote(Motion.HALT))).contains(Verdict.DONE);
        assertThat(trustee(5, vote(new Motion.Revoke(Town.keyOf(7).publicKey()))))
                .contains(Verdict.DONE);
    }

    @Test
    void andCanDoSoWithAsManyVotesOpenAsAreAllowed() {
        own(PHONE, vote(new Motion.Appoint(Board.ofOfficers(trustees(5, 6, 7), 2))));
        for (int count = 0; count <= 4; count++) {
            var run = new PaymentRun("run " + count, List.of(new Operation.Transfer(1, 10)));
            assertThat(trustee(5, vote(new Motion.Grant(new Mandate.ForRun(PHONE.publicKey(), run.id(), 10)))))
                    .contains(count < 4 ? Verdict.DONE : Verdict.UNFIT_CHANGE);
        }

        assertThat(trustee(5, vote(Motion.HALT))).contains(Verdict.DONE);
        assertThat(trustee(5, recover(FRESH))).contains(Verdict.DONE);
        assertThat(trustee(5, recover(STOLEN))).contains(Verdict.UNFIT_CHANGE);
    }

    @Test
    void anOwnerWhoAsksAgainForWhatIsSoOpensNoVote() {
        appointGuardians(5, 6, 7);

        Board present = account().accessAt(town.nowMillis()).board();
        assertThat(own(PHONE, vote(new Motion.Appoint(present)))).contains(Verdict.UNFIT_CHANGE);
        assertThat(own(PHONE, recover(PHONE))).contains(Verdict.UNFIT_CHANGE);

        trustee(5, recover(FRESH));
        trustee(6, recover(FRESH));
        town.run(ledger, DELAY.toMillis());
        assertThat(own(FRESH, PAYMENT)).contains(Verdict.DONE);
    }

    @Test
    void aGuardianWhoComesLateLocksNothing() {
        appointGuardians(5, 6, 7);
        trustee(5, recover(FRESH));
        trustee(6, recover(FRESH));
        town.run(ledger, DELAY.toMillis());

        assertThat(trustee(7, recover(FRESH))).contains(Verdict.UNFIT_CHANGE);
        assertThat(trustee(
                        7,
                        vote(new Motion.Appoint(
                                account().accessAt(town.nowMillis()).board()))))
                .contains(Verdict.UNFIT_CHANGE);
        assertThat(own(FRESH, PAYMENT)).contains(Verdict.DONE);

        // Against another guardian, it is how they back the owner.
        trustee(5, recover(STOLEN));
        assertThat(trustee(7, recover(FRESH))).contains(Verdict.DONE);
    }

    @Test
    void aTreasuryPaysOnlyTheRunThatTwoOfficersApproved() {
        own(PHONE, vote(new Motion.Appoint(Board.ofOfficers(trustees(5, 6, 7), 2))));
        var run = new PaymentRun("May", List.of(new Operation.Transfer(1, 10), new Operation.Transfer(2, 20)));
        var forged = new PaymentRun("May", List.of(new Operation.Transfer(1, 10), new Operation.Transfer(3, 20)));
        Operation approval = vote(new Motion.Grant(new Mandate.ForRun(PHONE.publicKey(), run.id(), 30)));
        assertThat(own(PHONE, PAYMENT)).contains(Verdict.NO_MANDATE);
        assertThat(own(PHONE, approval)).contains(Verdict.NO_VOTE);
        assertThat(own(PHONE, new Operation.AddKey(NewKey.forRotation(STOLEN, OWNER))))
                .contains(Verdict.NO_VOTE);
        trustee(5, approval);
        trustee(5, approval);
        assertThat(own(PHONE, run.batch(0))).contains(Verdict.NO_MANDATE);

        trustee(7, approval);
        assertThat(own(PHONE, forged.batch(0))).contains(Verdict.NO_MANDATE);
        assertThat(own(PHONE, run.batch(0))).contains(Verdict.DONE);
        assertThat(account().balance()).isEqualTo(Town.BALANCE - 30);
        assertThat(account().accessAt(0).mandates()).isEmpty();
    }

    @Test
    void theRentIsPaidOnceInEachMonthUntilItIsCancelled() {
        passUntil("1970-01-31T23:59:59.999Z");
        own(PHONE, vote(new Motion.Grant(rent(PHONE))));
        assertThat(trustee(LANDLORD, new Operation.Collect(OWNER, "rent", LANDLORD, 31)))
                .contains(Verdict.NO_MANDATE);
        assertThat(trustee(8, new Operation.Collect(OWNER, "rent", 8, 30))).contains(Verdict.NO_MANDATE);
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.DONE);
        assertThat(own(PHONE, RENT)).contains(Verdict.NOT_DUE);
        passUntil("1970-02-01T00:00:00Z");
        assertThat(own(PHONE, RENT)).contains(Verdict.DONE);
        passUntil("1970-05-01T00:00:00Z");
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.DONE);
        assertThat(trustee(LANDLORD, RENT)).as("missed months").contains(Verdict.NOT_DUE);

        own(PHONE, vote(new Motion.Cancel("rent")));
        passUntil("1970-06-01T00:00:00Z");
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.NO_MANDATE);
        assertThat(account().balance()).isEqualTo(Town.BALANCE - 90);
    }

    @Test
    void aMonthStaysPaidWhenItsMandateEnds() {
        own(PHONE, vote(new Motion.Grant(rent(PHONE))));
        trustee(LANDLORD, RENT);
        own(PHONE, new Operation.RotateKey(NewKey.forRotation(FRESH, OWNER)));
        own(FRESH, vote(new Motion.Cancel("rent")));

        assertThat(own(FRESH, vote(new Motion.Grant(rent(FRESH))))).contains(Verdict.NOT_DUE);

        for (Mandate other : List.of(
                new Mandate.Monthly(FRESH.publicKey(), "gas", LANDLORD, 30, 0),
                new Mandate.Monthly(FRESH.publicKey(), "rent", 8, 30, 0),
                new Mandate.Monthly(FRESH.publicKey(), "rent", LANDLORD, 30, 1))) {
            assertThat(own(FRESH, vote(new Motion.Grant(other)))).contains(Verdict.DONE);
            own(FRESH, vote(new Motion.Cancel(other.name())));
        }
        passUntil("1970-02-01T00:00:00Z");
        assertThat(own(FRESH, vote(new Motion.Grant(rent(FRESH)))))
                .as("while it is January in the west")
                .contains(Verdict.NOT_DUE);
        var fromFebruary = new Mandate.Monthly(FRESH.publicKey(), "rent", LANDLORD, 30, 1);
        assertThat(own(FRESH, vote(new Motion.Grant(fromFebruary)))).contains(Verdict.DONE);
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.DONE);
    }

    @Test
    void howeverManyOthersWerePaidInIt() {
        own(PHONE, vote(new Motion.Grant(rent(PHONE))));
        for (int count = 0; count < Access.MAX_MANDATES; count++) {
            own(PHONE, vote(new Motion.Grant(new Mandate.Monthly(PHONE.publicKey(), "fee " + count, 8, 1, 0))));
            assertThat(trustee(8, new Operation.Collect(OWNER, "fee " + count, 8, 1)))
                    .contains(Verdict.DONE);
            own(PHONE, vote(new Motion.Cancel("fee " + count)));
        }
        assertThat(trustee(LANDLORD, RENT)).contains(Verdict.DONE);
        own(PHONE, vote(new Motion.Cancel("rent")));

        assertThat(own(PHONE, vote(new Motion.Grant(rent(PHONE))))).contains(Verdict.NOT_DUE);
    }

    @Test
    void aNewKeyMustProveThatItIsHeldAndMeantForThisAccount() {
        NewKey another = NewKey.forRotation(FRESH, 5);
        for (Operation operation : List.of(new Operation.AddKey(another), new Operation.Recover(OWNER, another))) {
            assertThat(town.action(OWNER, operation).verifies(town.genesis.hash()))
                    .isFalse();
        }
    }

    @Test
    void aMandateFromBeforeTheOfficersPaysNothing() {
        var planted = new Mandate.Monthly(Town.keyOf(OWNER).publicKey(), "fee", LANDLORD, 300, 0);
        trustee(OWNER, new Operation.Vote(OWNER, new Motion.Grant(planted)));
        trustee(OWNER, new Operation.Vote(OWNER, new Motion.Appoint(Board.ofOfficers(trustees(5, 6, 7), 2))));
        assertThat(trustee(OWNER, new Operation.Transfer(LANDLORD, 1))).contains(Verdict.NO_MANDATE);
        // Now that the officers are in charge, the members pay in.
        trustee(1, new Operation.Transfer(OWNER, 100));
        trustee(2, new Operation.Transfer(OWNER, 100));

        assertThat(trustee(LANDLORD, new Operation.Collect(OWNER, "fee", LANDLORD, 300)))
                .contains(Verdict.NO_MANDATE);
    }

    private void passUntil(String time) {
        town.pass(Instant.parse(time).toEpochMilli() - town.nowMillis());
    }

    private void enact(Change change) {
        long proposal = town.perform(ledger, Town.operator(0), new Operation.Propose(change))
                .created()
                .orElseThrow();
        trustee(Town.operator(1), new Operation.Approve(proposal, change));
        trustee(Town.operator(2), new Operation.Approve(proposal, change));
        assertThat(trustee(Town.operator(0), new Operation.Enact(proposal, change)))
                .contains(Verdict.DONE);
    }

    private void appointGuardians(long... guardians) {
        assertThat(own(PHONE, vote(new Motion.Appoint(Board.ofGuardians(trustees(guardians), 2, DELAY)))))
                .contains(Verdict.DONE);
    }

    private void addStolenKey() {
        assertThat(own(PHONE, new Operation.AddKey(NewKey.forRotation(STOLEN, OWNER))))
                .contains(Verdict.DONE);
    }

    static List<Board.Trustee> trustees(long... accounts) {
        return LongStream.of(accounts)
                .mapToObj(account ->
                        new Board.Trustee(account, Town.keyOf(account).publicKey()))
                .toList();
    }

    private static Mandate rent(SigningKey key) {
        return new Mandate.Monthly(key.publicKey(), "rent", LANDLORD, 30, 0);
    }

    private static Operation vote(Motion motion) {
        return new Operation.Vote(OWNER, motion);
    }

    private static Operation recover(SigningKey key) {
        return new Operation.Recover(OWNER, NewKey.forRotation(key, OWNER));
    }

    private Optional<Verdict> own(SigningKey key, Operation operation) {
        return perform(OWNER, key, operation);
    }

    private Optional<Verdict> trustee(long account, Operation operation) {
        return perform(account, Town.keyOf(account), operation);
    }

    private Optional<Verdict> perform(long signer, SigningKey key, Operation operation) {
        return town.attempt(ledger, signer, key, operation);
    }

    private Account account() {
        return Town.read(ledger, new Query.OfAccount(OWNER)).orElseThrow();
    }
}
