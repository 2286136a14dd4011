package coop.tidewater.lab.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class VisitsTest {
    @Test
    void phonesAskFiveTimesAVisitAndTheBusiestNodeGetsANinth() {
        Workload workload = new Scaling(0.01, 0.05, 1, OptionalDouble.empty())
                .apply(Workload.read(Path.of("../workloads/phone-reads.json")));
        var cast = new Cast(new Population(workload, 300));
        var stage = new Stage(
                cast,
                FaultPlan.of(cast.population()),
                Share.WHOLE,
                Hash.ZERO,
                ActionSigner.of(cast, Hash.ZERO),
                Variation.of(ClientKind.FIXED));
        var cues = new ArrayList<Cue>();
        var arrivals = new DueRequests(stage, 0, (cue, _) -> cues.add(cue.get()));
        while (arrivals.drawNext()) {
            // All of them.
        }

        var connections = new KeptConnections(workload.traffic().keptSeconds());
        var nodes = new ArrayList<Integer>();
        int payments = 0;
        int opened = 0;
        for (Cue cue : cues.stream().filter(cue -> cue.due().phase() == 1).toList()) {
            if (cue instanceof Cue.Submit(Cue.Due due, Action action, int node)) {
                payments++;
                nodes.add(node);
                opened += connections.opens(action.signer(), node, due.seconds()) ? 1 : 0;
            } else if (cue instanceof Cue.Read(Cue.Due due, int reader, Query<?> _, int node)) {
                nodes.add(node);
                opened += connections.opens(reader, node, due.seconds()) ? 1 : 0;
            }
        }
        assertThat(cues)
                .isSortedAccordingTo(Comparator.comparingDouble(cue -> cue.due().seconds()));
        assertThat(payments).isCloseTo(20 * 60, withinPercentage(10));
        assertThat(nodes.size()).isCloseTo(1_160 * 60, withinPercentage(4));
        assertThat(opened).isCloseTo(nodes.size() / 5, withinPercentage(2));
        assertThat(Collections.frequency(nodes, 0)).isCloseTo(nodes.size() / 9, withinPercentage(10));
    }
}
