package coop.tidewater.cli.demo;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.api.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The processes of a local network. They end with this one. */
public final class NodeProcesses implements AutoCloseable {
    private static final int HEAP_MEGABYTES = 1024;
    private static final int CORES = 2;
    private static final int LOG_LINES_SHOWN = 10;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final List<NodeFolder> folders;
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private volatile boolean stopping;

    public NodeProcesses(List<NodeFolder> folders) throws IOException {
        this.folders = folders;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (NodeFolder folder : folders) {
            processes.add(folder.start(HEAP_MEGABYTES, CORES));
            var pidFile = new PidFile(folder.configFile());
            pidFile.write(processes.getLast().pid());
            var _ = processes.getLast().onExit().thenAccept(ended -> pidFile.clear(ended.pid()));
        }
    }

    public long pid(int id) {
        return processes.get(id).pid();
    }

    /** Once one node is serving, the others are waited for only briefly: one may have been voted out of the roster. */
    public void awaitServing(Wallet.Network network) throws IOException, InterruptedException {
        try (var transport = new Transport(1)) {
            var nodes = new ArrayList<NodeClient>();
            for (Endpoint endpoint : network.nodes()) {
                nodes.add(transport.connect(endpoint, new Verifier(network.id())));
            }
            if (!await(START_TIMEOUT, () -> nodes.stream().anyMatch(node -> isServing(node, network)))) {
                throw failure(0, "is still not serving");
            }
            await(STRAGGLER_TIMEOUT, () -> nodes.stream().allMatch(node -> isServing(node, network)));
        }
    }

    private boolean await(Duration timeout, BooleanSupplier condition) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            requireAllAlive();
            if (condition.getAsBoolean()) {
                return true;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }

    /** Another network may have taken a port since it was seen to be free. */
    private static boolean isServing(NodeClient node, Wallet.Network network) {
        Optional<Response.Status> answer = node.status()
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join();
        if (answer.filter(status -> !status.network().equals(network.id())).isPresent()) {
            throw new CommandException(
                    "another network answers at one of this one's ports; stop it, or choose another --port");
        }
        return answer.filter(status ->
                        status.node().isServing() && status.node().reason().isEmpty())
                .isPresent();
    }

    private void requireAllAlive() throws IOException {
        for (int id = 0; id < processes.size(); id++) {
            if (!processes.get(id).isAlive()) {
                throw failure(id, "did not start");
            }
        }
    }

    private CommandException failure(int id, String what) throws IOException {
        List<String> log = Files.readAllLines(folders.get(id).outputFile());
        List<String> end = log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size());
        return new CommandException(
                "node " + id + " " + what + ". " + folders.get(id).outputFile() + " ends:\n" + String.join("\n", end));
    }

    /** A node that ends is reported and left down: killing one is a good thing to try. */
    public void awaitEnd(Consumer<String> report) throws InterruptedException {
        var ended = new LinkedBlockingQueue<Integer>();
        for (Process process : processes) {
            process.onExit().thenRun(() -> ended.add(processes.indexOf(process)));
        }
        for (int count = 0; count < processes.size(); count++) {
            int id = ended.take();
            if (stopping) {
                return;
            }
            report.accept("Node " + id + " has stopped. To start it again: ./commons node "
                    + folders.get(id).configFile());
        }
        throw new CommandException("every node has stopped");
    }

    @Override
    public void close() {
        stopping = true;
        processes.forEach(Process::destroy);
        for (Process process : processes) {
            process.onExit()
                    .completeOnTimeout(process, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join()
                    .destroyForcibly();
            new PidFile(folders.get(processes.indexOf(process)).configFile()).clear(process.pid());
        }
    }
}
