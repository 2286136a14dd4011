package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What version 5 makes of the bugs of version 4. {@link RecordedLivesTest} holds version 4 to what it made of them. */
class MendsTest extends BugsOfVersion4 {
    @BeforeEach
    void begin() {
        beginIn(Integer.getInteger("version", Version.FIFTH));
    }

    @Test
    void aPlainVoteOnHeldCreditsIsRefusedAndUsesUpNoApproval() {
        assertThat(releaseByAPlainVote()).isEqualTo(Verdict.UNFIT_CHANGE);

        var approved = (Motion.OfEscrow) ledger.account(TENANT)
                .orElseThrow()
                .accessAt(town.nowMillis())
                .votes()
                .getFirst()
                .motion();
        assertThat(perform(6, new Operation.SettleEscrow(TENANT, approved.payout())))
                .isEqualTo(DONE);
        assertThat(received()).isEqualTo(60);
    }

    @Test
    void anOutageMakesNoDebtOfAMandateThatWasHeldBeforeIt() {
        recoverBeforeAnOutage();

        assertThat(Town.list(ledger, Sorts.RENT_STOPS, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
        assertThat(withFreshKey(new Motion.Cancel("Rent"))).contains(DONE);
        assertThat(leftByMonth()).isEmpty();
    }

    @Test
    void norIfMoreAccountsWaitThanOneBlockWritesDown() {
        runUntil("12-20");
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(1L << 30)));
        List<Long> tenants =
                LongStream.range(0, 260).mapToObj(this::enrolAndRecover).toList();
        town.run(ledger, DELAY.toMillis());
        town.order(ledger);
        passUntil("1971-02-20T00:00Z");
        town.order(ledger);

        assertThat(tenants)
                .filteredOn(tenant -> ledger.account(tenant).orElseThrow().hasDelay())
                .hasSize(4);
        tenants.forEach(tenant ->
                unsigned(tenant, Town.recruitsKey(-tenant), new Operation.Vote(tenant, new Motion.Cancel("Rent"))));
        assertThat(leftByMonth()).isEmpty();
        assertThat(Town.list(ledger, Sorts.RENT_STOPS, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
    }

    /** Its first key sets a mandate up, and its second then removes the first. */
    private long enrolAndRecover(long recruit) {
        PublicKey first = Town.recruitsKey(recruit);
        long tenant = unsigned(Town.STEWARD, Town.keyOf(Town.STEWARD).publicKey(), Town.enrolment(recruit))
                .created()
                .orElseThrow();
        PublicKey second = Town.recruitsKey(-tenant);
        unsigned(
                tenant,
                first,
                new Operation.Vote(tenant, new Motion.Grant(new Mandate.Monthly(first, "Rent", LANDLORD, 40, 11))));
        var unproved = new NewKey(second, Signature.of(new byte[Signature.BYTES]));
        unsigned(tenant, first, new Operation.AddKey(unproved));
        unsigned(tenant, second, new Operation.Recover(tenant, unproved));
        return tenant;
    }

    private Outcome unsigned(long signer, PublicKey key, Operation operation) {
        Action action = town.unsigned(signer, key, town.nextNumber(signer), Action.NO_EXPIRY, operation);
        Outcome outcome = ledger.certify(Town.certified(town.applyUnchecked(ledger, List.of(action))))
                .outcome(0);
        assertThat(outcome.verdict()).isEqualTo(DONE);
        return outcome;
    }

    @Test
    void aMonthThatIsForgivenAheadAfterARecoveryStaysSettled() {
        assertThat(forgiveAheadAfterARecovery()).isEqualTo(DONE);

        assertThat(rents()).allMatch(rent -> rent.month(FEBRUARY).isEmpty());
        payMarchAheadAndConfirm();
        assertThat(collect(50, FEBRUARY)).isEqualTo(NOT_DUE);
    }

    @Test
    void soDoesOneThatVersion4HasPutBackIntoItsRent() {
        beginIn(Version.FOURTH);
        forgiveAheadAfterARecovery();
        upgrade();
        runUntil("02-10");

        assertThat(withFreshKey(new Operation.Transfer(LANDLORD, 50, "Rent"))).isEqualTo(ALREADY_PAID);
        assertThat(rents()).allMatch(rent -> rent.month(FEBRUARY).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orHasWrittenDownAsOwedAgain(boolean isCollected) {
        beginIn(Version.FOURTH);
        forgiveAheadAfterARecovery();
        payMarchAheadAndConfirm();
        assertThat(monthsOwed()).containsExactly(FEBRUARY);
        upgrade();

        assertThat(isCollected ? collect(50, FEBRUARY) : withFreshKey(new Operation.Transfer(LANDLORD, 50, "Rent")))
                .isEqualTo(isCollected ? NOT_DUE : ALREADY_PAID);
        assertThat(monthsOwed()).isEmpty();
        assertThat(received()).isEqualTo(30 + 50);
    }

    @Test
    void aFarMonthIsNotSettledOutOfItsTurn() {
        assertThat(forgiveAFarMonth()).isEqualTo(NOT_DUE);

        runUntil("01-10");
        cancel("Rent");
        assertThat(monthsOwed()).containsExactly(JANUARY, FAR_MONTH);
        assertThat(forgive("Rent", ClaimKey.slotOf(FAR_MONTH), 49)).isEqualTo(DONE);
    }

    @Test
    void theComingMonthsThatVersion4HasPassedOverEndWithTheirMandate() {
        beginIn(Version.FOURTH);
        forgiveAFarMonth();
        upgrade();

        cancel("Rent");

        assertThat(monthsOwed()).containsExactly(JANUARY);
    }

    @Test
    void unlessTheTenantHasAcceptedTheRentSince() {
        beginIn(Version.FOURTH);
        forgiveAFarMonth();
        assertThat(agree(TENANT, LANDLORD, new RentOffer("Rent", 50, day("12-31") + 32, Claim.LAST_DAY)))
                .isEqualTo(DONE);
        upgrade();

        cancel("Rent");

        assertThat(monthsOwed()).hasSize(12);
    }

    @Test
    void forgivingAheadMakesNoDebtOfAMonthThatAwaitsConfirmation() {
        runUntil("01-10");
        grant("Rent", 50, JANUARY);
        pay(month(FEBRUARY), 0, 1);
        recover();

        assertThat(forgive("Rent", ClaimKey.slotOf(FEBRUARY), 49)).isEqualTo(NOT_DUE);
        assertThat(monthsOwed()).containsExactly(FEBRUARY);
    }

    @Test
    void anOperatorAcceptsNoRent() {
        assertThat(agree(OPERATOR, LANDLORD, rentFrom("01-01", 30))).isEqualTo(Verdict.KEY_HELD_BY_ROSTER);
    }

    @Test
    void andCanCancelTheMandateThatVersion4GaveIt() {
        beginIn(Version.FOURTH);
        agree(OPERATOR, LANDLORD, rentFrom("01-01", 30));
        upgrade();

        assertThat(perform(OPERATOR, new Operation.Vote(OPERATOR, new Motion.Cancel("Rent"))))
                .isEqualTo(DONE);
        assertThat(ledger.account(OPERATOR).orElseThrow().extended()).isEmpty();
    }

    @Test
    void aCheaperRentForLaterLeavesTheRunningOneCollectedAndAllowsNoRaise() {
        assertThat(acceptACheaperRentForLater()).isEqualTo(DONE);

        assertThat(collect(30, JANUARY)).isEqualTo(DONE);
        assertThat(byLandlord(RentChange.amend(TENANT, "Rent", 21, day("04-01"))))
                .isEqualTo(Verdict.BEYOND_CEILING);
    }

    @Test
    void andTheArrearsToo() {
        passTwoMonthsOver();
        agree(TENANT, LANDLORD, rentFrom("04-01", 20));

        assertThat(collect(31, JANUARY)).isEqualTo(DONE);
    }

    @Test
    void butItGrantsNothingThatTheTenantHadCancelled() {
        agree(TENANT, LANDLORD, rentFrom("01-01", 30));
        cancel("Rent");
        agree(TENANT, LANDLORD, rentFrom("03-01", 20));

        assertThat(collect(30, JANUARY)).isEqualTo(Verdict.NO_MANDATE);
    }

    @Test
    void aCoopThatJoinsUnderAnUnusedIdHasTheBaseBudget() {
        int unused = Town.COOP - 2;
        town.vote(ledger, new Change.ScaleBudgets(Quota.MEMORY, 10));

        assertThat(town.vote(ledger, new Change.Admit(Town.candidate(unused, "node"))))
                .isEqualTo(DONE);

        assertThat(Town.read(ledger, new Query.OfCoop(unused)).orElseThrow().budget())
                .isEqualTo(Budget.BASE);
    }

    private Collection<Rent> rents() {
        return Town.list(ledger, Sorts.RENTS, LANDLORD, ClaimKey.firstOf(0)).values();
    }
}
