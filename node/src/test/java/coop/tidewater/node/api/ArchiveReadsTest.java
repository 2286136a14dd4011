package coop.tidewater.node.api;

import static coop.tidewater.node.api.ScriptedNode.failureOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.ledger.lines.OldLines;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.node.FreePorts;
import coop.tidewater.node.api.read.HeldReads;
import coop.tidewater.node.api.read.Lookups;
import coop.tidewater.node.api.read.OldBlocks;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.archive.ArchiveAudit;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.ArchiveServer;
import coop.tidewater.node.archive.ArchiveWatch;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.HttpArchive;
import coop.tidewater.node.archive.ListedArchives;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that keeps as little as it can, a real archiver, and two archives of which the second is made to lie. */
@Timeout(120)
class ArchiveReadsTest {
    private static final int MEMBERS = 8;
    private static final long HONEST = MEMBERS + 1;
    private static final long LIAR = MEMBERS + 2;
    private static final Reach HELD = new Reach(2 * Segment.BLOCKS, 1);

    private final MemoryArchive honest = new MemoryArchive();
    private final MemoryArchive liar = new MemoryArchive();
    private final Map<String, ArchiveServer> servers = new LinkedHashMap<>();
    private ScriptedNode node;
    private LedgerClient client;
    private NodeClient direct;
    private Receipts payments;
    private Hash hashInTheMiddle;

    @BeforeEach
    void archiveAndDrop() throws IOException {
        node = ScriptedNode.keepingLittle();
        client = new LedgerClient(node.network, List.of(node.api.address()));
        direct = client.nodes().getFirst();
        payments = node.order(List.of(node.payment(0), node.payment(0), node.payment(0)));
        hashInTheMiddle = direct.stateHashAt(2).join();
        node.order(IntStream.range(1, Post.PER_PAGE)
                .mapToObj(i ->
                        node.sign(0, Operation.Publish.of(ScriptedNode.SQUARE, ("post " + i + ".").getBytes(UTF_8))))
                .toList());
        list(HONEST, honest);
        list(LIAR, liar);
        vote(new Change.RequireArchives(2));
        node.admitAnotherSeat();
        pass(HELD.height() - node.ledger.applied().height());

        var archiver = new Archiver(honest, Optional.empty(), client, Optional.empty());
        archiver.catchUp();
        assertThat(archiver.held()).isEqualTo(HELD);
        honest.names().forEach(name -> liar.put(name, honest.get(name).orElseThrow()));
        node.order(List.of(node.sign(HONEST, node.attestation(HELD)), node.sign(LIAR, node.attestation(HELD))));
        pass(Ledger.MIN_SNAPSHOTS + 1);
        assertThat(node.ledger.blocks(1, 1)).isEmpty();
    }

    @AfterEach
    void stop() {
        client.close();
        servers.values().forEach(ArchiveServer::close);
        node.close();
    }

    @Test
    void aNodeServesWhatItDroppedPastALiarAndOtherwiseSaysWhereToLook() {
        replace(liar, ArchivedPosts.pageName(0), "post 7.", "past 7.");
        liar.put(Segment.nameOf(0), honest.get(Segment.nameOf(1)).orElseThrow());
        for (int tries = 0; tries < 8; tries++) {
            assertThat(direct.read(new Query.OfPost(7), 0)
                            .join()
                            .value()
                            .orElseThrow()
                            .text())
                    .asString()
                    .isEqualTo("post 7.");
            assertThat(direct.block(1).join().header())
                    .isEqualTo(payments.block().header());
            assertThat(direct.stateHashAt(2).join()).isEqualTo(hashInTheMiddle);
        }

        honest.names().forEach(honest::delete);
        for (var request : List.of(direct.read(new Query.OfPost(7), 0), direct.blocks(1), direct.stateHashAt(2))) {
            assertThat(failureOf(request).code()).isEqualTo(Problem.Code.ARCHIVED);
            assertThat(failureOf(request))
                    .hasMessageContainingAll(servers.keySet().toArray(String[]::new));
        }
    }

    @Test
    void oldReadsThatComeOneByOneShareAFewThreads() {
        long before = threadsForOldReads();
        for (int read = 0; read < 20; read++) {
            direct.read(new Query.OfPost(7), 0).join();
            direct.block(1).join();
        }

        assertThat(threadsForOldReads()).isPositive().isLessThan(before + 10);
    }

