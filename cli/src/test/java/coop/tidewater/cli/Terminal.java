package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.user.CommandException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Runs commands in the test's own process. In a line, {@code @} stands for the folder, which holds the wallets. */
record Terminal(Path folder) {
    record Result(int exitCode, String output) {}

    /** Below the range from which the system picks ports, so that nothing takes one meanwhile. Tests that run side by side each have a lane. */
    static Ports freePorts(int nodes) {
        while (true) {
            try {
                int lane = Integer.getInteger(
                        "commons.lane", ThreadLocalRandom.current().nextInt(10));
                return Ports.claim(
                        10_000 + 2_000 * lane + ThreadLocalRandom.current().nextInt(900), nodes);
            } catch (CommandException taken) {
                // Try others.
            }
        }
    }

    List<String> arguments(String wallet, String line) {
        return List.of((line + " --dir=@" + wallet).replace("@", folder + "/").split(" "));
    }

    Result run(String wallet, String line) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode = Commons.commandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments(wallet, line).toArray(String[]::new));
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
