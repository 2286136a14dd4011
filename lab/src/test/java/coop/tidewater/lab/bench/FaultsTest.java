package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The faults that {@link BenchTest} leaves out, on node processes under load. */
class FaultsTest {
    @TempDir
    Path folder;

    @Test
    @Tag("long")
    @EnabledOnOs(OS.LINUX)
    void allLosePowerAndOneLosesItsDiskTwice() throws IOException {
        JsonNode report = keepsEveryPromise("bad-disks", 4);

        assertThat(report.get("faults"))
                .allMatch(fault -> fault.get("seconds_to_serve").asDouble() > 0);
        String log = Files.readString(folder.resolve("logs/node0.log"));
        assertThat(log.lines().filter(line -> line.contains("logged events")))
                .as("its starts")
                .last()
                .asString()
                .contains("at block 0, with 0 logged events");
    }

    @Test
    @Tag("long")
    void oneLeavesAndComesBackAndAForgerIsSuspended() throws IOException {
        JsonNode report = keepsEveryPromise("changing-roster", 5);

        assertThat(report.get("counts").propertyNames()).contains("problem: forged");
        assertThat(Files.readString(folder.resolve("logs/node1.log")))
                .contains("with nodes [0, 1, 3, 4]", "epoch 3 with nodes");
    }

    @Test
    void anOldDiskIsCopiedHalfwayToItsFault() {
        Scaling small = new Scaling(1, 0.001, 1, OptionalDouble.empty());
        Timeline disks = Timeline.of(BenchPlan.of(Workload.read(Path.of("../workloads/disks.json")), small, 7));

        assertThat(disks.steps().stream().map(step -> step.seconds() + " " + step.moment()))
                .containsExactly("20.0 BACKUP", "40.0 BEGIN", "50.0 END", "150.0 BEGIN", "160.0 END");
        assertThat(disks.outages(0, 0)).isEmpty();
    }

    private JsonNode keepsEveryPromise(String workload, int nodes) throws IOException {
        var run = BenchRun.succeeds(
                folder,
                "src/test/resources/" + workload + ".json",
                "--nodes=" + nodes,
                "--dir=" + folder.resolve("scratch"),
                "--logs=" + folder.resolve("logs"));
        JsonNode report = run.report();
        assertThat(report.get("given_up").asLong()).isZero();
        return report;
    }
}