    private static long threadsForOldReads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("api-(archives|old-posts).*"))
                .count();
    }

    @Test
    void aStatementAndAnOldReceiptComePastAnArchiveThatChangedALine() {
        // The time of the first block, 1,000 ms, and then the number of the first action plus one.
        String part = "lines/0/000000000064/part-0";
        replace(liar, part, "\u00e8\u0007\u0001", "\u00e9\u0007\u0001");
        assertThat(liar.get(part).orElseThrow()).isNotEqualTo(honest.get(part).orElseThrow());
        assertThat(node.ledger.lines().volumeAt(1)).isEmpty();
        for (int tries = 0; tries < 8; tries++) {
            assertThat(Statement.of(client, 0, Statement.Period.ALL, present(0)).entries())
                    .hasSize(3 + Post.PER_PAGE - 1);
            assertThat(client.entryOf(0, 1).join().receipt()).isEqualTo(payments.receipt(1));
        }
        assertThatThrownBy(() -> audit(liar)).hasMessageContaining("the statements' lines");

        honest.names().forEach(honest::delete);
        try (var impatient = new LedgerClient(
                node.network, List.of(node.api.address()), Patience.STANDARD.givingUpAfter(Duration.ofSeconds(2)))) {
            assertThatThrownBy(() -> Statement.of(impatient, 0, Statement.Period.ALL, present(0))
                            .read(_ -> {}))
                    .hasMessageContainingAll(servers.keySet().toArray(String[]::new));
        }
    }

    @Test
    void aNodeThatSkippedAnActionsBlockFindsItsReceiptInAnArchive() throws IOException {
        Action paid = Action.sign(node.network, 0, ScriptedNode.KEY, 1, new Operation.Transfer(1, 1));
        Action rival = Action.sign(node.network, 0, ScriptedNode.KEY, 1, new Operation.Transfer(2, 1));
        try (var restored = ScriptedNode.keepingLittle();
                var ofRestored = new LedgerClient(node.network, List.of(restored.api.address()))) {
            takeSnapshot(restored.ledger);
            assertThat(restored.ledger.lacksRecentReceipts()).isTrue();
            NodeClient asked = ofRestored.nodes().getFirst();

            assertThat(asked.submit(paid).join()).isEqualTo(payments.receipt(1));
            assertThat(failureOf(asked.submit(rival)).code()).isEqualTo(Problem.Code.ALREADY_USED);

            Stream.of(honest, liar).forEach(archive -> archive.names().forEach(archive::delete));
            Action other = Action.sign(node.network, 0, ScriptedNode.KEY, 2, new Operation.Transfer(1, 1));
            assertThat(failureOf(asked.submit(other)).code()).isEqualTo(Problem.Code.OUTCOME_UNKNOWN);

            fillIn(restored.ledger);
            assertThat(failureOf(asked.submit(other)).code()).isEqualTo(Problem.Code.ALREADY_USED);
        }
    }

    /** The seats' shards have no tables of numbers, so their volumes are read one by one. */
    @Test
    void alsoIfTheSearchTakesSeconds() throws IOException {
        var withoutTables = new ArchiveReader() {
            @Override
            public Optional<byte[]> range(String name, long offset, int length) {
                return honest.range(name, offset, length);
            }

            @Override
            public OldLines lines() {
                return honest.lines()::volumeAt;
            }
        };
        var source = new ArchiveSource() {
            @Override
            public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
                return readAndVerify.apply(withoutTables);
            }
        };
        try (var restored = ScriptedNode.keepingLittle()) {
            takeSnapshot(restored.ledger);
            fillIn(restored.ledger);
            ThreadLocal<AtomicLong> looks = ThreadLocal.withInitial(AtomicLong::new);
            restored.clock =
                    () -> Duration.ofSeconds(looks.get().incrementAndGet()).toNanos();
            var reads = new Reads(
                    restored.ledger,
                    restored,
                    new HeldReads(restored.ledger, Runnable::run),
                    () -> 0,
                    new OldBlocks(() -> 0));

            assertThat(reads.with(source)
                            .finalWordOn(
                                    Action.sign(node.network, 0, ScriptedNode.KEY, 1, new Operation.Transfer(1, 1))))
                    .containsInstanceOf(Response.Receipted.class);
        }
    }

    /** One connection's actions take turns at the archives, and each read of one that hangs takes three seconds: five minutes for these. */
    @Test
    void anArchiveThatHangsHoldsUpOnlyTheFirstOfALineOfResubmissions() throws IOException {
        try (var hanging = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
                var restored = ScriptedNode.keepingLittle();
                var ofRestored = new LedgerClient(node.network, List.of(restored.api.address()))) {
            vote(new Change.SetArchive(HONEST, "http://127.0.0.1:" + hanging.getLocalPort()));
            liar.names().forEach(liar::delete);
            takeSnapshot(restored.ledger);
            fillIn(restored.ledger);

            List<CompletableFuture<Receipt>> line = IntStream.range(0, 100)
                    .mapToObj(number ->
                            Action.sign(node.network, 0, ScriptedNode.KEY, number, new Operation.Transfer(1, 1)))
                    .map(ofRestored.nodes().getFirst()::submit)
                    .toList();

            assertThat(line)
                    .allSatisfy(answer -> assertThat(failureOf(answer).code()).isEqualTo(Problem.Code.ALREADY_USED));
        }
    }

    private void fillIn(Ledger ledger) {
        for (Optional<Arrears.Gap> gap; (gap = ledger.arrears().gap()).isPresent(); ) {
            ledger.checkSkipped(node.ledger.blocks(gap.get().firstHeight(), 1).getFirst())
                    .keep();
        }
    }

    private void takeSnapshot(Ledger ledger) {
        ledger.restore(node.ledger.snapshots().getFirst(), node.ledger.epochChanges(0, 1));
        while (ledger.isRestoring()) {
            ledger.takeShortfall()
                    .pieces()
                    .forEach(id -> ledger.take(id, node.ledger.piece(id).orElseThrow()));
        }
    }

    @Test
    void anOldPeriodBeginsFromAnArchivesProofButNotFromAForgedOne() {
        var network = new LineArchive.Network() {
            @Override
            public Answer account(long account, long minPosition) {
                return node.ledger.read(new Query.OfAccount(account));
            }

            @Override
            public LineChain chainAt(long account, long position) {
                throw new IllegalStateException("there is no gap");
            }

            @Override
            public List<Block> blocksFrom(long height) {
                throw new IllegalStateException("nothing is damaged");
            }
        };
        var store = new MemoryArchive();
        var everyVolumeIsFinal = new LineArchive(store, network, new LineArchive.Shape(1, 1));
        everyVolumeIsFinal.add(0, new Segment(honest, 0).allBlocks());
        long provedHeight = node.ledger.certified().header().height();
        node.order(List.of(node.payment(0)));
        var lookups = new Lookups(
                node.ledger,
                new ArchiveSource() {
                    @Override
                    public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
                        return readAndVerify.apply(store);
                    }
                },
                System::nanoTime);
        var request = new Request.AccountSince(0, node.timeMillis);

        assertThat(((Response.Value) lookups.answer(request)).anchor().header().height())
                .isEqualTo(provedHeight);

        Answer truth = ((Response.Value) lookups.answer(request)).answer();
        var out = new Encoder();
        new Answer(truth.proof(), Anchor.of(node.signed(truth.anchor().header(), 2))).encode(out);
        store.put("lines/2/000000000064/proofs", out.toBytes());
        assertThatThrownBy(() -> lookups.answer(request)).isInstanceOf(UnprovedException.class);
    }

    private Reading<Account> present(long account) {
        return client.readNewest(new Query.OfAccount(account)).join();
    }

    @Test
    void noJunkInAnArchivesIndexGetsFurtherThanTheNextArchive() {
        var random = new SplittableRandom(1);
        var source = new ListedArchives(node.ledger, ArchivePasses.NONE);
        byte[] segment = honest.get(Segment.nameOf(0)).orElseThrow();
        for (int tries = 0; tries < 100; tries++) {
            byte[] junk = segment.clone();
            junk[random.nextInt(1200)] = (byte) random.nextInt();
            liar.put(Segment.nameOf(0), junk);
            assertThat(node.ledger
                            .blockAt(2, new ListedArchives(node.ledger, ArchivePasses.NONE))
                            .orElseThrow()
                            .header())
                    .isEqualTo(payments.block().header());
        }
        assertThatThrownBy(() -> source.fromAny("anything", _ -> Math.toIntExact(Long.MAX_VALUE)))
                .isInstanceOf(ArchivedException.class);
    }

    @Test
    void theWatchNoticesAnArchiveThatLiesLosesOrVanishesAndAStall() {
        var watch = new ArchiveWatch(node.ledger, HttpArchive::new, new SplittableRandom(1));
        assertThat(failingAfterSomeChecks(watch)).isEmpty();

        replace(liar, ArchivedPosts.pageName(0), "post 7.", "past 7.");
        assertThat(failingAfterSomeChecks(watch)).containsExactly(LIAR);
        liar.put(
                ArchivedPosts.pageName(0), honest.get(ArchivedPosts.pageName(0)).orElseThrow());
        assertThat(failingAfterSomeChecks(watch)).isEmpty();

        liar.delete(Segment.nameOf(1));
        assertThat(failingAfterSomeChecks(watch)).containsExactly(LIAR);
        servers.values().iterator().next().close();
        assertThat(failingAfterSomeChecks(watch)).containsExactly(HONEST, LIAR);

        for (int minutes = 20; minutes <= 60; minutes += 20) {
            assertThat(watch.isStalled()).isFalse();
            node.timeMillis += Duration.ofMinutes(20).toMillis();
            pass(1);
            watch.check();
        }
        assertThat(watch.isStalled()).isTrue();
    }

    @Test
    void anArchiveMendsItselfThroughTheNodesAndAnAuditFindsWhatIsWrong() {
        assertThat(audit(liar).blocks().blocks()).isEqualTo(HELD.height());
        liar.delete(Segment.nameOf(1));
        assertThatThrownBy(() -> audit(liar)).hasMessageContaining("the blocks from 65");
        replace(liar, ArchivedPosts.pageName(0), "post 7.", "past 7.");
        var archiver = new Archiver(liar, Optional.empty(), client, Optional.empty());
        archiver.scrub(0);
        assertThat(audit(liar).pages()).isOne();

        node.order(List.of(node.sign(0, client.erasureOf(7).join())));
        pass(Segment.BLOCKS);
        archiver.catchUp();
        assertThat(new String(liar.get(ArchivedPosts.pageName(0)).orElseThrow(), ISO_8859_1))
                .contains("post 8.")
                .doesNotContain("post 7.");
        audit(liar);
        liar.put(
                ArchivedPosts.pageName(0), honest.get(ArchivedPosts.pageName(0)).orElseThrow());
        assertThatThrownBy(() -> audit(liar)).hasMessageContaining("still holds the text of post 7");
    }

    @Test
    void aNewArchiveLeavesOutOnlyWhatIsLostAndWaived() {
        Stream.of(honest, liar).forEach(archive -> archive.names().forEach(archive::delete));
        try (var impatient = new LedgerClient(
                node.network, List.of(node.api.address()), Patience.STANDARD.givingUpAfter(Duration.ofSeconds(1)))) {
            var archiver = new Archiver(honest, Optional.empty(), impatient, Optional.empty());
            assertThatThrownBy(archiver::catchUp).isInstanceOf(CompletionException.class);
            assertThat(archiver.held()).isEqualTo(Reach.NOTHING);

            vote(new Change.ReleaseHistory());
            pass(4 * Segment.BLOCKS - node.ledger.applied().height());
            archiver.catchUp();
            assertThat(archiver.held()).isEqualTo(new Reach(4 * Segment.BLOCKS, 1));
            assertThat(honest.names()).contains(Segment.nameOf(3)).doesNotContain(Segment.nameOf(0));
        }
    }

    @Test
    void aStoreGivesALongObjectWhole(@TempDir Path folder) {
        var store = new FolderStore(folder);
        store.put("long", new byte[ArchiveReader.MAX_WHOLE_BYTES + 1]);
        assertThat(store.get("long").orElseThrow()).hasSize(ArchiveReader.MAX_WHOLE_BYTES + 1);
    }

    private ArchiveAudit.Report audit(ArchiveReader archive) {
        return new ArchiveAudit(archive, node.network).run(Optional.empty());
    }

    private List<Long> failingAfterSomeChecks(ArchiveWatch watch) {
        IntStream.range(0, 12).forEach(_ -> watch.check());
        return Stream.of(HONEST, LIAR).filter(watch::isFailing).toList();
    }

    private static void replace(ArchiveStore archive, String name, String text, String other) {
        archive.put(
                name,
                new String(archive.get(name).orElseThrow(), ISO_8859_1)
                        .replace(text, other)
                        .getBytes(ISO_8859_1));
    }

    private void list(long account, ArchiveStore store) throws IOException {
        Address address = FreePorts.next();
        servers.put("http://" + address, new ArchiveServer(store, address));
        vote(new Change.SetArchive(account, "http://" + address));
    }

    private void vote(Change change) {
        long proposal = node.ledger.governance().proposalCount();
        var actions = new ArrayList<>(List.of(node.sign(MEMBERS, new Operation.Propose(change))));
        IntStream.range(1, 4)
                .forEach(id -> actions.add(node.sign(MEMBERS + id, new Operation.Approve(proposal, change))));
        actions.add(node.sign(MEMBERS, new Operation.Enact(proposal, change)));
        node.order(actions);
    }

    private void pass(long blocks) {
        LongStream.range(0, blocks).forEach(_ -> node.order(List.of()));
    }
}
