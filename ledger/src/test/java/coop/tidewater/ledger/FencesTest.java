package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.FENCED;
import static coop.tidewater.protocol.action.Verdict.FENCE_TOO_LOW;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import org.junit.jupiter.api.Test;

class FencesTest {
    private static final long SHOP = 4;
    private static final SigningKey TILL = Town.keyOf(SHOP);
    private static final SigningKey PHONE = Town.key("phone");
    private static final Operation PAYMENT = new Operation.Transfer(5, 1);
    private static final long FIRST = Fence.numberAbove(0);
    private static final long SECOND = Fence.numberAbove(FIRST);

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void aFenceStopsItsKeysLowerPaymentsAndNoHigherOnes() {
        long before = shop().balance();
        assertThat(attempt(TILL, FIRST, new Fence())).isEqualTo(DONE);
        assertThat(attempt(TILL, FIRST + 2, PAYMENT)).isEqualTo(DONE);
        long heldBytes = shop().usage().of(Quota.MEMORY);
        assertThat(attempt(TILL, SECOND, new Fence())).isEqualTo(DONE);

        assertThat(attempt(TILL, FIRST + 1, PAYMENT)).isEqualTo(FENCED);
        assertThat(attempt(TILL, FIRST + 3, new Operation.Transfer(5, 1, "Tea")))
                .isEqualTo(FENCED);
        assertThat(attempt(TILL, SECOND + 1, PAYMENT)).isEqualTo(DONE);
        assertThat(shop().balance()).isEqualTo(before - 2);
        assertThat(shop().usage().of(Quota.MEMORY)).isEqualTo(heldBytes);
    }

    @Test
    void aFenceThatPaymentsMayHavePassedIsRefusedAndLowersNone() {
        assertThat(attempt(TILL, 1L << 40, new Fence())).isEqualTo(FENCE_TOO_LOW);
        assertThat(attempt(TILL, SECOND, new Fence())).isEqualTo(DONE);

        assertThat(attempt(TILL, FIRST, new Fence())).isEqualTo(FENCE_TOO_LOW);
        assertThat(attempt(TILL, SECOND + 1_000, new Fence())).isEqualTo(FENCE_TOO_LOW);
        assertThat(attempt(TILL, FIRST + 1, PAYMENT)).isEqualTo(FENCED);
        assertThat(attempt(TILL, SECOND + 1, PAYMENT)).isEqualTo(DONE);
    }

    @Test
    void noFenceStopsAnotherKeyOrAHalt() {
        assertThat(attempt(TILL, 0, new Operation.AddKey(NewKey.forRotation(PHONE, SHOP))))
                .isEqualTo(DONE);
        assertThat(attempt(TILL, SECOND, new Fence())).isEqualTo(DONE);

        assertThat(attempt(PHONE, FIRST, PAYMENT)).isEqualTo(DONE);
        assertThat(attempt(TILL, FIRST + 1, new Operation.Vote(SHOP, Motion.HALT)))
                .isEqualTo(DONE);
    }

    private Verdict attempt(SigningKey key, long number, Operation operation) {
        return town.outcomeOf(Action.sign(ledger.genesis().hash(), SHOP, key, number, operation), ledger)
                .orElseThrow()
                .verdict();
    }

    private Account shop() {
        return Town.read(ledger, new Query.OfAccount(SHOP)).orElseThrow();
    }
}
