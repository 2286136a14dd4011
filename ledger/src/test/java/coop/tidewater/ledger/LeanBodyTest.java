package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LeanBodyTest {
    private final Town town = new Town();
    private final MemoryStore store = town.founded.copy();
    private final Ledger donor = Ledger.open(town.genesis, store, Runnable::run, new Cadence(1, 1, 1, 1));
    private final Ledger away = town.open();

    private byte[] bodyOf(Action... actions) {
        assertThat(town.order(donor, actions).size()).isEqualTo(actions.length);
        return donor.blocks(donor.applied().height(), 1).getFirst().body();
    }

    private Action payment(long signer) {
        return town.action(signer, new Operation.Transfer(9, 1));
    }

    private Action rotation(long signer, SigningKey to) {
        return town.action(signer, new Operation.RotateKey(NewKey.forRotation(to, signer)));
    }

    @Test
    void theKeysThatTheAskerHoldsDoNotTravel() {
        byte[] body =
                bodyOf(payment(1), payment(2), town.action(3, Operation.Publish.unsalted(Town.COMMONS, new byte[40])));
        byte[] lean = donor.leanBody(body, 0);

        assertThat(body.length - lean.length).isGreaterThan(3 * 28);
        assertThat(away.wholeBody(lean, 0)).contains(body);
        assertThat(away.wholeBody(lean, 1)).isEmpty();
    }

    @Test
    void aKeyThatHasChangedSinceDoesEvenAfterARestart() {
        SigningKey second = Town.key("second");
        byte[] before = bodyOf(payment(2), rotation(1, second));
        byte[] after = bodyOf(payment(2), town.action(1, second, new Operation.Transfer(9, 1)));

        assertThat(away.wholeBody(donor.leanBody(before, 0), 0)).contains(before);
        assertThat(away.wholeBody(donor.leanBody(after, 0), 0)).contains(after);
        assertThat(Ledger.open(town.genesis, store).leanBody(after, 0)).isEqualTo(after);
    }

    @Test
    void noAlterationThrowsOrMakesItGrowByMoreThanHalf() {
        byte[] lean = donor.leanBody(bodyOf(payment(1), payment(2), payment(3)), 0);
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] altered = Arrays.copyOf(lean, 1 + random.nextInt(3 * lean.length));
            altered[random.nextInt(altered.length)] = (byte) random.nextInt();

            assertThat(away.wholeBody(altered, 0).orElseThrow().length).isLessThanOrEqualTo(altered.length * 3 / 2);
        }
    }
}
