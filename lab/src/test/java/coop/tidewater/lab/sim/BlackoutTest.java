package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Half of thirteen nodes lose power in two waves, and the first wave has it back first. */
class BlackoutTest {
    private static final int POWER_SECOND = 16;
    private static final List<RunRecorder.Second> SECONDS = new ArrayList<>();

    @BeforeAll
    static void play() {
        Result result = new Script(13)
                .foundedIn(Version.FOURTH)
                .asAmong300()
                .withStandIns()
                .onSharedHosts()
                .during(3, POWER_SECOND, new Crash(List.of(0, 1, 2), true))
                .during(11, 36, new Crash(List.of(3, 4, 5), true))
                .run(36, SECONDS::add);
        assertThat(result.violations()).isEmpty();
    }

    @Test
    void receiptsFlowAgainWithoutTheSecondWave() {
        assertThat(openAfter(19)).isLessThan(openAfter(0) / 2);
    }

    @Test
    @ExpectedToFail(
            value = "v5-blackout-1: the start, the graph's depth, the guard's wait and the empty rounds add up",
            withExceptions = AssertionError.class)
    void andWithinTenSecondsOfThePower() {
        assertThat(openAfter(10)).isLessThan(openAfter(0) / 2);
    }

    private static long openAfter(int seconds) {
        return SECONDS.get(POWER_SECOND + seconds - 1).open();
    }
}
