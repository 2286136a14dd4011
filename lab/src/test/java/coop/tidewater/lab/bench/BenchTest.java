package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class BenchTest {
    @Test
    void realNodesKeepEveryPromiseThroughEveryFault(@TempDir Path folder) throws IOException {
        Path scratch = folder.resolve("scratch");
        var run = BenchRun.succeeds(folder, "src/test/resources/every-fault.json", "--nodes=4", "--dir=" + scratch);

        assertThat(run.output().strip()).endsWith("every promise kept");
        JsonNode report = run.report();
        assertThat(report.get("offered").asLong()).isBetween(1_200L, 1_600L);
        assertThat(report.get("given_up").asLong()).isZero();
        assertThat(report.at("/batches/0/paid").asLong())
                .isPositive()
                .isEqualTo(report.at("/batches/0/payees").asLong());
        assertThat(report.at("/batches/1/paid").asLong()).as("in bulk").isEqualTo(600);
        assertThat(report.get("promises").propertyNames())
                .containsExactly("P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "credits_conserved");
        assertThat(report.get("faults"))
                .hasSize(4)
                .allMatch(fault -> fault.get("seconds_to_serve").asDouble() > 0)
                .allMatch(fault -> Double.isFinite(fault.get("seconds_to_vote").asDouble()));
        assertThat(report.at("/phases/0/node_disk_mb/max").asDouble()).isPositive();
        assertThat(report.at("/phases/0/read_ms/p50").asDouble()).isPositive();
        assertThat(report.get("connections_opened").asLong()).isPositive();
        assertThat(report.get("counts").propertyNames())
                .as("the rare paths ran")
                .contains(
                        "retries",
                        "hostile: double spend",
                        "hostile: role race",
                        "hostile: resubmit",
                        "problem: bad-signature");
        assertThat(scratch).isEmptyDirectory();
        assertThat(ProcessHandle.current().descendants().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(command -> command.contains(scratch.toString()));
    }

    @Test
    void oneRealNodeKeepsEveryPromiseAmongPlayedOnes(@TempDir Path folder) throws IOException {
        var run = BenchRun.succeeds(
                folder,
                "../workloads/peak.json",
                "--nodes=10",
                "--real-nodes=1",
                "--wan",
                "--member-factor=0.001",
                "--rate-factor=0.005",
                "--time-factor=0.02",
                "--state-gb=0.001",
                "--dir=" + folder);

        JsonNode report = run.report();
        assertThat(report.get("receipted").asLong())
                .isPositive()
                .isEqualTo(report.get("offered").asLong());
        assertThat(report.at("/options/played").asString()).contains("all but node 0");
    }

    /** Its burst of 5 ms has the runner use several lanes. */
    @Test
    void oneRealNodeComesBackFromEachFaultWithTheHelpOfPlayedOnes(@TempDir Path folder) throws IOException {
        var run = BenchRun.succeeds(
                folder, "src/test/resources/one-real-node.json", "--nodes=7", "--real-nodes=1", "--dir=" + folder);

        assertThat(run.output().strip()).endsWith("every promise kept");
        assertThat(run.report().get("faults"))
                .hasSize(5)
                .allMatch(fault -> Double.isFinite(fault.get("seconds_to_serve").asDouble()))
                .allMatch(fault -> Double.isFinite(fault.get("seconds_to_vote").asDouble()));
        assertThat(run.report().at("/options/blocks_that_the_real_node_fetched").asLong())
                .isPositive();
    }

    @Test
    void aFaultOfAPlayedNodeIsRefused() {
        BenchCommand command = CommandLine.populateCommand(
                new BenchCommand(),
                "../workloads/crashes.json",
                "--nodes=10",
                "--member-factor=0.001",
                "--real-nodes=1");
        assertThatThrownBy(command::call).hasMessageContaining("must hit node 0 alone");
    }

    @Test
    void whatIsNotSupportedIsRefusedBeforeAnythingStarts() {
        BenchCommand command = CommandLine.populateCommand(
                new BenchCommand(), "../workloads/peak.json", "--nodes=4", "--member-factor=0.001", "--real-nodes=2");
        assertThatThrownBy(command::call).hasMessageContaining("--real-nodes can only be 1");
    }

    @Test
    void onlyFaultsThatLeaveNoSupermajorityAreOutages() {
        Scaling small = new Scaling(1, 0.001, 1, OptionalDouble.empty());
        BenchPlan split = BenchPlan.of(Workload.read(Path.of("../workloads/split.json")), small, 7);
        assertThat(Timeline.of(split).outages(1, 2)).containsExactly(new Outage(91, 128), new Outage(171, 173));
    }
}
