package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.Node;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The network of {@code commons up} inside the test's own process, and the commands to use it. */
final class SmallNetwork implements AutoCloseable {
    final Path folder;
    /** Those of node 0, which tests may stop and change. */
    final NodeFolder files;

    private final List<Node> nodes = new ArrayList<>();

    SmallNetwork(Path folder) throws IOException {
        this.folder = folder;
        List<NodeFolder> all = new DemoNetwork(wallet()).found(freePorts());
        this.files = all.getFirst();
        all.forEach(each -> nodes.add(Node.start(NodeConfig.read(each.configFile()), false)));
        succeeds("balance bob --timeout 120 --node " + config().api());
    }

    private static Ports freePorts() {
        while (true) {
            try {
                return Ports.claim(ThreadLocalRandom.current().nextInt(20_000, 30_000), 4);
            } catch (CommandException taken) {
                // Try others.
            }
        }
    }

    Wallet wallet() {
        return new Wallet(folder.resolve("net"));
    }

    NodeConfig config() {
        return NodeConfig.read(files.configFile());
    }

    void stopFirst() {
        nodes.getFirst().close();
    }

    void startFirst() {
        nodes.set(0, Node.start(config(), false));
    }

    /** In a command line, {@code @} stands for the folder. */
    List<String> arguments(String line) {
        return List.of((line + " --dir=@net").replace("@", folder + "/").split(" "));
    }

    String succeeds(String line) {
        return run(line, 0);
    }

    String fails(String line) {
        return run(line, 1);
    }

    private String run(String line, int expectedExitCode) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode = Commons.commandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments(line).toArray(String[]::new));
        assertThat(exitCode).as("%s: %s", line, output).isEqualTo(expectedExitCode);
        return output.toString();
    }

    @Override
    public void close() {
        nodes.forEach(Node::close);
    }
}
