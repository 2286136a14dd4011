package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A tenant's record is as version 1 left it. The network moves in March 1970, and goes on to the newest version at once. */
class RentsOfVersion1Test {
    private static final long TENANT = 4;
    private static final long LANDLORD = 9;
    private static final long MARCH = 2;
    private static final PublicKey KEY = Town.keyOf(TENANT).publicKey();
    private static final Mandate.Monthly RENT = new Mandate.Monthly(KEY, "Rent", LANDLORD, 40, 0);
    private static final Mandate.Monthly SPELT_ALIKE = new Mandate.Monthly(KEY, "rent", LANDLORD, 10, 0);

    /** As the upgrade renames it. */
    private static final Mandate.Monthly TWIN = new Mandate.Monthly(KEY, "rent (10)", LANDLORD, 10, 0);

    private Town town;
    private Ledger ledger;

    @Test
    void aRentThatARecoveryEndedOwesNothing() {
        PublicKey lost = Town.key("lost").publicKey();
        Access recovered = Access.of(lost)
                .withMandate("Rent", Optional.of(RENT.confirmedBy(lost)))
                .withVotes(List.of(new Access.Vote(0, new Motion.KeepOnly(KEY), Optional.empty())))
                .withDelay(Optional.of(new Access.Pending(0, Duration.ofDays(40).toMillis())), Optional.empty());
        move(tenant -> tenant.withAccess(recovered));
        passDays(62);

        assertThat(collect(RENT)).isEqualTo(Verdict.MANDATE_HELD);
        assertThat(cancel(RENT)).isEqualTo(Verdict.DONE);
        assertThat(arrears()).isZero();
    }

    @Test
    void twoSpellingsWithDifferentAmountsAreEachCollectedOnce() {
        moveWithTwins();

        assertThat(List.of(collect(RENT), collect(TWIN), collect(RENT), collect(TWIN)))
                .containsExactly(Verdict.DONE, Verdict.DONE, Verdict.NOT_DUE, Verdict.NOT_DUE);
    }

    @Test
    void andEachLeavesItsArrears() {
        moveWithTwins();
        passDays(31);
        cancel(TWIN);
        cancel(RENT);

        assertThat(arrears()).as("March, and the running month").isEqualTo(100);
    }

    @Test
    void theArrearsOfOneDoNotSettleTheOther() {
        moveWithTwins();
        perform(TENANT, new Operation.Transfer(LANDLORD, 4, TWIN.name()));
        cancel(TWIN);

        assertThat(List.of(collect(RENT), perform(TENANT, new Operation.Transfer(LANDLORD, 6, "rent (10)"))))
                .containsOnly(Verdict.DONE);
        assertThat(arrears()).isZero();
    }

    @Test
    void aMonthThatBothPassOverStaysOwedForBoth() {
        moveWithTwins();
        passDays(31);
        for (Mandate.Monthly rent : List.of(RENT, TWIN)) {
            assertThat(perform(
                            LANDLORD, new Operation.Collect(TENANT, rent.name(), LANDLORD, rent.amount(), MARCH + 1)))
                    .isEqualTo(Verdict.DONE);
        }

        assertThat(arrears()).isEqualTo(50);
    }

