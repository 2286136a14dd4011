package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.replica.host.Counters.Mark;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The scenarios in miniature. Their figures belong to benchmarks; here only promises and repeatability count. */
class ScenariosTest {
    private static final int NODES = 10;
    private static final Scaling MINIATURE = new Scaling(0.02, 0.001, 1, OptionalDouble.empty());

    private static final Path ROOT = Path.of("..");

    private static Result run(String name, int threads) {
        return run(name, 1, threads);
    }

    /** @param seconds stand for 30 of the scenario's */
    private static Result run(String name, int seconds, int threads) {
        Scenario scenario = ScenarioReader.read(ROOT, name);
        return run(scenario, scenario.workload(scenario.peakSeconds() * seconds / 30, MINIATURE), threads);
    }

    private static Result run(Scenario scenario, Workload workload, int threads) {
        var population = new Population(workload, NODES);
        return Simulation.run(scenario.plan(1, population, new SimOptions(), Genesis.Discipline.STANDARD), threads);
    }

    @Test
    void everyScenarioKeepsEveryPromise() {
        for (String scenario : ScenarioReader.names(ROOT)) {
            Result result = run(scenario, 1);
            assertThat(result.violations()).as("%s", scenario).isEmpty();
            assertThat(result.waits().receipted())
                    .isPositive()
                    .isEqualTo(result.waits().offered());
        }
    }

    @Test
    void neighboursOnSharedHostsDieAndReturnAlikeOnAnyNumberOfThreads() {
        Scenario scenario = ScenarioReader.read(ROOT, "third-back");
        var options = new SimOptions();
        options.hosts = Hosting.SHARED;
        var population = new Population(scenario.workload(1, MINIATURE), NODES);
        Plan plan = scenario.plan(1, population, options, Genesis.Discipline.STANDARD);

        Result alone = Simulation.run(plan, 1);

        assertThat(alone.violations()).isEmpty();
        assertThat(alone.waits().receipted())
                .isPositive()
                .isEqualTo(alone.waits().offered());
        assertThat(Simulation.run(plan, 3).details()).isEqualTo(alone.details());
    }

    @Test
    void everyKindOfFaultInAWorkloadIsPlayed() {
        for (String name : new String[] {"churn", "disks", "split"}) {
            Scenario scenario = Scenario.of(Workload.read(ROOT.resolve("workloads/" + name + ".json")));
            var scaling = new Scaling(0.005, 0.001, 0.2, OptionalDouble.empty());
            Result result = run(scenario, scenario.workload(scenario.peakSeconds(), scaling), 1);

            assertThat(result.violations()).as(name).isEmpty();
            assertThat(result.counts().of(name.equals("churn") ? Mark.EPOCHS_ENTERED : Mark.BLOCKS_FETCHED))
                    .as(name)
                    .isPositive();
        }
    }

    @Test
    void anActionWhoseHomeIsDownIsCarriedOnceHoweverManyNodesItsClientAsks() {
        Result result = run("third-down", 1);

        assertThat(result.counts().of(Mark.ITEMS_MERGED)).isPositive();
        assertThat(result.counts().of(Mark.ITEMS_CARRIED))
                .isLessThan(result.waits().offered() * 11 / 10);
    }

    @Test
    void theStagesAddUpToTheWaitButForTheClientsTrips() {
        var details = run("peak", 30, 1).details();
        long stagesMillis = details.at("/stages_ms/mean")
                .valueStream()
                .mapToLong(JsonNode::asLong)
                .sum();

        assertThat(details.at("/phases/1/wait_ms/p50").asLong() - stagesMillis).isBetween(0L, 80L);
    }

    @Test
    void aDeviceWaitsTwoRoundTripsMoreForANewConnectionAndTheNodeSendsItMore() {
        var shared = run("peak", 10, 1).details();
        Result phones = run("phones", 10, 1);
        var devices = phones.details();

        assertThat(devices.at("/connections_opened").asLong())
                .isBetween(1_000L, phones.waits().offered());
        assertThat(shared.at("/connections_opened").asLong()).isZero();
        assertThat(devices.at("/phases/0/read_ms/p50").asDouble()
                        - shared.at("/phases/0/read_ms/p50").asDouble())
                .isBetween(39.0, 45.0);
        assertThat(devices.at("/node_mbit_out_to_clients/max").asDouble())
                .isGreaterThan(1.3 * shared.at("/node_mbit_out_to_clients/max").asDouble());
    }

    @Test
    void theNumberOfThreadsChangesNothing() {
        Result alone = run("third-down", 1);
        Result shared = run("third-down", 3);

        assertThat(shared.lastBlock()).isEqualTo(alone.lastBlock());
        assertThat(shared.details()).isEqualTo(alone.details());
    }
}
