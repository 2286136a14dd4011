package coop.tidewater.lab.bench;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.lab.device.BenchTls;
import coop.tidewater.lab.liar.LyingNode;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.protocol.Genesis;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "node",
        description =
                "Founds this machine's nodes, unless that is done already, and runs one of them until it is killed.",
        footer =
                "The same command restarts it. Its keys derive from the workload's seed: never use it for a real network.")
final class FleetNodeCommand implements Callable<Integer> {
    private static final String LOCK = "founding.lock";
    private static final String FOUNDED = "founded";
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);

    @Spec
    private CommandSpec command;

    @Mixin
    private PlanOptions planOptions;

    @Mixin
    private Hosts hosts;

    @Mixin
    private NodeOptions nodeOptions;

    @Option(names = "--index", required = true, paramLabel = "I", description = "Which node to run, from 0.")
    private int index;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "This machine's folder. The node's data goes in DIR/nodeI/data.")
    private Path folder;

    @Option(
            names = "--founding-dir",
            paramLabel = "DIR",
            description = "Another place for the founding state, which is large and only read.")
    private @Nullable Path foundingFolder;

    @Option(names = "--found-only", description = "Prints the network's id instead of running the node.")
    private boolean foundsOnly;

    @Option(
            names = "--start-at",
            paramLabel = "SECONDS",
            description =
                    "As for 'fleet drive'; lies and false clocks are timed from then. It may also be written to DIR/start-at later.")
    private @Nullable Long startEpochSeconds;

    /**
     * What a founding leaves for later starts, so that a node that comes back need not wait for the population to be drawn again.
     *
     * @param actors the nodes that have a {@link Part}
     */
    private record Founded(String purpose, int accounts, List<Integer> actors) {
        static Founded read(Path file) throws IOException {
            List<String> lines = Files.readAllLines(file);
            return new Founded(
                    lines.get(0),
                    Integer.parseInt(lines.get(1)),
                    lines.stream().skip(2).map(Integer::valueOf).toList());
        }

        void write(Path file) throws IOException {
            List<String> lines = Stream.concat(Stream.of(purpose, accounts), actors.stream())
                    .map(String::valueOf)
                    .toList();
            Files.write(file, lines, CREATE, WRITE, SYNC);
        }
    }

    private record Launch(List<String> command, boolean hasPart) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        prepareUnlessRepeated();
        Launch launch = launch();
        if (foundsOnly) {
            System.out.println(Genesis.fromBytes(Files.readAllBytes(new NetworkFolder(folder).genesisFile()))
                    .hash());
            return 0;
        }
        Process node = new ProcessBuilder(launch.command()).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(node::destroyForcibly));
        if (launch.hasPart()) {
            Thread.ofPlatform().name("part").daemon().start(() -> direct(node));
        }
        return node.waitFor();
    }

    /** A node that cannot be given its cues is stopped, or the run would seem to have had faults that it had not. */
    private void direct(Process node) {
        try {
            Part part = Part.of(planOptions.plan(), index);
            RunClock clock = RunClock.startingAt(Instant.ofEpochSecond(awaitStart()));
            for (Timeline.Step step : part.steps()) {
                clock.sleepUntil(step.seconds());
                Part.cue(step, new NetworkFolder(folder).node(index));
                System.err.printf("%.0f s: %s%n", step.seconds(), step);
            }
        } catch (IOException | InterruptedException | NumberFormatException failure) {
            System.err.println("cannot follow the workload's faults: " + failure);
            node.destroyForcibly();
        }
    }

    private long awaitStart() throws IOException, InterruptedException {
        if (startEpochSeconds != null) {
            return startEpochSeconds;
        }
        Path file = folder.resolve("start-at");
        System.err.println("this node has faults to act out, and waits for the time of the start in " + file);
        while (!Files.exists(file) || Files.size(file) == 0) {
            Thread.sleep(POLL_PERIOD);
        }
        return Long.parseLong(Files.readString(file).strip());
    }

    /** Parsing the workload would add half a second to each restart, which no operator's node spends. */
    private void prepareUnlessRepeated() throws IOException {
        Path last = new NetworkFolder(folder).node(index).path().resolve("prepared-for");
        String order = command.commandLine().getParseResult().originalArgs() + planOptions.workloadText();
        if (!Files.exists(last) || !Arrays.equals(Files.readAllBytes(last), order.getBytes(StandardCharsets.UTF_8))) {
            prepare();
            Files.writeString(last, order);
        }
    }

    private List<Integer> nodesHere() {
        return IntStream.range(0, planOptions.nodes())
                .filter(node -> hosts.areTogether(node, index))
                .boxed()
                .toList();
    }

    private void prepare() throws IOException {
        String networkName = planOptions.networkName();
        int nodes = planOptions.nodes();
        if (index < 0 || index >= nodes) {
            throw new WorkloadException("--index must be from 0 to " + (nodes - 1));
        }
        List<Integer> here = nodesHere();
        List<Address> peers = IntStream.range(0, nodes).mapToObj(hosts::peer).toList();
        String purpose = "nodes %s of %s at %s".formatted(here, networkName, peers);
        Path marker = Files.createDirectories(folder).resolve(FOUNDED);
        Map<String, String> settings = new HashMap<>();
        try (FileChannel lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
                var _ = lock.lock()) {
            if (planOptions.hasDevices()) {
                settings.putAll(BenchTls.issueInto(folder));
            }
            if (!Files.exists(marker)) {
                found(purpose, here, peers).write(marker);
                sync(folder);
                // Founding held every member's key. The node is about to need that memory.
                System.gc();
            }
        }
        Founded founded = Founded.read(marker);
        if (!founded.purpose().equals(purpose)) {
            throw new WorkloadException(
                    folder + " was founded for other nodes, or for another run: use an empty folder");
        }
        settings.putAll(planOptions.readingSettings(hosts.api(index)));
        settings.putAll(nodeOptions.settings());
        NetworkFolder network = new NetworkFolder(folder);
        network.node(index)
                .configure(
                        index,
                        network.genesisFile(),
                        foundingState(),
                        Hosts.listening(hosts.api(index)),
                        Hosts.listening(hosts.peer(index)),
                        settings);
    }

    private Launch launch() throws IOException {
        Founded founded = Founded.read(folder.resolve(FOUNDED));
        List<Integer> here = nodesHere();
        boolean hasPart = founded.actors().contains(index);
        List<String> honest = nodeOptions.command(
                new NetworkFolder(folder).node(index),
                nodeOptions.heapMegabytes(founded.accounts(), here.size()),
                Cores.shared(here.size()).perNode());
        return new Launch(hasPart ? LyingNode.command(honest) : honest, hasPart);
    }

    private Founded found(String purpose, List<Integer> here, List<Address> peers) throws IOException {
        BenchPlan plan = planOptions.plan();
        Founder founder = new Founder(plan);
        Genesis genesis = founder.found(foundingState(), peers);
        for (int node : here) {
            new NetworkFolder(folder)
                    .found(genesis, node, founder.keysOf(node), hosts.api(node), hosts.peer(node), Map.of());
        }
        sync(foundingState());
        sync(folder);
        return new Founded(
                purpose,
                plan.cast().accounts(),
                here.stream()
                        .filter(node -> !Part.of(plan, node).steps().isEmpty())
                        .toList());
    }

    private Path foundingState() {
        return new NetworkFolder(foundingFolder == null ? folder : foundingFolder).foundingState();
    }

    /** The machine may lose power in the run. */
    private static void sync(Path tree) throws IOException {
        try (Stream<Path> paths = Files.walk(tree)) {
            // Closing any channel to the lock's file would let go of the lock.
            for (Path path : paths.filter(path -> !path.endsWith(LOCK)).toList()) {
                try (FileChannel channel = FileChannel.open(path, READ)) {
                    channel.force(true);
                }
            }
        }
    }
}
