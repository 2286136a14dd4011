package coop.tidewater.node.api.submit;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DebtsTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final Action LONG = post(KEY, 16_000);
    private static final Action SHORT = post(KEY, 850);

    private final Debts debts = new Debts();
    private long nowNanos;

    @Test
    void afterItsFirstBurstAnAccountHasLittleCarriedForNothing() {
        wasteFor(1);

        assertThat(wasteFor(3_600)).isLessThan(256 << 10);
    }

    @Test
    void oneWhoseActionsExpiredInAnOutageIsOutOfDebtOnceItHasSentThemAgain() {
        wasteFor(1);
        pass(600);

        int atOnce = 0;
        for (int roundTrip = 0; roundTrip < 10; roundTrip++) {
            atOnce = 0;
            while (debts.admits(LONG, nowNanos)) {
                atOnce++;
            }
            for (int each = 0; each < atOnce; each++) {
                debts.placed(LONG);
                debts.ended(LONG);
            }
        }

        assertThat((long) atOnce * LONG.bytes().length).isGreaterThanOrEqualTo(Debts.MAX_BYTES);
    }

    @Test
    void aThiefsWasteLeavesTheOwnersKeyAnActionInFiveSeconds() {
        Action owners = post(SigningKey.generate(), 100);
        for (int turn = 0; turn < 3; turn++) {
            wasteFor(5);

            assertThat(debts.admits(owners, nowNanos)).isTrue();
        }
    }

    private long wasteFor(int seconds) {
        long bytes = 0;
        for (int second = 0; second < seconds; second++) {
            pass(1);
            for (Action action : List.of(LONG, SHORT)) {
                while (debts.admits(action, nowNanos)) {
                    debts.wasted(action, nowNanos);
                    debts.ended(action);
                    bytes += action.bytes().length;
                }
            }
        }
        return bytes;
    }

    private void pass(int seconds) {
        nowNanos += TimeUnit.SECONDS.toNanos(seconds);
        debts.fade(nowNanos);
    }

    private static Action post(SigningKey key, int bytes) {
        return Action.sign(Hash.ZERO, 0, key, 0, Operation.Publish.unsalted(0, new byte[bytes]));
    }
}