    @Test
    void soDoesOneFromBeforeBothWereHeld() {
        moveWithTwins();
        SigningKey fresh = Town.key("fresh");
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(fresh, TENANT)));
        passDays(31);
        perform(TENANT, new Operation.Vote(TENANT, new Motion.Revoke(KEY)));
        passDays(62);
        for (Mandate.Monthly rent : List.of(RENT, TWIN)) {
            assertThat(town.attempt(ledger, TENANT, fresh, new Operation.Vote(TENANT, new Motion.Cancel(rent.name()))))
                    .contains(Verdict.DONE);
        }

        assertThat(arrears()).isEqualTo(100);
    }

    @Test
    void whatVersion3WroteDownOfEitherGoesWithIt() {
        moveTo(Version.THIRD, tenant -> withRents(tenant, RENT, SPELT_ALIKE));
        perform(TENANT, new Operation.Transfer(LANDLORD, 4, "rent"));
        town.upgrade(ledger);

        assertThat(List.of(collect(RENT), perform(TENANT, new Operation.Transfer(LANDLORD, 6, TWIN.name()))))
                .containsOnly(Verdict.DONE);
        assertThat(collect(TWIN)).isEqualTo(Verdict.NOT_DUE);
    }

    @Test
    void andSoDoTheMonthsThatItNotedWhenBothWereHeld() {
        moveTo(Version.THIRD, tenant -> withRents(tenant, RENT, SPELT_ALIKE));
        SigningKey fresh = Town.key("fresh");
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(fresh, TENANT)));
        passDays(31);
        perform(TENANT, new Operation.Vote(TENANT, new Motion.Revoke(KEY)));
        town.upgrade(ledger);
        for (Mandate.Monthly rent : List.of(RENT, TWIN)) {
            town.attempt(ledger, TENANT, fresh, new Operation.Vote(TENANT, new Motion.Cancel(rent.name())));
        }

        assertThat(arrears()).isEqualTo(50);
    }

    @Test
    void twoSpellingsWithOneAmountAreOneRent() {
        move(tenant -> withRents(tenant, RENT, new Mandate.Monthly(KEY, "RENT", LANDLORD, 40, 0)));

        assertThat(ledger.account(TENANT).orElseThrow().accessAt(0).mandates()).hasSize(1);
        assertThat(List.of(collect(RENT), collect(RENT))).containsExactly(Verdict.DONE, Verdict.NOT_DUE);
    }

    @Test
    void aMonthThatWasCollectedStaysPaidThoughItsRentHasEnded() {
        moveWithAnEndedRent();

        assertThat(byHand("Rent")).isEqualTo(Verdict.ALREADY_PAID);
    }

    @Test
    void howeverItIsSpelt() {
        moveWithAnEndedRent();

        assertThat(byHand("rent")).isEqualTo(Verdict.CANNOT_TELL);
        assertThat(List.of(byRow("Bills", "rent"), byRow("RENT", ""))).containsOnly(Verdict.CANNOT_TELL);
    }

    @Test
    void thatDoubtYieldsToThePayersWordAndEndsWithTheMonth() {
        moveWithAnEndedRent();
        assertThat(List.of(byHand(""), byHand("Eggs (checked)"), byRow("Wages (checked)", "Wage")))
                .containsOnly(Verdict.DONE);

        passDays(31);
        assertThat(byRow("Wages", "Wage")).isEqualTo(Verdict.DONE);
    }

    private Verdict byRow(String run, String reference) {
        var rows = List.of(new Operation.Transfer(LANDLORD, 1, reference));
        Outcome outcome = town.perform(ledger, TENANT, new PaymentRun(run, rows).batch(0));
        return outcome.skipped().getOrDefault(0, outcome.verdict());
    }

    private void moveWithTwins() {
        move(tenant -> withRents(tenant, RENT, SPELT_ALIKE));
    }

    private static Account withRents(Account tenant, Mandate... rents) {
        return tenant.withAccess(
                new Access(List.of(KEY), Board.NONE, List.of(), Optional.empty(), Optional.empty(), List.of(rents)));
    }

    private void moveWithAnEndedRent() {
        move(tenant -> tenant.withCollected(new Collected(MARCH, List.of(Version1Past.markOf(RENT)))));
    }

    private void move(UnaryOperator<Account> past) {
        moveTo(Version.newest(), past);
    }

    private void moveTo(int version, UnaryOperator<Account> past) {
        town = Town.inVersion(Version.FIRST, (number, member) -> number == TENANT ? past.apply(member) : member);
        ledger = town.open();
        passDays(70);
        List.of(Version.SECOND, version).forEach(next -> town.vote(ledger, new Change.Upgrade(next, 0)));
        passDays(1);
        perform(LANDLORD, new Operation.Transfer(1, 1));
    }

    private void passDays(int days) {
        town.pass(Duration.ofDays(days).toMillis());
    }

    private long arrears() {
        return Town.list(ledger, Sorts.CLAIMS, LANDLORD, ClaimKey.firstOf(0)).values().stream()
                .mapToLong(Claim::left)
                .sum();
    }

    private Verdict byHand(String reference) {
        return perform(TENANT, new Operation.Transfer(LANDLORD, 40, reference));
    }

    private Verdict collect(Mandate.Monthly rent) {
        return perform(LANDLORD, new Operation.Collect(TENANT, rent.name(), LANDLORD, rent.amount(), MARCH));
    }

    private Verdict cancel(Mandate rent) {
        return perform(TENANT, new Operation.Vote(TENANT, new Motion.Cancel(rent.name())));
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }
}
