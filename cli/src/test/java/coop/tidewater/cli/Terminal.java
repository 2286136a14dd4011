package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.Ports;
import coop.tidewater.node.config.LoopbackPorts;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;

/** Runs commands in the test's own process. In a line, {@code @} stands for the folder, which holds the wallets, but for one before a loopback address. */
record Terminal(Path folder) {
    record Result(int exitCode, String output) {}

    /** One more is kept, for {@link Ports#spare}. */
    static Ports freePorts(int nodes) {
        return Ports.claim(LoopbackPorts.firstOf(nodes + 1), nodes);
    }

    List<String> arguments(String wallet, String line) {
        return List.of((line + " --dir=@" + wallet)
                .replaceAll("@(?!127\\.)", Matcher.quoteReplacement(folder + "/"))
                .split(" "));
    }

    Result run(String wallet, String line) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        String[] arguments = arguments(wallet, line).toArray(String[]::new);
        int exitCode =
                Commons.commandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
        return new Result(exitCode, output.toString());
    }

    String succeeds(String wallet, String line) {
        return exitsWith(0, wallet, line);
    }

    String fails(String wallet, String line) {
        return exitsWith(1, wallet, line);
    }

    private String exitsWith(int exitCode, String wallet, String line) {
        Result result = run(wallet, line);
        assertThat(result.exitCode()).as("%s: %s", line, result.output()).isEqualTo(exitCode);
        return result.output();
    }
}
