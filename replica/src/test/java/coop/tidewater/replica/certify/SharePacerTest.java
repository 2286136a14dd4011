package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.MAX_SHARE_DELAY_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.TestNode;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A block is ordered in every sweep, and one peer claims what it likes. */
class SharePacerTest {
    private static final LongUnaryOperator REPLAYING_FOR_EVER = height -> height - 100;

    private final TestNode node = new TestNode(4);
    private final SharePacer pacer = new SharePacer();
    private long height = 1000;

    @Test
    void aLedgerWithTwoFifthsToSpareIsNeverHeldUp() {
        assertThat(delayAfter(1000, 60, REPLAYING_FOR_EVER)).isZero();
    }

    @Test
    void aBusyOneIsHeldUpOnlySoFarAndOnlyUntilThePeerIsNear() {
        assertThat(delayAfter(1000, SWEEP_MILLIS, REPLAYING_FOR_EVER))
                .isBetween((long) STUCK_MILLIS, (long) MAX_SHARE_DELAY_MILLIS);
        assertThat(delayAfter(100, SWEEP_MILLIS, height -> height - 20)).isPositive();
        assertThat(delayAfter(30, SWEEP_MILLIS, height -> height - 5)).isZero();
    }

    @Test
    void nobodyWaitsForAPeerThatStandsStillOrWasNeverFarBehind() {
        assertThat(delayAfter(100, SWEEP_MILLIS, height -> height - 20)).isZero();
        assertThat(delayAfter(100, SWEEP_MILLIS, _ -> 500)).isZero();
    }

    @Test
    void aLiarThatReplaysForEverHoldsUpAThirtiethOfTheBlocks() {
        delayAfter(2000, SWEEP_MILLIS, REPLAYING_FOR_EVER);
        int heldBlocks = 0;
        for (int block = 0; block < 36_000; block++) {
            heldBlocks += delayAfter(1, SWEEP_MILLIS, REPLAYING_FOR_EVER) > 0 ? 1 : 0;
        }
        assertThat(heldBlocks).isLessThanOrEqualTo(1200);
    }

    private long delayAfter(int blocks, int applyMillis, LongUnaryOperator claim) {
        long delayMillis = 0;
        for (int block = 0; block < blocks; block++, height++) {
            node.peers.claims(1, claim.applyAsLong(height), height);
            pacer.sweep(node.nowMillis(), node.peers.seated(), height, height);
            long givenMillis = node.nowMillis();
            node.pass(applyMillis);
            delayMillis = pacer.applied(givenMillis, node.nowMillis()) - node.nowMillis();
            node.pass(SWEEP_MILLIS - applyMillis);
        }
        return Math.max(0, delayMillis);
    }
}
