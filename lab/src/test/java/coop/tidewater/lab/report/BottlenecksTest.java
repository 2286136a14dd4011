package coop.tidewater.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.Verifier;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.device.DeviceRequest;
import coop.tidewater.lab.device.Devices;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BottlenecksTest {
    private static final Workload PAYROLL = Workload.read(Path.of("../workloads/payroll.json"));

    private final Tally tally = Tally.empty(PAYROLL);

    @Test
    void aRunnerWithoutSocketsSaysSo() {
        try (var devices = new Devices(new Verifier(Hash.ZERO), Optional.empty(), PAYROLL.traffic(), 0)) {
            var neverDialled = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            var request = new DeviceRequest(1, neverDialled, 0, new Request.Status(), Optional.empty());
            devices.send(request);
            assertThatThrownBy(request.response()::join).hasMessageContaining("no socket left");
            tally.counts().putAll(devices.counts());
        }
        assertThat(Bottlenecks.of(tally)).containsExactly("1 " + Tally.NO_SOCKET);
    }

    @Test
    void latenessOfUnderASecondCountsWhereTheWaitsAreShort() {
        tally.lateness().add(0.3);
        tally.byPhase().getFirst().add(0.5);
        assertThat(Bottlenecks.of(tally)).singleElement().asString().contains("ms late");

        tally.byPhase().getFirst().add(20);
        assertThat(Bottlenecks.of(tally)).isEmpty();
    }

    @Test
    void aBatchHasTheWaitsOfOthersWhileItRanToTheThousandth() {
        tally.bySecond().get(14).add(9);
        IntStream.range(0, 998).forEach(_ -> tally.bySecond().get(15).add(0.1));
        tally.bySecond().get(17).add(1);
        tally.bySecond().get(17).add(2);
        tally.bySecond().get(18).add(9);

        Report.Percentiles others = Report.Batch.of(PAYROLL, List.of(new Performance.Payout(0, 1, 1, 2.5)), tally)
                .getFirst()
                .othersWaitMs();
        assertThat(others.p99()).isBetween(100.0, 101.0);
        assertThat(others.p999()).isBetween(1_000.0, 1_010.0);
        assertThat(others.max()).isBetween(2_000.0, 2_020.0);
    }
}
