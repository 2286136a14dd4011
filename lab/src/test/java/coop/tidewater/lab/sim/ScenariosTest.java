package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.node.core.edge.Tally.Mark;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

/** The scenarios in miniature. Their figures belong to benchmarks; here only promises and repeatability count. */
class ScenariosTest {
    private static final int NODES = 10;
    private static final Scaling MINIATURE = new Scaling(0.02, 0.001, 1, OptionalDouble.empty());

    private static Result run(Scenario scenario, int threads) {
        Workload workload = MINIATURE.apply(scenario.workload(Path.of("../workloads"), 1));
        return Simulation.run(scenario.plan(1, new Population(workload, NODES), new Tuning()), threads);
    }

    @Test
    void everyScenarioKeepsEveryPromise() {
        for (Scenario scenario : Scenario.values()) {
            Result result = run(scenario, 1);
            assertThat(result.violations()).as("%s", scenario).isEmpty();
            assertThat(result.waits().receipted())
                    .isPositive()
                    .isEqualTo(result.waits().offered());
        }
    }

    @Test
    void anActionWhoseHomeIsDownIsCarriedOnceHoweverManyNodesItsClientAsks() {
        Result result = run(Scenario.THIRD_DOWN, 1);

        assertThat(result.counts().of(Mark.ITEMS_MERGED)).isPositive();
        assertThat(result.counts().of(Mark.ITEMS_CARRIED))
                .isLessThan(result.waits().offered() * 11 / 10);
    }

    @Test
    void theNumberOfThreadsChangesNothing() {
        Result alone = run(Scenario.THIRD_DOWN, 1);
        Result shared = run(Scenario.THIRD_DOWN, 3);

        assertThat(shared.lastBlock()).isEqualTo(alone.lastBlock());
        assertThat(shared.details()).isEqualTo(alone.details());
    }
}
