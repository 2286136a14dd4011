package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.host.ReplayLimit;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The network makes a block of 4,000 actions in each sweep, and a snapshot leaves the node two seconds behind. */
class CatchUpTest {
    private static final int BLOCK_ACTIONS = 4_000;

    private CatchUp catchUp = new CatchUp(ReplayLimit.STANDARD.withAccounts(100_000));
    private long networkHeight = 100;
    private double ownHeight;
    private int snapshots;

    @Test
    void aNodeThatGainsReplays() {
        follow(1.5, 60);

        assertThat(snapshots).isZero();
    }

    @Test
    void oneThatGainsNothingSkips() {
        follow(1, 6);

        assertThat(snapshots).isOne();
    }

    @Test
    void unlessTheStateWouldTakeLongerThanTheBlocks() {
        catchUp = new CatchUp(ReplayLimit.STANDARD.withAccounts(2_000_000));

        follow(1, 60);

        assertThat(snapshots).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2000000, 200, 0", "2000000, 300, 1", "10000000, 1000, 0", "10000000, 2000, 1"})
    void oneThatGainsSkipsTooIfItsStateIsLessWorkThanTheBlocks(int accounts, int missedBlocks, int expected) {
        catchUp = new CatchUp(ReplayLimit.STANDARD.withAccounts(accounts));
        networkHeight = missedBlocks;

        follow(3, 120);

        assertThat(snapshots).isEqualTo(expected);
    }

    @Test
    void orItIsToKeepEveryBlock() {
        catchUp = new CatchUp(ReplayLimit.ARCHIVE.withAccounts(100_000));

        follow(0.5, 600);

        assertThat(snapshots).isZero();
    }

    @Test
    void oneThatCannotKeepUpSkipsOnceAndAgainOnlyWhenItGains() {
        follow(0.5, 3_600);
        assertThat(snapshots).isOne();

        follow(3, 120);
        assertThat(snapshots).isEqualTo(2);
        assertThat((long) ownHeight).isEqualTo(networkHeight);
    }

    @Test
    void oneThatHasKeptUpSinceSkipsAtOnceAfterALongAbsence() {
        follow(1, 6);
        follow(2, 70);
        networkHeight += 10_000;

        follow(1, 1);

        assertThat(snapshots).isEqualTo(2);
    }

    private void follow(double speed, int seconds) {
        for (int millis = 0; millis < 1000 * seconds; millis += SWEEP_MILLIS) {
            ownHeight = Math.min(ownHeight + speed, (double) ++networkHeight);
            catchUp.sweep(networkHeight - (long) ownHeight);
            if (catchUp.prefers(block(networkHeight), block((long) ownHeight))) {
                snapshots++;
                ownHeight = (double) (networkHeight - 20);
                catchUp.restored(20);
            }
        }
    }

    private static BlockHeader block(long height) {
        Hash none = Hash.ZERO;
        return new BlockHeader(
                height, 0, height, height * BLOCK_ACTIONS, 0, 0, none, none, none, none, none, Optional.empty());
    }
}
