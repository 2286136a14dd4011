package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.node.archive.ArchiveServer;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.statement.LineChain;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Statements and feeds from one node with a long history. It is a program, not a test:
 *
 * <pre>StatementBenchmark FOLDER MILLIONS_OF_ACTIONS [COMMAND...]</pre>
 *
 * The ledger, its disk, the API, the archive and the client are real, on loopback and in one process, with an uplink of 200 Mbit/s. There is
 * no consensus, and the actions are transfers among 2 million members that carry no signature. Block time is that of 8,000 actions a second.
 * It measures with all lines on the node, then with all but 100 MB in an archive's folder, and then follows feeds at 40,000 actions a second.
 * Each time it also runs the command, with COMMONS_NODE and COMMONS_NETWORK in its environment: see web/browser/statement.benchmark.ts.
 */
final class StatementBenchmark {
    private static final int MEMBERS = 2_000_000;
    private static final int BLOCK_ACTIONS = 8_000;
    private static final int MEMBERS_LINES = 1_000;
    private static final long MEMBER = 1;
    /** It pays a fourteenth of all actions, as the largest co-op's does at the peak. */
    private static final long TREASURY = 2;

    private static final int ARCHIVE_PORT = Integer.getInteger("archivePort", 8800);
    private static final int OTHERS_FROM = 3;
    private static final Signature SIGNATURE = Signature.of(new byte[Signature.BYTES]);

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] nextNumbers = new int[MEMBERS];
    private final ScriptedNode node;
    private final List<String> command;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();

    private StatementBenchmark(ScriptedNode node, List<String> command) {
        this.node = node;
        this.command = command;
    }

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        var budget = new ApiBudget(256 << 20, 512, ScriptedNode.UPLINK_BYTES_PER_SECOND, () -> 0, () -> false);
        var node = new ScriptedNode(
                MEMBERS,
                Optional.empty(),
                budget,
                Cadence.STANDARD,
                100_000_000,
                RocksStore.open(folder.resolve("ledger")),
                Executors.newSingleThreadExecutor());
        new StatementBenchmark(node, List.of(arguments).subList(2, arguments.length))
                .run(new FolderStore(folder.resolve("archive")), (int)
                        (1e6 * Double.parseDouble(arguments[1]) / BLOCK_ACTIONS));
        Runtime.getRuntime().halt(0);
    }

    private void run(FolderStore store, int blocks) throws Exception {
        var archive = new LineArchive(store, new OwnState(), LineArchive.Shape.STANDARD);
        long startMillis = System.currentTimeMillis() - 1000L * blocks;
        CompletableFuture<?> archiving = CompletableFuture.completedFuture(null);
        for (int block = 0; block < blocks; block++) {
            node.timeMillis = startMillis + 1000L * block;
            order((block + 1L) * MEMBERS_LINES / blocks - (long) block * MEMBERS_LINES / blocks);
            if ((block + 1) % Segment.BLOCKS == 0) {
                archiving.join();
                archiving = CompletableFuture.runAsync(() -> archive.add(
                        archive.height(), node.ledger.blocks(archive.height() + 1, Segment.BLOCKS, Long.MAX_VALUE)));
            }
        }
        archiving.join();
        var middle = new Statement.Period(startMillis + 400L * blocks, startMillis + 500L * blocks);
        var _ = writer.scheduleAtFixedRate(this::idle, 0, 1, TimeUnit.SECONDS);
        measure("on the node", middle);

        var _ = new ArchiveServer(store, Address.loopback(ARCHIVE_PORT));
        writer.submit(() -> release(archive.height())).get();
        measure("in the archive", middle);

        var _ = writer.scheduleAtFixedRate(() -> order(0), 0, 200, TimeUnit.MILLISECONDS);
        follow("&account=" + TREASURY);
        follow("");
    }

    private void idle() {
        node.timeMillis = System.currentTimeMillis();
        node.order(List.of());
    }

    private void order(long membersLines) {
        var actions = new ArrayList<Action>();
        while (actions.size() < BLOCK_ACTIONS) {
            int payer = actions.size() % 14 == 13 ? (int) TREASURY : random.nextInt(OTHERS_FROM, MEMBERS);
            long payee = actions.size() < membersLines ? MEMBER : random.nextInt(OTHERS_FROM, MEMBERS);
            actions.add(Action.create(
                    node.network,
                    payer,
                    ScriptedNode.KEY.publicKey(),
                    nextNumbers[payer]++,
                    Action.NO_EXPIRY,
                    new Operation.Transfer(payee, 1),
                    _ -> SIGNATURE));
        }
        node.order(actions);
    }

    /** The operators list the archive, it attests, and at the next checkpoint the node drops what it holds. */
    private void release(long height) {
        for (Change change :
                List.of(new Change.SetArchive(0, "http://127.0.0.1:" + ARCHIVE_PORT), new Change.RequireArchives(1))) {
            long proposal = node.ledger.governance().proposalCount();
            node.order(List.of(
                    node.sign(MEMBERS, new Operation.Propose(change)),
                    node.sign(MEMBERS + 1, new Operation.Approve(proposal, change)),
                    node.sign(MEMBERS + 2, new Operation.Approve(proposal, change)),
                    node.sign(MEMBERS, new Operation.Enact(proposal, change))));
        }
        node.order(List.of(node.sign(0, node.attestation(new Reach(height, 0)))));
        IntStream.rangeClosed(0, Cadence.STANDARD.actionsPerCheckpoint() / BLOCK_ACTIONS)
                .forEach(_ -> order(0));
        node.ledger.sync();
        if (node.ledger.lines().volumeAt(1).isPresent()) {
            throw new IllegalStateException("the node still has its first lines");
        }
    }

    private void measure(String where, Statement.Period middle) throws IOException, InterruptedException {
        System.out.println("lines " + where + ", at position "
                + node.ledger.certified().header().position());
        try (var client = new LedgerClient(node.network, List.of(node.api.address()))) {
            for (int run = 0; run < 3; run++) {
                time("a member", () -> Statement.of(client, MEMBER, Statement.Period.ALL));
                time("a treasury", () -> Statement.of(client, TREASURY, Statement.Period.ALL));
                time("a tenth of that, from the middle", () -> Statement.of(client, TREASURY, middle));
            }
        }
        if (!command.isEmpty()) {
            var other = new ProcessBuilder(command).inheritIO();
            other.environment().putAll(Map.of("COMMONS_NODE", url(), "COMMONS_NETWORK", node.network.toString()));
            other.start().waitFor();
        }
    }

    private static void time(String whose, Supplier<Statement> statement) {
        long startNanos = System.nanoTime();
        long lines = statement.get().entries().count();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf("  %s: %,d lines in %.3f s, %,.0f a second%n", whose, lines, seconds, lines / seconds);
    }

    /** It begins ten seconds behind, and only counts the events. */
    private void follow(String filter) throws IOException {
        long first = node.ledger.certified().header().position();
        long position = first - 400_000;
        long entries = 0;
        long bytes = 0;
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        try (var feed = new BufferedReader(new InputStreamReader(
                URI.create(url() + "/v1/feed?after=" + position + filter)
                        .toURL()
                        .openStream(),
                UTF_8))) {
            for (String line;
                    System.nanoTime() < endNanos && (line = feed.readLine()) != null;
                    bytes += line.length()) {
                position = line.startsWith("id: ") ? Long.parseLong(line.substring(4)) : position;
                entries += line.contains("\"path\"") ? 1 : 0;
            }
        }
        long newest = node.ledger.certified().header().position();
        System.out.printf(
                "feed%s: %,d entries a second of %d bytes, while %,d were ordered; it ends %,d positions behind%n",
                filter, entries / 20, bytes / entries, (newest - first) / 20, newest - position);
    }

    private String url() {
        return "http://127.0.0.1:" + node.api.address().getPort();
    }

    private final class OwnState implements LineArchive.Network {
        @Override
        public Answer account(long account, long minPosition) {
            return node.ledger.read(new Query.OfAccount(account));
        }

        @Override
        public List<Block> blocksFrom(long height) {
            throw new IllegalStateException("nothing is damaged");
        }

        @Override
        public LineChain chainAt(long account, long position) {
            throw new IllegalStateException("there is no gap");
        }
    }
}
