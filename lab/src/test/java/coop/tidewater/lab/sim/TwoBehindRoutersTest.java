package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of four honest nodes, 1 and 2 take no calls. When a third is down, each of them has one link left. */
class TwoBehindRoutersTest {
    @Test
    void blocksGoOnWhicheverOfTheOthersGoesDown() {
        for (int down : List.of(0, 3)) {
            assertThat(blocksTowardsTheEnd(withOneDown(down))).isPositive();
        }
    }

    @Test
    @ExpectedToFail(
            value = "rescue-19: a node that starts needs two answers, and has one link",
            withExceptions = AssertionError.class)
    void andAfterOneOfTheTwoIsRestarted() {
        Script script = withOneDown(0).during(5, 6, new SimFault.Crash(List.of(1), false));

        assertThat(blocksTowardsTheEnd(script)).isPositive();
    }

    private static Script withOneDown(int down) {
        return new Script(4)
                .during(0.001, 16, new SimFault.DialOutOnly(List.of(1, 2)))
                .during(3, 16, new SimFault.Crash(List.of(down), false));
    }

    private static long blocksTowardsTheEnd(Script script) {
        var seconds = new ArrayList<RunRecorder.Second>();
        script.run(16, seconds::add);
        return seconds.get(14).highestHeight() - seconds.get(11).highestHeight();
    }
}
