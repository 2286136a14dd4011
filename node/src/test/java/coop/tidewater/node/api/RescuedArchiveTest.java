package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rescue gives up blocks and pages that the archive has taken. Two nodes stand for the network before it and after it. */
class RescuedArchiveTest extends WithAnArchive {
    private static final long RESTART = Segment.BLOCKS + 10;

    private ScriptedNode before;
    private ScriptedNode after;
    private CertifiedHeader firstGivenUp;

    /** One segment and one page are common. Two more segments and three pages are given up. */
    @BeforeEach
    void split() throws IOException {
        start(new ScriptedNode());
        before = node;
        after = closedAfterwards(ScriptedNode.keepingLittle());
        List<Action> common = posts(Post.PER_PAGE + 50, "common");
        for (ScriptedNode each : List.of(after, before)) {
            node = each;
            listTheArchive();
            each.order(common);
            passTo(RESTART - 1);
        }
        firstGivenUp = before.order(List.of(before.payment(1))).block();
        before.order(posts(3 * Post.PER_PAGE, "given up"));
        passTo(3 * Segment.BLOCKS);
    }

    private List<Action> posts(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(_ -> node.sign(0, Operation.Publish.of(ScriptedNode.SQUARE, text.getBytes(UTF_8))))
                .toList();
    }

    /** The true history gets as high, and has fewer positions and pages. */
    private Receipt rescue() {
        node = after;
        BlockHeader restart = after.ledger.restart(Hash.ZERO).header();
        after.api.certified(after.ledger.certify(after.signed(restart, 3)));
        assertThat(restart.height()).isEqualTo(RESTART);
        Receipt paid = after.order(List.of(after.payment(2))).receipt(0);
        posts(Post.PER_PAGE + 50, "signed only to pass the numbers");
        after.order(posts(Post.PER_PAGE, "true"));
        passTo(3 * Segment.BLOCKS + 1);
        return paid;
    }

    @Test
    void anArchiveThatIsStartedAgainGoesBack() throws Exception {
        assertThat(caughtUp().held()).isEqualTo(new Reach(3 * Segment.BLOCKS, 4));
        Receipt paid = rescue();
        client = clientOf(after);

        Archiver archiver = caughtUp();

        assertThat(archiver.held()).isEqualTo(new Reach(3 * Segment.BLOCKS, 2));
        assertHoldsOnlyTheTrueHistory();
        attestAndDrop(archiver);
        try (var http = HttpClient.newHttpClient()) {
            URI entry =
                    URI.create("http://127.0.0.1:" + after.api.address().getPort() + "/v1/entries/" + paid.position());
            assertThat(http.send(HttpRequest.newBuilder(entry).build(), BodyHandlers.discarding())
                            .statusCode())
                    .as("the first request is not refused")
                    .isEqualTo(200);
        }
        assertThat(receiptAt(paid)).isEqualTo(paid);
        assertThat(keptOf(1)).contains(firstGivenUp);

        archive.onWrite = name -> assertThat(name).as("it goes back only once").doesNotStartWith("lines/");
        caughtUp();
    }

    /** Its client has seen a position that no node has any more. */
    @Test
    void oneThatRunsThroughItAttestsToNothingThatWasGivenUp() throws Exception {
        LedgerClient ofBoth = clientOf(before, after);
        var attested = new CompletableFuture<Reach>();
        var running = new Archiver(
                archive,
                Optional.empty(),
                ofBoth,
                Optional.of(new Archiver.Attester(ARCHIVIST, ScriptedNode.operatorKey(1), Duration.ZERO, action -> {
                    if (action.operation() instanceof Operation.Attest(var _, Reach reach)
                            && ofBoth.verifier().rosterCount() > 1
                            && reach.height() > RESTART) {
                        attested.complete(reach);
                    }
                })));
        ofBoth.haveSeen(before.ledger.certified().header().position());
        running.catchUp();
        opened.remove(before);
        before.close();
        rescue();

        closedAfterwards(running.start());

        assertThat(attested.get(120, TimeUnit.SECONDS).pages()).isLessThanOrEqualTo(2);
        while (!running.held().equals(new Reach(3 * Segment.BLOCKS, 2))) {
            Thread.sleep(20);
        }
        running.close();
        assertHoldsOnlyTheTrueHistory();
    }

