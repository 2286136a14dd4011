package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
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
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a member sets up belongs to the account, and a thief gains nothing by that. */
class ChangedPhonesTest {
    private static final long OWNER = 4;
    private static final long LANDLORD = 9;
    private static final Duration DELAY = Duration.ofDays(3);
    private static final SigningKey OLD = Town.keyOf(OWNER);
    private static final SigningKey NEW = Town.key("new");
    private static final SigningKey OTHER = Town.key("a trustee's other");
    private static final Operation RENT = new Operation.Collect(OWNER, "Rent", LANDLORD, 30);
    private static final Operation RECOVERY = new Operation.Recover(OWNER, NewKey.forRotation(NEW, OWNER));
    private static final Operation.Transfer PAYMENT = new Operation.Transfer(1, 10);
    private static final PaymentRun WAGES = new PaymentRun("Wages", List.of(PAYMENT));

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final Ledger ledger = town.open();

    @Test
    void aRentOutlivesARotation() {
        does(OWNER, OLD, grantOfRent(OLD));
        does(OWNER, OLD, new Operation.RotateKey(NewKey.forRotation(NEW, OWNER)));

        assertThat(collect()).contains(Verdict.DONE);
    }

    @Test
    void andTheRemovalOfItsPhoneOnceTheOwnerHasHadTheDelayToCancelIt() {
        does(OWNER, OLD, grantOfRent(OLD));
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        does(OWNER, NEW, vote(new Motion.Revoke(OLD.publicKey())));
        assertThat(collect()).contains(Verdict.PAYER_LOCKED);

        town.run(ledger, DELAY.toMillis());

        assertThat(collect()).contains(Verdict.DONE);
    }

    @Test
    void afterARecoveryItWaitsForTheOwnerEvenIfAThiefHasRotatedItsKeyAway() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        does(OWNER, OLD, grantOfRent(OLD));
        does(OWNER, OLD, new Operation.RotateKey(NewKey.forRotation(OTHER, OWNER)));
        does(5, RECOVERY);
        does(6, RECOVERY);
        town.run(ledger, DELAY.toMillis());
        assertThat(collect()).contains(Verdict.MANDATE_HELD);

        does(OWNER, NEW, grantOfRent(NEW));

