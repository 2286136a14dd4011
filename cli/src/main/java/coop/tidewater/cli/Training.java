package coop.tidewater.cli;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.LoopbackPorts;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.startup.Rehearsal;
import coop.tidewater.verifier.VectorModule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The runs from which the build makes the JVM's ahead-of-time caches. One is two nodes on the loopback, with a restart. It starts the
 * other, which is the commonest commands. A cache keeps classes and profiles, and none of a run's objects, so none of its keys.
 */
public final class Training {
    private Training() {}

    /** @param arguments a new folder, which the caller removes; then for the nodes' run, the command line of the commands' run */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Locale.setDefault(Locale.ROOT);
        VectorModule.forgo();
        Path folder = Path.of(arguments[0]);
        List<String> second = List.of(arguments).subList(1, arguments.length);
        System.exit(second.isEmpty() ? runCommands(folder) : runNodes(folder, second));
    }

    private static int runNodes(Path folder, List<String> commands) throws IOException, InterruptedException {
        List<Address> free = Stream.generate(LoopbackPorts::next).limit(4).toList();
        List<NodeFolder> nodes = new DemoNetwork(new Wallet(folder), Duration.ZERO)
                .found(new Ports(free.subList(0, 2), free.subList(2, 4)));
        Commons.commandLine("node").execute("node", "--help");
        try (Node _ = start(nodes.get(0))) {
            Process second;
            try (Node _ = start(nodes.get(1))) {
                second = new ProcessBuilder(commands).inheritIO().start();
                var _ = Rehearsal.run(Optional.empty(), () -> false);
                second.waitFor();
            }
            start(nodes.get(1)).close();
            return second.exitValue();
        }
    }

    private static int runCommands(Path folder) {
        String receipt = folder.resolve("receipt").toString();
        run(folder, "pay", "bob", "1", "--as", "alice", "--reference", "first");
        run(folder, "pay", "bob", "2", "--as", "alice", "--receipt", receipt);
        run(folder, "balance", "bob");
        run(folder, "verify", receipt);
        run(folder, "status");
        return Commons.commandLine("--version").execute("--version");
    }

    private static Node start(NodeFolder node) {
        return Node.start(NodeConfig.read(node.configFile()), false);
    }

    /** One that fails has still loaded most of its classes. */
    private static void run(Path folder, String... words) {
        String[] all = Stream.concat(Stream.of(words), Stream.of("--dir", folder.toString()))
                .toArray(String[]::new);
        Commons.commandLine(all).execute(all);
    }
}
