package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.Genesis;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The workload {@code crashes} in miniature, with ledgers that apply twice the peak, as those of 300 real nodes did when they returned. */
@Tag("long")
class SlowReturnTest {
    private static final Scaling A_PEAK_OF_100 = new Scaling(0.0025, 0.002, 1, OptionalDouble.empty());

    @Test
    void receiptsComeWithinFiveSecondsThroughOneFaultAfterAnother() {
        Scenario crashes = Scenario.of(Workload.read(Path.of("../workloads/crashes.json")));
        var population = new Population(crashes.workload(crashes.peakSeconds(), A_PEAK_OF_100), 10);
        var options = new SimOptions();
        options.applyMicros = 5_000;
        for (long seed = 1; seed <= 12; seed++) {
            Plan plan = crashes.plan(seed, population, options, Genesis.Discipline.STANDARD);
            Result result = Simulation.run(plan.with(ClientKind.LIBRARY), 1);
            if (!result.passed()) {
                throw new IllegalStateException("more is wrong than the wait: " + result.violations());
            }
            assertThat(result.waits().millisAt(99)).as("seed %d", seed).isLessThan(5_000);
        }
    }
}
