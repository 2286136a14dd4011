package coop.tidewater.replica.create;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

class TicketTimingTest {
    private static final int USUAL_OPEN_ROUNDS = Rules.QUICKEST_DECISION_ROUNDS + 1;

    @Test
    void aFarNodeSendsALowTicketEarlyAndGivesItUpSoonerThanACentralOne() {
        var far = new TicketTiming(USUAL_OPEN_ROUNDS, true, -5);
        var central = new TicketTiming(USUAL_OPEN_ROUNDS, true, 25);

        assertThat(far.leadMillis()).isGreaterThan(5);
        assertThat(central.leadMillis()).isZero();
        assertThat(List.of(far.isTooLate(0, true), far.isTooLate(20, true))).containsExactly(false, true);
        assertThat(List.of(central.isTooLate(20, true), central.isTooLate(50, true)))
                .containsExactly(false, true);
    }

    @Test
    void inARoundThatIsLateForAllOnlyTheStragglersKeepTheirTicketsBack() {
        var timing = new TicketTiming(USUAL_OPEN_ROUNDS, true, 10);

        assertThat(timing.isTooLate(200, false)).isFalse();
        assertThat(timing.isTooLate(500, true)).isTrue();
    }

    @Test
    void aShortStallIsTakenForThisNodesOwn() {
        assertThat(new TicketTiming(USUAL_OPEN_ROUNDS, true, 10).isTooLate(30, false))
                .isTrue();
    }

    /** The draw of round r reads the tickets of round r + firstDraw - 1, and round r - 1 is then the newest that can be decided. */
    @Test
    void theTicketsThatADrawReadsAreNeitherHurriedNorKeptBack() {
        var timing = new TicketTiming(Rules.standard(300).firstDraw(), true, -5);

        assertThat(timing.leadMillis()).isZero();
        assertThat(timing.isTooLate(50, true)).isFalse();
    }
}
