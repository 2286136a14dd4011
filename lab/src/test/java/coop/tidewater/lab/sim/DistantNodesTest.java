package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.net.Conditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Their links have room for all events, but no echo is ever prompt. */
class DistantNodesTest {
    private static final List<Integer> DISTANT = List.of(0, 1);
    private static final int NEEDED_SECOND = 24;
    private static final int SECONDS = NEEDED_SECOND + 6;

    @Test
    void afterAGapTheyRegainTheGraphAndSoStepInAtOnce() {
        assertTheyStepInAfter(new SimFault.Pause(DISTANT), 300_000);
    }

    @Test
    @ExpectedToFail(value = "908: they seem congested, and stop the pushes", withExceptions = AssertionError.class)
    void soDoThoseThatAreTwiceAsDistant() {
        assertTheyStepInAfter(new SimFault.Partition(DISTANT, List.of(2, 3, 4, 5, 6), false), 600_000);
    }

    private static void assertTheyStepInAfter(SimFault gap, long delayMicros) {
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(7)
                .asAmong300()
                .withStandIns()
                .during(1, SECONDS, new SimFault.PoorLink(DISTANT, Conditions.TARGET.withDelay(delayMicros)))
                .during(3, 12, gap)
                .during(NEEDED_SECOND, SECONDS, new SimFault.Crash(List.of(5, 6), true))
                .run(SECONDS, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(NEEDED_SECOND + 3).highestHeight())
                .isGreaterThan(seconds.get(NEEDED_SECOND + 1).highestHeight());
    }
}
