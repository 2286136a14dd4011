package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.LostNumbers;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rescue gives up a newcomer's enrolment and a payment to her, and another newcomer is enrolled. */
class RenumberedTest {
    private final Town town = new Town();

    @Test
    void theLostPaymentDoesNotPayHim() {
        assertThat(hisBalanceAfterLosing(1)).isZero();
    }

    @Test
    void norIfHundredsWereLost() {
        assertThat(hisBalanceAfterLosing(LostNumbers.ACCOUNTS)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "bug-operate2-1: a restart retires only so many numbers",
            withExceptions = AssertionError.class)
    void norIfMoreWere() {
        assertThat(hisBalanceAfterLosing(LostNumbers.ACCOUNTS + 1)).isZero();
    }

    @Test
    void itsPayerKeepsTheMoney() {
        long hers = enrol("dana", town.open());

        assertThat(town.perform(rescued(), 1, new Operation.Transfer(hers, 20)).verdict())
                .isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    @Test
    void noStewardInvitesAnybodyIntoARetiredNumber() {
        long hers = enrol("dana", town.open());
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 600, OptionalLong.of(hers));

        assertThat(town.perform(rescued(), Town.STEWARD, offer).verdict()).isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    private long hisBalanceAfterLosing(int enrolments) {
        Ledger abandoned = town.open();
        for (int other = 1; other < enrolments; other++) {
            enrol("other " + other, abandoned);
        }
        Action lost = town.action(1, new Operation.Transfer(enrol("dana", abandoned), 20));
        Ledger rescued = rescued();
        long his = enrol("erin", rescued);

        town.order(rescued, lost);

        return rescued.account(his).orElseThrow().balance();
    }

    private Ledger rescued() {
        Ledger ledger = town.open();
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        return ledger;
    }

    private long enrol(String name, Ledger ledger) {
        return town.perform(ledger, Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key(name))))
                .created()
                .orElseThrow();
    }
}
