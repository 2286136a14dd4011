package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.demo.Ports;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;

/** Seven node processes, founded by the operators' commands, and a member who pays another without pause. */
final class SevenCoops implements AutoCloseable {
    static final int[] ALL = {0, 1, 2, 3, 4, 5, 6};
    static final long PAYEE = 1;
    private static final long FUNDS = 1_000_000_000;
    private static final int WINDOW = 100;

    record Paid(Action action, Receipt receipt) {}

    final Terminal terminal;
    final Hash network;
    final LedgerClient client;
    private final Path folder;
    private final Ports ports = Terminal.freePorts(ALL.length);
    private final SigningKey payer = SigningKey.generate();
    private final Map<Integer, Process> processes = new HashMap<>();
    private final Queue<CompletableFuture<Paid>> payments = new ConcurrentLinkedQueue<>();
    private final Semaphore window = new Semaphore(WINDOW);
    private final Semaphore receipts = new Semaphore(0);
    private final Thread paying = Thread.ofPlatform().daemon().unstarted(this::pay);

    SevenCoops(Path folder) throws IOException {
        this.folder = folder;
        terminal = new Terminal(folder);
        for (int id : ALL) {
            run(
                    id,
                    "coop init --share @shared --id " + id + " --address "
                            + ports.peers().get(id));
        }
        Files.writeString(folder.resolve("shared/network.conf"), "name = Seven\ntime = 2026-01-01T00:00:00Z\n");
        Files.writeString(
                folder.resolve("shared/members.csv"),
                "member,coop,code,credits,steward\npayer,0,%s,%d,no\npayee,1,%s,0,no\n"
                        .formatted(
                                NewKey.forEnrolment(payer).code(),
                                FUNDS,
                                NewKey.forEnrolment(SigningKey.generate()).code()));
        for (int id : ALL) {
            run(id, "coop found @shared --api " + ports.api().get(id));
        }
        network = NodeConfig.read(node(0).configFile()).readGenesis().hash();
        List<Endpoint> nodes = Wallet.Network.plain(network, ports.api()).nodes();
        client = LedgerClient.of(network, nodes, Patience.STANDARD.givingUpAfter(Duration.ofMinutes(10)));
        for (int id : ALL) {
            client.readAs(
                    0, new Wallet(folder.resolve("coop" + id)).key("operator").secret());
        }
    }

    String run(int id, String line) {
        return terminal.succeeds("coop" + id, line);
    }

    String fails(int id, String line) {
        return terminal.fails("coop" + id, line);
    }

    NodeFolder node(int id) {
        return new NodeFolder(folder.resolve("coop" + id).resolve("node"));
    }

    void start(int... ids) throws IOException {
        for (int id : ids) {
            start(id, UnaryOperator.identity());
        }
    }

