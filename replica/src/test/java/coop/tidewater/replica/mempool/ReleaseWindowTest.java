package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Against a network that orders an action in 500 ms, and applies ten in a millisecond. */
class ReleaseWindowTest {
    private static final int ORDERING_MILLIS = 500;
    private static final int APPLIED_PER_MILLI = 10;
    private static final int COST = 650;

    private final ReleaseWindow window = new ReleaseWindow();
    private final ArrayDeque<Long> orderedMillis = new ArrayDeque<>();
    private long nowMillis;
    private long waiting;
    private long applied;

    @Test
    void nothingWaitsWhileTheLedgerKeepsUp() {
        run(5_000, 1, APPLIED_PER_MILLI);
        run(5_000, 9, APPLIED_PER_MILLI);

        assertThat(waiting).isZero();
    }

    @Test
    void underOverloadTheLedgerStaysBusyAndItsLagShort() {
        run(8_000, 30, APPLIED_PER_MILLI);
        applied = 0;

        LongSummaryStatistics lagMillis = run(10_000, 30, APPLIED_PER_MILLI);

        assertThat(applied).isGreaterThan(95_000);
        assertThat(lagMillis.getMax()).isLessThan(LATE_MILLIS);
    }

    @Test
    void aStallDoesNotLeaveTheWindowShut() {
        run(5_000, 5, APPLIED_PER_MILLI);
        run(20_000, 5, 0);
        run(3_000, 5, APPLIED_PER_MILLI);
        applied = 0;

        run(5_000, 5, APPLIED_PER_MILLI);

        assertThat(applied).isGreaterThan(40_000);
    }

    @Test
    void theWindowFollowsALedgerThatWarmsUp() {
        run(10_000, 8, 1);
        run(4_000, 8, APPLIED_PER_MILLI);
        applied = 0;

        run(2_000, 8, APPLIED_PER_MILLI);

        assertThat(applied).isGreaterThan(19_000);
    }

    private LongSummaryStatistics run(int millis, int offeredPerMilli, int appliedPerMilli) {
        var lags = new LongSummaryStatistics();
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            for (waiting += offeredPerMilli; waiting > 0 && window.isOpen(nowMillis); waiting--) {
                window.released(COST);
                orderedMillis.add(nowMillis + ORDERING_MILLIS);
            }
            for (int count = 0; count < appliedPerMilli && lagMillis() > 0; count++, applied++) {
                orderedMillis.remove();
                window.released(-COST);
            }
            lags.accept(lagMillis());
            window.steer(
                    nowMillis,
                    new ReleaseWindow.Load(lagMillis(), 0, 0, ORDERING_MILLIS / 7),
                    0,
                    COST * (waiting + orderedMillis.size()),
                    1_000 + waiting / offeredPerMilli);
        }
        return lags;
    }

    private long lagMillis() {
        return orderedMillis.isEmpty() ? 0 : Math.max(0, nowMillis - orderedMillis.element());
    }
}
