package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.startup.RepairLimit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepairLimitTest {
    private static final long MUCH_LATER = 2 * RepairLimit.RECOVERED_AFTER.toNanos();

    private final RepairLimit limit = new RepairLimit();

    @Test
    void aNodeThatHasRecoveredFromThreeRepairsMendsItselfAgain() {
        assertThat(LongStream.range(0, RepairLimit.MAX_IN_A_ROW)).allMatch(limit::allowsOne);

        assertThat(LongStream.range(MUCH_LATER, MUCH_LATER + RepairLimit.MAX_IN_A_ROW))
                .allMatch(limit::allowsOne);
    }

    @Test
    void oneThatFailsAFourthTimeStaysHalted() {
        assertThat(LongStream.range(0, RepairLimit.MAX_IN_A_ROW)).allMatch(limit::allowsOne);

        assertThat(limit.allowsOne(RepairLimit.MAX_IN_A_ROW)).isFalse();
        assertThat(limit.allowsOne(MUCH_LATER)).isFalse();
    }
}
