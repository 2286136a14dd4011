package coop.tidewater.cli;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The network of {@code commons up} inside the test's own process, and the commands to use it. */
final class SmallNetwork implements AutoCloseable {
    private static final String WALLET = "net";

    final Path folder;
    /** Those of node 0, which tests may stop and change. */
    final NodeFolder files;

    private final Terminal terminal;
    private final List<Node> nodes = new ArrayList<>();

    SmallNetwork(Path folder) throws IOException {
        this.folder = folder;
        this.terminal = new Terminal(folder);
        List<NodeFolder> all = new DemoNetwork(wallet(), Duration.ZERO).found(Terminal.freePorts(4));
        this.files = all.getFirst();
        all.forEach(each -> nodes.add(Node.start(NodeConfig.read(each.configFile()), false)));
        succeeds("balance bob --timeout 120 --node " + config().api());
    }

    Wallet wallet() {
        return new Wallet(folder.resolve(WALLET));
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
        return terminal.arguments(WALLET, line);
    }

    String succeeds(String line) {
        return terminal.succeeds(WALLET, line);
    }

    String fails(String line) {
        return terminal.fails(WALLET, line);
    }

    @Override
    public void close() {
        nodes.forEach(Node::close);
    }
}
