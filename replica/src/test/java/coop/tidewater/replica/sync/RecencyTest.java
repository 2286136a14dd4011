package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.RECENT_LAG_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecencyTest {
    private final Recency recency = new Recency();
    private long nowMillis;

    @ParameterizedTest
    @ValueSource(ints = {10, 85, 400})
    void aNodeAtTheLimitKeepsItsRoleWhateverTheBeat(int blockMillis) {
        assertThat(DoubleStream.of(0, 0.9, 1.1, 0.9, 1.1, 0.6, 0.4, 0.9)
                        .mapToObj(share -> isRecentWhenBehindBy(share, blockMillis)))
                .containsExactly(true, true, false, false, false, false, true, true);
    }

    @Test
    void aPauseCountsOnlyIfTheNetworkHasMoved() {
        recency.sweep(0, 0, 5, 5);
        recency.sweep(60_000, 60_000, 5, 5);
        assertThat(recency.isRecent()).isTrue();

        recency.sweep(120_000, 120_000, 60, 5);
        assertThat(recency.isRecent()).isFalse();

        recency.sweep(120_100, 120_100, 5, 5);
        assertThat(recency.isRecent())
                .as("once the peers have lost those blocks")
                .isTrue();
    }

    private boolean isRecentWhenBehindBy(double shareOfLimit, int blockMillis) {
        for (long end = nowMillis + 3 * RECENT_LAG_MILLIS; nowMillis < end; nowMillis += SWEEP_MILLIS) {
            long ledgerMillis = nowMillis - (long) (shareOfLimit * RECENT_LAG_MILLIS);
            recency.sweep(nowMillis, nowMillis, nowMillis / blockMillis, ledgerMillis / blockMillis);
        }
        return recency.isRecent();
    }
}