    void start(int id, UnaryOperator<List<String>> change) throws IOException {
        var command = new ArrayList<>(node(id).command(384, 2));
        command.add(1, "-XX:TieredStopAtLevel=1");
        processes.put(
                id,
                new ProcessBuilder(change.apply(command))
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                node(id).outputFile().toFile()))
                        .start());
    }

    /** With SIGKILL, all at once. */
    void kill(int... ids) {
        Arrays.stream(ids)
                .mapToObj(processes::remove)
                .map(Process::destroyForcibly)
                .toList()
                .forEach(process -> process.onExit().join());
    }

    /** Until it makes events again. */
    void awaitBack(int id) throws InterruptedException {
        awaitStatus(id, status -> status.isServing() && status.reason().isEmpty());
    }

    void awaitStatus(int id, Predicate<NodeStatus> wanted) throws InterruptedException {
        while (!client.nodes()
                .get(id)
                .status()
                .thenApply(status -> wanted.test(status.node()))
                .exceptionally(_ -> false)
                .join()) {
            Thread.sleep(100);
        }
    }

    void startPaying() {
        paying.start();
    }

    /** Amounts of 1, 2 and 3 in turn, some 300 a second. */
    private void pay() {
        try {
            for (long number = 0; ; number++) {
                window.acquire();
                payments.add(pay(number).thenApply(paid -> {
                    window.release();
                    receipts.release();
                    return paid;
                }));
                Thread.sleep(3);
            }
        } catch (InterruptedException stopped) {
            // That is how it ends.
        }
    }

    /**
     * It signs again only what a rescue is proved to have expired. The number stays, so if the first action did take a position after all,
     * the second fails, and so does the check.
     */
    private CompletableFuture<Paid> pay(long number) {
        var transfer = new Operation.Transfer(PAYEE, 1 + number % 3);
        Action action = Action.sign(network, client.clock().history(), 0, payer, number, Action.NO_EXPIRY, transfer);
        return client.submit(action)
                .handle((receipt, failure) -> {
                    if (failure == null) {
                        return CompletableFuture.completedFuture(new Paid(action, receipt));
                    }
                    boolean isExpiredByRescue = failure instanceof ActionClosedException closed
                            && closed.standing() == Standing.EXPIRED
                            && !action.history().equals(client.clock().history());
                    return isExpiredByRescue ? pay(number) : CompletableFuture.<Paid>failedFuture(failure);
                })
                .thenCompose(paid -> paid);
    }

    Receipt newestReceipt() {
        return payments.stream()
                .filter(CompletableFuture::isDone)
                .map(paid -> paid.join().receipt)
                .max(Comparator.comparingLong(Receipt::position))
                .orElseThrow();
    }

    /** More than were in flight, so that some are for payments made after this call. */
    void awaitReceipts() throws InterruptedException {
        receipts.drainPermits();
        for (int count = 0; count < 2 * WINDOW; count++) {
            while (!receipts.tryAcquire(1, TimeUnit.SECONDS)) {
                // A payment that has failed keeps its place in the window. Say why, and do not wait for the timeout.
                payments.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .forEach(CompletableFuture::join);
            }
        }
    }

    /** Every payment has one position, its receipt still verifies, and these nodes have the same receipts, balances and state. */
    List<Paid> stopAndCheck(int... ids) throws IOException, InterruptedException {
        paying.interrupt();
        paying.join();
        List<Paid> paid = payments.stream().map(CompletableFuture::join).toList();
        assertThat(paid.stream().map(each -> each.receipt.position())).doesNotHaveDuplicates();
        long sum = paid.stream()
                .filter(each -> each.receipt.outcome().succeeded())
                .mapToLong(SevenCoops::amountOf)
                .sum();
        long position = client.position();
        var stateHashes = new HashSet<Hash>();
        for (int id : ids) {
            NodeClient node = client.nodes().get(id);
            while (node.status()
                    .thenApply(status -> !status.node().isServing() || status.position() < position)
                    .exceptionally(_ -> true)
                    .join()) {
                Thread.sleep(100);
            }
            assertThat(node.read(new Query.OfAccount(PAYEE), position)
                            .join()
                            .value()
                            .orElseThrow()
                            .balance())
                    .isEqualTo(sum);
            assertThat(node.read(new Query.OfAccount(0), position)
                            .join()
                            .value()
                            .orElseThrow()
                            .balance())
                    .isEqualTo(FUNDS - sum);
            stateHashes.add(node.stateHashAt(position).join());
        }
        assertThat(stateHashes).hasSize(1);
        for (List<Paid> some :
                paid.stream().gather(Gatherers.windowFixed(WINDOW)).toList()) {
            assertThat(some.stream().map(each -> client.nodes().get(ids[0]).receipt(each.action.id())).toList().stream()
                            .map(again -> again.join().inclusion()))
                    .isEqualTo(
                            some.stream().map(each -> each.receipt.inclusion()).toList());
        }
        for (Paid each : List.of(paid.getFirst(), paid.getLast())) {
            Files.write(
                    folder.resolve("paid.receipt"),
                    client.fileOf(each.action, each.receipt).bytes());
            assertThat(terminal.run("stranger", "verify @paid.receipt --network " + network)
                            .output())
                    .contains("Position " + each.receipt.position());
        }
        return paid;
    }

    static long amountOf(Paid paid) {
        return ((Operation.Transfer) paid.action.operation()).amount();
    }

    @Override
    public void close() {
        paying.interrupt();
        kill(processes.keySet().stream().mapToInt(Integer::intValue).toArray());
        client.close();
    }
}
