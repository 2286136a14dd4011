package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import coop.tidewater.cli.Version1Folder.Moment;
import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.LocalMove;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.Statement;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.Node;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Networks that version 1 left at any moment are carried over as {@code commons up} does it, and then run. */
@Tag("long")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Version1NetworksTest {
    /** Whatever the date, the nodes' clocks are past this, and so long past all that the fixtures hold. */
    private static final Instant LONG_AFTERWARDS = Instant.parse("2029-01-15T12:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private Version1Folder old;
    private DemoNetwork demo;
    private LedgerClient client;

    @AfterEach
    void stop() throws Exception {
        while (!running.isEmpty()) {
            running.pop().close();
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"FOUNDED", "RESCUE_SIGNED"})
    void everyReceiptPostStatementAndKeyIsStillThereAndNothingIsPaidTwice(Moment moment) throws Exception {
        resume(moment);

        for (int id : List.of(0, 3)) {
            try (LedgerClient ofOne =
                    clientOf(List.of(old.wallet().network().nodes().get(id)))) {
                awaitNewBlock(ofOne);
                old.assertPostsAreThoseOf(post -> read(ofOne, new Query.OfPost(post)));
                old.assertKeysAreThoseOf(account -> read(ofOne, new Query.OfAccount(account)));
                old.assertStatementsBeginAsIn(account ->
                        Statement.of(ofOne, account, Statement.Period.ALL).entries());
            }
        }
        for (ReceiptFile given : old.receipts()) {
            assertThat(client.submit((Action) given.transaction()).join().inclusion())
                    .isEqualTo(given.receipt().inclusion());
        }
        for (int time = 0; time < 2; time++) {
            old.drips().stream()
                    .gather(Gatherers.windowFixed(32))
                    .forEach(some -> some.stream().map(client::submit).toList().forEach(CompletableFuture::join));
            assertThat(balanceOf("bucket")).isEqualTo(old.drips().size());
        }
    }

    @Test
    void aNodeShowsAnyoneTheSealedHeadersAfterARescueUnderVersion1() throws Exception {
        resume(Moment.RESCUED);
        BlockHeader restart =
                client.verifier().lineage().orElseThrow().restartsFrom(0).getFirst();
        var question = new Encoder();
        new Request.Tagged(0, new Request.HeadersAround(restart.height() + 1), Optional.empty()).encode(question);
        HttpRequest request = HttpRequest.newBuilder(
                        client.nodes().getFirst().endpoint().uri("/v1/batch?rosters=0"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(question.toBytes()))
                .build();

        Answer answer = null;
        try (var http = HttpClient.newHttpClient()) {
            for (; answer == null; Thread.sleep(200)) {
                var frames = new Decoder(http.send(request, HttpResponse.BodyHandlers.ofByteArray())
                        .body());
                for (Anchor shown = null; frames.remaining() > 0; ) {
                    switch (Frame.decode(frames, shown)) {
                        case Frame.At(Anchor block) -> shown = block;
                        case Frame.Reply(long _, Response.Value value) -> answer = value.answer();
                        default -> {}
                    }
                }
            }
        }

        Period period = Decoder.whole(answer.proof().leaves().getFirst().record(), Period::decode);
        assertThat(Decoder.whole(answer.proof().body(), SealedHeaders::decode).open(period))
                .extracting(BlockHeader::previous)
                .contains(restart.hash(old.genesis().hash()));
    }

    @Test
    void oneThatNeverRanBeginsInVersion2() throws Exception {
        resume(Moment.FOUNDED);
        commons("pay bob 25 --as alice");

        assertThat(balanceOf("bob")).isEqualTo(1025);
    }

    /** A key signs only one restart of an epoch. The moment RESCUED is this one, finished by the old release. */
    @Test
    void oneWhoseRescueIsPartlySignedIsLeftAsItIsForTheOldReleaseToFinish() throws IOException {
        old = Version1Folder.unpack(Moment.RESCUE_SIGNED, folder.resolve("net"));
        Map<Path, Hash> before = old.contentsOf(0);
        var move = new LocalMove(
                old.path(),
                IntStream.range(0, Version1Folder.NODES).mapToObj(old::node).toList());

        assertThatThrownBy(move::carryOut).hasMessageContaining("Finish that rescue with the old release");
        // Signing and finishing go by the lock, not by the notes of the last offer.
        before.remove(Path.of("data", "rescue-notes"));
        assertThat(old.contentsOf(0)).containsAllEntriesOf(before).doesNotContainKey(Path.of("data", "version"));
    }

    @Test
    void aMembersFolderRepeatsNothingAndFinishesWhatItHadBegun() throws Exception {
        resume(Moment.STOPPED);
        long bob = balanceOf("bob");
        long carol = balanceOf("carol");

        assertThat(refused("pay bob 25 --as alice --reference Eggs")).contains("--again");
        refused("pay @net/may.csv --as fund --run bonus");
        assertThat(refused("send @net/once.action")).contains("never applied");
        assertThat(List.of(balanceOf("bob"), balanceOf("carol"))).containsExactly(bob, carol);

        assertThat(balanceOf("dana2")).isBetween(1L, 599L);
        commons("pay @net/half.csv --as mill --run half");
        assertThat(balanceOf("dana2")).isEqualTo(600);

        commons("mandate collect carol --as bob");
        assertThat(balanceOf("bob")).isEqualTo(bob + 12);

        commons("pay alice 7 --as carol --reference Jam");
        refused("pay alice 7 --as carol --reference Jam");
        assertThat(balanceOf("carol")).isEqualTo(carol - 12 - 7);
    }

    @Test
    void aRequestThatWasPaidBeforeTheMoveIsNotPaidAgainFromAnotherFolder() throws Exception {
        resume(Moment.STOPPED);
        long bob = balanceOf("bob");
        var outbox = new Outbox(client, folder.resolve("phone"));
        Function<String, Intention> paying = reference -> Intention.of(
                old.wallet().account("alice"),
                old.wallet().key("alice").secret(),
                new Operation.PayRequest(old.wallet().account("bob"), 25, reference, 0));

        var refusal = catchThrowableOfType(OutboxException.class, () -> outbox.perform(paying.apply("eggs")));
        assertThat(balanceOf("bob")).isEqualTo(bob);
        assertThatThrownBy(() -> outbox.signOnly(paying.apply("Eggs"))).isInstanceOf(OutboxException.class);

        outbox.close(outbox.perform(paying.apply("Never paid")));
        long paidAt = ((OutboxException.PaidBefore) refusal.reason()).line().position();
        outbox.close(outbox.perform(paying.apply("eggs").againAfter(paidAt)));
        assertThatThrownBy(() -> outbox.perform(paying.apply("eggs").againAfter(paidAt)))
                .isInstanceOf(OutboxException.class);
        assertThat(balanceOf("bob")).isEqualTo(bob + 50);
    }

    @Test
    void norByARowUntilItsPayerSaysThatItIsOwedAnew() throws Exception {
        resume(Moment.STOPPED);
        long bob = balanceOf("bob");
        Files.writeString(folder.resolve("bills.csv"), "account,credits,reference\n1-95,25,Milk\n1-95,25,EGGS\n");
        Files.writeString(folder.resolve("others.csv"), "account,credits,reference\n1-95,24,Eggs\n1-95,25,\n");

        assertThat(refused("pay @bills.csv --run bills --as alice"))
                .contains("under version 1", "line 3: 25 credits was paid to 1-95", "(checked)")
                .doesNotContain("line 2");
        assertThat(refused("mandate run @bills.csv --run bills --as-well --as alice"))
                .contains("under version 1");
        assertThat(balanceOf("bob")).isEqualTo(bob);

        commons("pay @others.csv --run others --as alice");
        commons("pay @bills.csv --run bills(checked) --as alice");
        assertThat(balanceOf("bob")).isEqualTo(bob + 49 + 50);
    }

    @Test
    @ExpectedToFail(
            value = "v5-payments-that-name-nothing: n-108, the ledger knows nothing of version 1's transfers",
            withExceptions = AssertionError.class)
    void norByABatchThatAProgramSignsItself() throws Exception {
        resume(Moment.STOPPED);
        long bob = balanceOf("bob");
        Member alice = client.member(0, old.wallet().key("alice").secret()).join();
        var run = new PaymentRun("bills", List.of(new Operation.Transfer(1, 25, "Eggs")));
        client.submit(alice.sign(run.batch(0))).join();

        assertThat(balanceOf("bob")).isEqualTo(bob);
    }

    @Test
    void theArchiveGoesOnAndAuditsRunTheBlocksOfBothVersions() throws Exception {
        resume(Moment.VOTED);
        commons("space create Orchard --as alice");
        long height = client.read(new Query.OfGovernance()).join().block().height();
        Member alice = client.member(0, old.wallet().key("alice").secret()).join();
        while (client.submit(alice.sign(new Operation.Transfer(1, 1)))
                        .join()
                        .block()
                        .header()
                        .height()
                < height + Segment.BLOCKS) {
            // An archive takes only whole segments.
        }
        try (var archiver =
                new Archiver(new FolderStore(demo.archiveFolder()), Optional.empty(), client, Optional.empty())) {
            archiver.catchUp();
            assertThat(archiver.held().height()).isGreaterThanOrEqualTo(height);
        }
        stop();

        for (String what :
                List.of("node0/node.conf", "node3/node.conf", "archive --founding-state @net/founding-state")) {
            assertThat(new Terminal(folder).succeeds("net", "audit @net/" + what))
                    .contains("Nothing differs")
                    .doesNotContain("Only");
        }
    }

    private void resume(Moment moment) throws Exception {
        old = Version1Folder.unpack(moment, folder.resolve("net"));
        Duration ahead = Duration.between(Instant.now(), LONG_AFTERWARDS);
        demo = new DemoNetwork(old.wallet(), ahead.isNegative() ? Duration.ZERO : ahead);
        List<NodeFolder> folders = demo.resume(old.genesis(), Terminal.freePorts(Version1Folder.NODES));
        var move = new LocalMove(old.path(), folders);
        assertThat(move.isDue(old.genesis())).isTrue();
        move.carryOut();
        var nodes = new ArrayList<Node>();
        for (NodeFolder node : folders) {
            nodes.add(Node.start(NodeConfig.read(node.configFile()), false));
            running.push(nodes.getLast());
        }
        while (!nodes.stream().allMatch(node -> node.status().isBack())) {
            Thread.sleep(50);
        }
        client = clientOf(old.wallet().network().nodes());
        running.push(client);
        awaitNewBlock(client);
        assertThat(read(client, new Query.OfGovernance()).roster().version()).isEqualTo(Version.SECOND);
    }

    /** Until then a node has only the fixture's blocks, and a read rightly fails as outdated. */
    private static void awaitNewBlock(LedgerClient from) throws InterruptedException {
        while (from.readNewest(new Query.OfGovernance()).join().block().timeMillis() < LONG_AFTERWARDS.toEpochMilli()) {
            Thread.sleep(50);
        }
    }

    private LedgerClient clientOf(List<Endpoint> nodes) {
        return LedgerClient.of(old.genesis().hash(), nodes, Patience.STANDARD.givingUpAfter(Duration.ofMinutes(1)));
    }

    private static <T> T read(LedgerClient from, Query<T> query) {
        return from.read(query).join().value().orElseThrow();
    }

    private long balanceOf(String key) {
        return client.readNewest(new Query.OfAccount(old.wallet().account(key)))
                .join()
                .value()
                .orElseThrow()
                .balance();
    }

    private void commons(String line) throws IOException {
        new Terminal(folder).succeeds("net", line);
        // It gives our client the command's position, so that no node answers it from before.
        var _ = new Outbox(client, old.wallet().path());
    }

    private String refused(String line) {
        return new Terminal(folder).fails("net", line);
    }
}
