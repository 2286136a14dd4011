package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.LoopbackPorts;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands for separate machines, on one. */
@Tag("long")
class FleetTest {
    private static final int NODES = 4;
    private static final int LEAD_SECONDS = 25;

    private final int firstPort = LoopbackPorts.firstOf(2 * NODES);

    private final List<ProcessHandle> earlierChildren =
            ProcessHandle.current().children().toList();

    @TempDir
    private Path folder;

    private List<ProcessHandle> nodes() {
        return ProcessHandle.current()
                .children()
                .filter(child -> !earlierChildren.contains(child))
                .toList();
    }

    @AfterEach
    void endTheNodes() {
        List<ProcessHandle> nodes = nodes();
        nodes.forEach(ProcessHandle::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
    }

    @Test
    void aWholeRunIsCheckedAndItsStagesAreTimed() {
        JsonNode report = run(600, 0);

        assertThat(report.get("promises")).allMatch(JsonNode::asBoolean);
        assertThat(report.at("/stages_ms/ordering/p50").asDouble()).isPositive();
    }

    @Test
    void aCheckThatIsCutShortLeavesTheWaitsAndBreaksNoPromise() {
        JsonNode report = run(0, 4);

        assertThat(report.at("/wait_ms/p50").asDouble()).isPositive();
        assertThat(report.get("promises")).allMatch(JsonNode::isNull);
        assertThat(report.get("violations")).isEmpty();
    }

    private JsonNode run(int checkSeconds, int exitCode) {
        String hosts = "--hosts=127.0.0.1";
        String port = "--port=" + firstPort;
        assertThat(fleet("node", hosts, port, "--dir=" + folder, "--index=0", "--found-only"))
                .isZero();
        for (int node = 0; node < NODES; node++) {
            String index = "--index=" + node;
            Thread runner = Thread.startVirtualThread(
                    () -> fleet("node", hosts, port, "--dir=" + folder, index, "--node-heap-mb=256"));
            // One after another, since a process can wait for the folder's lock only once.
            while (runner.isAlive() && nodes().size() <= node) {
                LockSupport.parkNanos(50_000_000);
            }
        }
        Path record = folder.resolve("record.json");
        Path report = folder.resolve("report.json");
        String start = "--start-at=" + (Instant.now().getEpochSecond() + LEAD_SECONDS);
        assertThat(fleet(
                        "drive",
                        hosts,
                        port,
                        start,
                        "--share=0",
                        "--shares=1",
                        "--record=" + record,
                        "--check-seconds=" + checkSeconds))
                .isEqualTo(exitCode);
        assertThat(fleet("merge", "--json=" + report, "--records=" + record)).isEqualTo(exitCode);
        return JsonMapper.shared().readTree(report);
    }

    private static int fleet(String command, String... options) {
        Stream<String> plan = Stream.of(
                command,
                "../workloads/peak.json",
                "--nodes=" + NODES,
                "--member-factor=0.001",
                "--rate-factor=0.005",
                "--time-factor=0.06",
                "--state-gb=0.001");
        return new CommandLine(new FleetCommand())
                .execute(Stream.concat(plan, Stream.of(options)).toArray(String[]::new));
    }
}
