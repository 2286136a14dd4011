package coop.tidewater.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a run of {@code commons bench} on small nodes has printed and reported. */
record BenchRun(String output, JsonNode report) {
    /** Fails unless the command succeeds. The report is written into the folder. */
    static BenchRun succeeds(Path folder, String... arguments) throws IOException {
        Path json = folder.resolve("report.json");
        var line = new ArrayList<>(List.of(arguments));
        line.addAll(List.of("--node-heap-mb=256", "--json=" + json));
        var output = new StringWriter();
        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(line.toArray(String[]::new));
        assertThat(exitCode).as(output.toString()).isZero();
        return new BenchRun(output.toString(), JsonMapper.shared().readTree(Files.readString(json)));
    }
}
