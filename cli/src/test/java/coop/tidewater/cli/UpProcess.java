package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** {@code commons up} as a user runs it, in a process of its own. */
final class UpProcess {
    private UpProcess() {}

    /** Returns once it says that the network is up. */
    static Process start(Path wallet, int port, String... options) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var command = new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                Commons.class.getName(),
                "up",
                "--port=" + port,
                "--dir=" + wallet);
        command.command().addAll(List.of(options));
        Process up = command.redirectErrorStream(true).start();
        var said = new ArrayList<String>();
        assertThat(up.inputReader().lines().peek(said::add).anyMatch(line -> line.startsWith("Ctrl-C")))
                .as("%s", said)
                .isTrue();
        return up;
    }

    static void stop(Process up) throws InterruptedException {
        List<ProcessHandle> nodes = up.children().toList();
        up.destroy();
        up.waitFor();
        nodes.forEach(node -> node.onExit().join());
    }
}