        assertThat(collect()).contains(Verdict.DONE);
    }

    @Test
    void andIfAThiefGivesUpTheStolenKeySoThatNoneIsLeftToRemove() {
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        does(OWNER, OLD, grantOfRent(OLD));
        does(OWNER, OLD, new Operation.RotateKey(NewKey.forRotation(OTHER, OWNER)));
        does(OWNER, OTHER, vote(new Motion.Revoke(OTHER.publicKey())));
        assertThat(collect()).contains(Verdict.MANDATE_HELD);

        does(OWNER, NEW, grantOfRent(NEW));

        assertThat(collect()).contains(Verdict.DONE);
    }

    @Test
    void orLetsTheDelayRemoveIt() {
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        does(OWNER, OLD, grantOfRent(OLD));
        does(OWNER, OLD, vote(Motion.HALT));
        does(OWNER, OLD, vote(new Motion.Revoke(OLD.publicKey())));
        town.run(ledger, DELAY.toMillis());

        assertThat(collect()).contains(Verdict.MANDATE_HELD);
    }

    @Test
    void orTheGuardiansRemoveItWithoutTheOwner() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        does(OWNER, OLD, grantOfRent(OLD));
        does(5, vote(new Motion.Revoke(OLD.publicKey())));
        does(6, vote(new Motion.Revoke(OLD.publicKey())));
        town.run(ledger, DELAY.toMillis());

        assertThat(collect()).contains(Verdict.MANDATE_HELD);
    }

    @Test
    void aKeyThatIsGivenUpHoldsNoRentOfOneThatStays() {
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        does(OWNER, NEW, grantOfRent(NEW));
        does(OWNER, OLD, vote(new Motion.Revoke(OLD.publicKey())));

        assertThat(collect()).contains(Verdict.DONE);
    }

    /** Version 1 ended the rent by the clock, and left the record as it was until the account acted. */
    @Test
    void aRentThatEndedWithItsKeyUnderVersion1PaysNoMore() {
        var stored = new Access(
                List.of(OLD.publicKey(), NEW.publicKey()),
                Board.NONE,
                List.of(new Access.Vote(1, new Motion.Revoke(OLD.publicKey()), Optional.empty())),
                Optional.of(new Access.Pending(0, DELAY.toMillis())),
                Optional.empty(),
                List.of(new Mandate.Monthly(OLD.publicKey(), "Rent", LANDLORD, 30, 0)));

        assertThat(stored.at(DELAY.toMillis()).mandates()).singleElement().matches(Mandate::held);
    }

    @Test
    void aGuardianWhoHasChangedPhonesStillRecoversTheAccountAfterItsWholeDelay() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        does(5, new Operation.RotateKey(NewKey.forRotation(OTHER, 5)));

        does(6, RECOVERY);
        does(5, OTHER, RECOVERY);

        town.run(ledger, DELAY.toMillis() - 1);
        assertThat(town.attempt(ledger, OWNER, NEW, PAYMENT)).isEmpty();
        town.run(ledger, 1);
        does(OWNER, NEW, PAYMENT);
    }

    @Test
    void aGuardiansKeysHaveOneVoteAndAHaltKeepsAStolenOneFromUndoingIt() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        does(5, new Operation.AddKey(NewKey.forRotation(OTHER, 5)));
        assertThat(town.attempt(ledger, 5, OTHER, RECOVERY)).contains(Verdict.NO_VOTE);
        does(5, RECOVERY);
        town.run(ledger, 2 * DELAY.toMillis());
        assertThat(town.attempt(ledger, OWNER, NEW, PAYMENT)).isEmpty();

        does(5, new Operation.Vote(5, Motion.HALT));
        does(6, RECOVERY);
        assertThat(town.attempt(ledger, 5, OTHER, vote(Motion.WITHDRAW))).contains(Verdict.NO_VOTE);

        town.run(ledger, DELAY.toMillis());
        does(OWNER, NEW, PAYMENT);
    }

    @Test
    void anyOfATreasurysDevicesSendsWhatItsOfficersApprovedHoweverEachSpeltIt() {
        does(OWNER, OLD, new Operation.AddKey(NewKey.forRotation(NEW, OWNER)));
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        town.run(ledger, DELAY.toMillis());
        does(5, new Operation.RotateKey(NewKey.forRotation(OTHER, 5)));
        does(5, OTHER, approvalOf(new PaymentRun("WAGES", WAGES.rows())));
        does(6, approvalOf(WAGES));

        does(OWNER, NEW, WAGES.batch(0));
    }

    @Test
    void aTreasuryIsLockedWhileItGetsANewPhoneAndKeepsItsApprovals() {
        var bonus = new PaymentRun("Bonus", WAGES.rows());
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        does(5, approvalOf(WAGES));
        does(6, approvalOf(WAGES));
        does(7, approvalOf(bonus));

        does(5, RECOVERY);
        assertThat(town.attempt(ledger, OWNER, OLD, WAGES.batch(0))).isEmpty();
        does(6, RECOVERY);
        assertThat(town.attempt(ledger, 7, Town.keyOf(7), RECOVERY))
                .as("a late vote")
                .contains(Verdict.UNFIT_CHANGE);

        does(OWNER, NEW, WAGES.batch(0));
        does(5, approvalOf(bonus));
        does(OWNER, NEW, bonus.batch(0));
    }

    private static Operation approvalOf(PaymentRun run) {
        return vote(new Motion.Grant(new Mandate.ForRun(OLD.publicKey(), run.id(), PAYMENT.amount())));
    }

    private static Operation grantOfRent(SigningKey key) {
        return vote(new Motion.Grant(new Mandate.Monthly(key.publicKey(), "Rent", LANDLORD, 30, 0)));
    }

    private static Operation vote(Motion motion) {
        return new Operation.Vote(OWNER, motion);
    }

    private void appoint(Board board) {
        does(OWNER, OLD, vote(new Motion.Appoint(board)));
    }

    private Optional<Verdict> collect() {
        return town.attempt(ledger, LANDLORD, Town.keyOf(LANDLORD), RENT);
    }

    private void does(long signer, Operation operation) {
        does(signer, Town.keyOf(signer), operation);
    }

    private void does(long signer, SigningKey key, Operation operation) {
        assertThat(town.attempt(ledger, signer, key, operation)).contains(Verdict.DONE);
    }
}
