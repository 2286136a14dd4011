package coop.tidewater.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.crowd.ActionSigner;
import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.crowd.Variation;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.crypto.Hash;
import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneLayoutTest {
    private static final Workload OVERLOAD = new Scaling(1, 0.001, 1, OptionalDouble.empty())
            .apply(Workload.read(Path.of("../workloads/overload.json")));

    @ParameterizedTest
    @CsvSource({"peak, 1, 1", "crashes, 2, 3"})
    void oneOfEightMachinesHasLanesForAStormOnlyIfThereAreFaults(String workload, int homes, int slices) {
        var share = new Share(0, 8);

        assertThat(LaneLayout.of(Workload.read(Path.of("../workloads", workload + ".json")), 300, share, 8))
                .isEqualTo(new LaneLayout(share, homes, slices, 1));
    }

    @ParameterizedTest
    @CsvSource({"4, 0, 1, 12", "7, 0, 1, 12", "7, 1, 2, 6", "1, 0, 1, 3"})
    void eachAccountIsPlayedInTheOneLaneThatGetsItsCues(int nodes, int share, int shares, int count) {
        var cast = new Cast(new Population(OVERLOAD, nodes));
        var whole = new Stage(
                cast,
                FaultPlan.of(cast.population()),
                new Share(share, shares),
                Hash.ZERO,
                ActionSigner.of(cast, Hash.ZERO),
                Variation.of(ClientKind.FIXED));
        LaneLayout lanes = LaneLayout.of(OVERLOAD, nodes, whole.share(), 16);

        assertThat(lanes.count()).isEqualTo(count);
        IntStream.range(0, cast.accounts())
                .filter(whole::plays)
                .forEach(account -> assertThat(IntStream.range(0, count)
                                .filter(lane -> lanes.stageOf(lane, whole).plays(account)))
                        .containsExactly(lanes.laneOf(account, cast.homeOf(account))));
    }
}
