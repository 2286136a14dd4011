package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.bench.Timeline.Moment;
import coop.tidewater.lab.bench.Timeline.Step;
import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan.Strike;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of ten nodes, three lie. Then they and one more are cut off: the other six may order only if the liars have lost their seats. */
class TimelineTest {
    @Test
    void liarsThatLeaveProofMayHaveBeenSuspended() {
        assertThat(outagesAfter(new Fault.Forge())).isEmpty();
    }

    @Test
    void withholdersKeepTheirSeats() {
        assertThat(outagesAfter(new Fault.Withhold())).containsExactly(new Outage(20, 30));
    }

    private static List<Outage> outagesAfter(Fault.Lie lie) {
        Strike lying = strike(0, lie, List.of(0, 1, 2));
        Strike partition = strike(20, new Fault.Partition(), List.of(0, 1, 2, 3));
        List<Step> steps = List.of(
                new Step(0, lying, Moment.BEGIN, List.of(lying)),
                new Step(10, lying, Moment.END, List.of()),
                new Step(20, partition, Moment.BEGIN, List.of(partition)),
                new Step(30, partition, Moment.END, List.of()));
        return new Timeline(10, steps).outages(0, 0);
    }

    private static Strike strike(double atSeconds, Fault.Effect effect, List<Integer> nodes) {
        return new Strike(new Fault(atSeconds, 10, effect, BigDecimal.ONE, Fault.Pick.RANDOM), nodes, nodes.size());
    }
}