    @Test
    void aStoreThatFailsWhileItGoesBackCostsNoGivenUpBlock() {
        caughtUp();
        rescue();
        client = clientOf(after);
        archive.onRead = name -> {
            if (name.equals(Segment.nameOf(1))) {
                throw new UncheckedIOException(new IOException("503 SlowDown"));
            }
        };
        archive.onWrite = name -> {
            if (name.contains("passed")) {
                archive.onRead = _ -> {};
            }
        };
        var _ = catchThrowable(this::caughtUp);
        archive.onRead = _ -> {};

        caughtUp();

        assertThat(keptOf(1)).contains(firstGivenUp);
        assertHoldsOnlyTheTrueHistory();
    }

    @Test
    void givenUpBlocksAreKeptThoughTheirSegmentWasNotWhole() throws Exception {
        CertifiedHeader newest = before.order(List.of(before.payment(1))).block();
        Archiver running =
                closedAfterwards(new Archiver(archive, Optional.empty(), clientOf(before, after), Optional.empty()));
        running.catchUp();
        opened.remove(before);
        before.close();
        rescue();

        running.start();

        while (archive.names().stream().noneMatch(name -> name.contains("passed"))) {
            Thread.sleep(20);
        }
        assertThat(keptOf(3)).containsExactly(newest);
    }

    private List<CertifiedHeader> keptOf(long segment) {
        return new Segment(
                        (name, offset, length) -> archive.range("restarts/000000000/" + name, offset, length), segment)
                .allBlocks().stream().map(Block::certified).toList();
    }

    @Test
    void aCrashAtAnyWriteOfGoingBackChangesNothing() {
        caughtUp();
        rescue();
        client = clientOf(after);

        for (int allowed = 0; archive.names().stream().noneMatch(name -> name.contains("passed")); allowed++) {
            var left = new AtomicInteger(allowed);
            archive.onWrite = _ -> {
                if (left.getAndDecrement() <= 0) {
                    throw new IllegalStateException("a crash");
                }
            };
            var _ = catchThrowable(this::caughtUp);
        }
        archive.onWrite = _ -> {};
        caughtUp();

        assertHoldsOnlyTheTrueHistory();
    }

    /** The second rescue begins from a disk that turned up after the first, so its restart comes later than all that the archive holds. */
    @Test
    void itGoesBackToBeforeARescueThatIsItselfGivenUp() {
        rescue();
        client = clientOf(after);
        caughtUp();

        node = before;
        giveUpTheEndOfAnEpochToo();
        client = clientOf(before);

        assertThat(caughtUp().held()).isEqualTo(new Reach(5 * Segment.BLOCKS, 4));
        assertThat(new Segment(archive, 1).allBlocks()).map(Block::certified).contains(firstGivenUp);
        assertThat(audit().linesHeight()).isEqualTo(5 * Segment.BLOCKS);
    }

    /** That is the same, but for the list of restarts at its end. */
    @Test
    void itResumesFromVersion1sProgressAndStillGoesBack() {
        Reach held = caughtUp().held();
        byte[] progress = Checksum.removed(archive.bytesOf("progress"));
        archive.put("progress", Checksum.added(Arrays.copyOf(progress, progress.length - 1)));
        assertThat(newArchiver().held()).isEqualTo(held);

        rescue();
        client = clientOf(after);
        caughtUp();
        assertHoldsOnlyTheTrueHistory();
    }

    /** Its last segment is all of an epoch whose number and keys the true history has too. */
    private void giveUpTheEndOfAnEpochToo() {
        before.api.certified(before.ledger.certify(
                before.signed(before.ledger.restart(Hash.ZERO).header(), 3)));
        passTo(5 * Segment.BLOCKS);
    }

