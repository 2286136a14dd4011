package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a network that orders an action in four rounds, and applies ten in a millisecond. */
class ReleaseRateTest {
    private static final int APPLIED_PER_MILLI = 10;
    private static final int CARRIED_PER_MILLI = 40;
    private static final int COST = 650;

    private final ReleaseRate release = new ReleaseRate();
    private final UncertifiedWork work = new UncertifiedWork();
    private final ArrayDeque<Long> queuedMillis = new ArrayDeque<>();
    private final ArrayDeque<Long> releasedMillis = new ArrayDeque<>();
    private int roundMillis = 125;
    private long nowMillis;
    private long applied;

    @Test
    void nothingWaitsWhileTheLedgerKeepsUp() {
        run(5_000, 1, APPLIED_PER_MILLI);
        run(5_000, 9, APPLIED_PER_MILLI);

        assertThat(queuedMillis).isEmpty();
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
    void aStallIsForgottenAsSoonAsItEnds() {
        run(5_000, 5, APPLIED_PER_MILLI);
        run(20_000, 5, 0);
        run(3_000, 5, APPLIED_PER_MILLI);
        applied = 0;

        run(5_000, 5, APPLIED_PER_MILLI);

        assertThat(applied).isGreaterThan(45_000);
    }

    @Test
    void itFollowsALedgerThatWarmsUp() {
        run(10_000, 8, 1);
        run(3_000, 8, APPLIED_PER_MILLI);
        applied = 0;

        run(2_000, 8, APPLIED_PER_MILLI);

        assertThat(applied).isGreaterThan(19_000);
    }

    /** With no seat to spare, every node's hiccup is the network's. */
    @ParameterizedTest
    @ValueSource(ints = {30, 125, 400})
    void aLedgerThatOftenStopsNeverRunsOutOfWorkHoweverLongTheRoundsAre(int millis) {
        roundMillis = millis;
        run(20_000, 20, APPLIED_PER_MILLI);
        applied = 0;

        for (int stopMillis = 500; stopMillis <= 5_000; stopMillis += 500) {
            run(stopMillis, 10, 0);
            run(4_000, 10, APPLIED_PER_MILLI);
        }

        assertThat(applied).isGreaterThan(380_000);
    }

    private LongSummaryStatistics run(int millis, int offeredPerMilli, int appliedPerMilli) {
        var lags = new LongSummaryStatistics();
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            queuedMillis.addAll(Collections.nCopies(offeredPerMilli, nowMillis));
            for (int count = 0;
                    count < CARRIED_PER_MILLI && !queuedMillis.isEmpty() && release.isOpen(nowMillis);
                    count++) {
                queuedMillis.remove();
                release.released(COST);
                work.admitted(nowMillis / roundMillis, COST);
                releasedMillis.add(nowMillis);
            }
            for (int count = 0; count < appliedPerMilli && lagMillis() > 0; count++, applied++) {
                releasedMillis.remove();
            }
            lags.accept(lagMillis());
            steer();
        }
        return lags;
    }

    private void steer() {
        long doneMillis = nowMillis - 4L * roundMillis - lagMillis();
        work.review(nowMillis, doneMillis / roundMillis, lagMillis() > 0);
        long oldestMillis = queuedMillis.isEmpty() ? 0 : nowMillis - queuedMillis.element();
        double demand = 1000.0 * COST * (queuedMillis.size() + releasedMillis.size()) / (double) (1_000 + oldestMillis);
        release.steer(
                nowMillis,
                new ReleaseRate.Load(lagMillis(), work.queueMillis(roundMillis), 0, 0, roundMillis),
                new ReleaseRate.Demand(demand, oldestMillis, 0));
    }

    private long lagMillis() {
        return releasedMillis.isEmpty() ? 0 : Math.max(0, nowMillis - releasedMillis.element() - 4L * roundMillis);
    }
}
