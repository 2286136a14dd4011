package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.Throttle;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Mode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One node of thirteen is held to a quota, of which its host keeps a third and all its threads share the rest. It only votes. Then four
 * others die, and every round needs it.
 */
class StarvedThreadTest {
    private static final int NODES = 13;
    private static final int STARVED = NODES - 1;
    private static final int KILL_SECOND = 10;
    private static final int SECONDS = KILL_SECOND + 4;

    private static final Run WHOLE_CORE = new Run(1);
    private static final Run HALF_A_CORE = new Run(0.5);

    @BeforeAll
    static void play() {
        WHOLE_CORE.play();
        HALF_A_CORE.play();
    }

    @Test
    void withAWholeCoreItStaysInTheGraph() {
        WHOLE_CORE.assertInTheGraph();
    }

    @Test
    @ExpectedToFail(
            value = "v5-voting-only: admitting events alone takes more than its thread gets",
            withExceptions = AssertionError.class)
    void andWithHalfOfOne() {
        HALF_A_CORE.assertInTheGraph();
    }

    @Test
    void withAWholeCoreReceiptsFlowTwoSecondsAfterTheKill() {
        WHOLE_CORE.assertReceiptsFlow();
    }

    @Test
    @ExpectedToFail(
            value = "v5-voting-only: no round ends until it has pulled its way back into the graph",
            withExceptions = AssertionError.class)
    void andSoTheyDoWithHalfOfOne() {
        HALF_A_CORE.assertReceiptsFlow();
    }

    private static final class Run {
        private final double cores;
        private final List<RunRecorder.Second> seconds = new ArrayList<>();
        private Mode modeBeforeTheKill = Mode.FULL;
        private long roundsBehindBeforeTheKill;

        Run(double cores) {
            this.cores = cores;
        }

        void play() {
            Result result = new Script(NODES)
                    .foundedIn(Version.newest())
                    .asAmong300()
                    .withStandIns()
                    .onSharedHosts()
                    .during(2, SECONDS, new Throttle(List.of(STARVED), cores))
                    .during(KILL_SECOND - 1, KILL_SECOND, new Moment(this::look))
                    .during(KILL_SECOND, SECONDS, new Crash(List.of(0, 1, 2, 3), false))
                    .run(SECONDS, seconds::add);
            assertThat(result.violations()).isEmpty();
            assertThat(modeBeforeTheKill).isNotEqualTo(Mode.FULL);
        }

        private void look(World world) {
            Machine starved = world.machines().get(STARVED);
            modeBeforeTheKill = starved.progress().orElseThrow().mode();
            roundsBehindBeforeTheKill =
                    world.highestRound() - starved.sendMonitor().highestRound();
        }

        void assertInTheGraph() {
            assertThat(roundsBehindBeforeTheKill).isLessThanOrEqualTo(Tuning.FRESH_ROUNDS);
        }

        void assertReceiptsFlow() {
            assertThat(receiptsInTheSecondFrom(KILL_SECOND + 2))
                    .isGreaterThan(receiptsInTheSecondFrom(KILL_SECOND - 1) / 2);
        }

        private long receiptsInTheSecondFrom(int second) {
            return seconds.get(second).receipts() - seconds.get(second - 1).receipts();
        }
    }
}