    @Test
    void oneThatIsStartedAgainDropsTheBlocksOfAnAbandonedEpoch() {
        giveUpTheEndOfAnEpochToo();
        caughtUp();
        CertifiedHeader abandoned = before.ledger.certified().certified().orElseThrow();
        rescue();
        passTo(5 * Segment.BLOCKS);
        client = clientOf(after);

        caughtUp();

        assertThat(new Segment(archive, 4).allBlocks().getLast().header())
                .isEqualTo(after.ledger.certified().header());
        assertThat(keptOf(4)).contains(abandoned);
        assertThat(audit().linesHeight()).isEqualTo(5 * Segment.BLOCKS);
    }

    /** Its client knows another end of the first epoch. */
    @Test
    void oneThatRunsThroughItNeitherAttestsToAnAbandonedEpochNorBuildsOnIt() throws Exception {
        giveUpTheEndOfAnEpochToo();
        var heldWhenAttesting = new CompletableFuture<BlockHeader>();
        var running = closedAfterwards(new Archiver(
                archive,
                Optional.empty(),
                clientOf(before, after),
                Optional.of(new Archiver.Attester(ARCHIVIST, ScriptedNode.operatorKey(1), Duration.ZERO, action -> {
                    if (action.operation() instanceof Operation.Attest attest
                            && attest.held().height() == 5 * Segment.BLOCKS) {
                        heldWhenAttesting.complete(
                                new Segment(archive, 4).allBlocks().getLast().header());
                    }
                }))));
        pay();
        running.catchUp();
        opened.remove(before);
        before.close();
        after.timeMillis++;
        rescue();
        after.order(posts(3 * Post.PER_PAGE, "true"));
        passTo(5 * Segment.BLOCKS + 2);

        running.start();

        assertThat(heldWhenAttesting.get(30, TimeUnit.SECONDS))
                .isEqualTo(after.ledger.blocks(5 * Segment.BLOCKS, 0).getFirst().header());
        assertThat(archive.names())
                .filteredOn(name -> !name.startsWith("restarts/"))
                .noneMatch(name -> new String(archive.bytesOf(name), ISO_8859_1).contains("given up"));
        assertThat(LongStream.range(0, 5)
                        .boxed()
                        .flatMap(segment -> new Segment(archive, segment).allBlocks().stream()))
                .allMatch(after.ledger.lineage()::certifies);
    }

    @Test
    void norIsABlockOfAnAbandonedEpochBelieved() {
        giveUpTheEndOfAnEpochToo();
        rescue();
        var verifier = new Verifier(after.network);
        verifier.learn(after.ledger.genesis());
        verifier.learn(after.ledger.epochChanges(0, 1).getFirst());

        assertThat(verifier.verified(before.ledger.certified().certified().orElseThrow()))
                .isEmpty();
    }

    private void assertHoldsOnlyTheTrueHistory() {
        assertThat(audit().pages()).isEqualTo(2);
        assertThat(audit().linesHeight()).isEqualTo(3 * Segment.BLOCKS);
        assertThat(archive.names())
                .doesNotContain(ArchivedPosts.pageName(2), ArchivedPosts.pageName(3))
                .noneMatch(name -> new String(archive.bytesOf(name), ISO_8859_1).contains("given up"));
    }

    @Test
    void noBlockThatWasGivenUpIsBelievedAnyMore() {
        rescue();
        CertifiedHeader later = before.ledger.certified().certified().orElseThrow();
        var verifier = new Verifier(after.network);
        verifier.learn(after.ledger.genesis());
        assertThat(verifier.verified(later)).isPresent();

        verifier.learn(after.ledger.epochChanges(0, 1).getFirst());

        assertThat(verifier.verified(firstGivenUp)).isEmpty();
        assertThat(verifier.verified(later)).isEmpty();
        assertThat(after.ledger.lineage().certifies(Anchor.of(firstGivenUp))).isFalse();
        assertThat(verifier.verified(after.ledger.epochChanges(0, 1).getFirst().lastBlock()))
                .isPresent();
    }

    @Test
    void norDoesANodeTakeOneFromAnArchive() {
        caughtUp();
        rescue();

        assertThatThrownBy(() -> after.ledger.checkBlockIn(archive, RESTART, new SplittableRandom(1)))
                .hasMessageContaining("is not the certified one");
    }
}
