package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.replica.host.Pace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CrowdingTest {
    private final Crowding twoToACore = new Crowding(64, 32);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"4, 2", "31, 2", "32, 32", "64, 128"})
    void fewNodesOrNodesWithACoreEachRunAsTheyShip(int nodes, int cores) throws IOException {
        var roomy = new Crowding(nodes, cores);
        assertThat(roomy.settings()).isEmpty();
        assertThat(roomy.javaOptions(folder)).isEmpty();
        assertThat(roomy.describeJvm()).isEqualTo("usual");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void twoNodesOnACoreMakeEventsAtHalfThePace() {
        assertThat(twoToACore.settings()).isEqualTo(Map.of("event-millis", "" + 2 * Pace.usualEventMillis(64)));
        assertThat(new Crowding(32, 31).settings()).containsKey("event-millis");
    }

    @Test
    void whatTheUserAsksForComesFirst() {
        var options = CommandLine.populateCommand(new NodeOptions(), "--node-setting=event-millis=77");
        assertThat(options.settings(twoToACore)).isEqualTo(Map.of("event-millis", "77"));
    }

    /** A JVM refuses to start with two collectors, or with directives that it cannot read. */
    @Test
    void aJvmTakesItsOptionsOnTopOfANodesUsualOnes() throws IOException, InterruptedException {
        List<String> node = new NodeOptions().command(new NodeFolder(folder), 256, 2, twoToACore.javaOptions(folder));
        var command = new ArrayList<>(node.subList(0, node.indexOf("-cp")));
        command.addAll(List.of("-XX:+PrintCommandLineFlags", "-version"));

        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = jvm.inputReader().readAllAsString();

        assertThat(jvm.waitFor()).as(output).isZero();
        assertThat(output).contains("-XX:+UseSerialGC", "-XX:ActiveProcessorCount=1", "2 compiler directives added");
        assertThat(twoToACore.describeJvm()).contains("serial collector");
    }
}
