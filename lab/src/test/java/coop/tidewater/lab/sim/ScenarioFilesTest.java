package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.node.ObjectNode;

class ScenarioFilesTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void everyScenarioLimitsTheWaitAndTheMemory() {
        for (String name : ScenarioReader.names(ROOT)) {
            assertThat(ScenarioReader.read(ROOT, name).checks().getFirst().limits())
                    .as(name)
                    .map(FigureLimit::figure)
                    .contains("p99", "events-held");
        }
    }

    @Test
    void aMistakeIsNamedWithItsLine() {
        assertThatThrownBy(() -> ScenarioReader.parse(ROOT, "x", "load peak\nfault kil third"))
                .hasMessage("scenario x, line 2: the word kil means nothing here");
        assertThatThrownBy(() -> ScenarioReader.parse(ROOT, "x", "load peak   peak 30"))
                .hasMessageContaining("30 is not a number like 10s");
        assertThatThrownBy(() -> ScenarioReader.parse(ROOT, "x", "load peak\nnodes 4\nexpect p98 < 5"))
                .hasMessageContaining("line 3: there is no figure p98");
    }

    @Test
    void aFigureThatTheReportLacksKeepsNoLimit() {
        for (FigureLimit limit : List.of(new FigureLimit("/absent", true, 1), new FigureLimit("/absent", false, 1))) {
            assertThat(limit.allows(limit.medianOf(List.of(SimJson.object())))).isFalse();
        }
    }

    @Test
    void onlyACheckFailsForAFigureBeyondItsLimit(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("tight.txt"), """
                load peak   peak 2s
                nodes 4   rate 1%
                expect p99 < 100ms   rounds-per-second > 1
                """);
        var out = new StringWriter();

        assertThat(sim(out, "--scenario", file.toString(), "--check")).isEqualTo(1);
        assertThat(out.toString()).containsPattern("FAILED .* p99 < 100").containsPattern("ok .* rounds-per-second");
        assertThat(sim(out, "--scenario", file.toString(), "--nodes=4", "--rate-factor=0.01", "--member-factor=0.01"))
                .isZero();
    }

    @Test
    void aWorkloadThatLeavesAnybodyUnservedFails(@TempDir Path folder) throws IOException {
        var workload = (ObjectNode) SimJson.MAPPER.readTree(ROOT.resolve("workloads/steady.json"));
        workload.setAll((ObjectNode) SimJson.MAPPER.readTree("""
                {"members": 3000, "senders": 3000, "spaces": 30, "phases": [{"seconds": 4, "rate": 50}],
                 "retry": {"after": 0.001, "fanout": 1, "give_up": 0.002}}
                """));
        Path file = Files.writeString(folder.resolve("impatient.json"), workload.toString());
        var out = new StringWriter();

        assertThat(sim(out, "--workload", file.toString(), "--nodes=4"))
                .as(out::toString)
                .isEqualTo(3);
    }

    private static int sim(StringWriter out, String... arguments) {
        return new CommandLine(new SimCommand(ROOT))
                .setOut(new PrintWriter(out))
                .execute(arguments);
    }
}
