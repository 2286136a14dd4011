package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rescue gives up a newcomer's enrolment and a payment to her, and the next newcomer gets her number. */
class RenumberedTest {
    @Test
    @ExpectedToFail(
            value = "operate2-1: an action is not bound to the history that it was signed in",
            withExceptions = AssertionError.class)
    void theLostPaymentDoesNotPayHim() {
        var town = new Town();
        long hers = town.perform(town.open(), Town.STEWARD, enrolmentOf("dana"))
                .created()
                .orElseThrow();
        Action lost = town.action(1, new Operation.Transfer(hers, 20));

        Ledger rescued = town.open();
        rescued.certify(Town.certified(rescued.restart(Hash.ZERO)));
        long his = town.perform(rescued, Town.STEWARD, enrolmentOf("erin"))
                .created()
                .orElseThrow();
        town.order(rescued, lost);

        assertThat(rescued.account(his).orElseThrow().balance()).isZero();
    }

    private static Operation enrolmentOf(String name) {
        return new Operation.Enrol(NewKey.forEnrolment(Town.key(name)));
    }
}
