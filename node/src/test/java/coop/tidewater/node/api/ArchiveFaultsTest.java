package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.verify.UpgradeNotice;
import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.node.archive.ArchiveAudit;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** An archive whose store fails, or which lies. */
class ArchiveFaultsTest extends WithAnArchive {
    @Test
    void anArchiveThatMeetsALaterVersionSaysOnceWhichReleaseItNeeds() throws Exception {
        start(new ScriptedNode());
        Archiver archiver = newArchiver();
        node.endEpochBy(new Change.Upgrade(Version.newest() + 1, 0));
        passTo(Segment.BLOCKS);
        var said = new ArrayList<String>();
        Logger log = Logger.getLogger(UpgradeNotice.class.getName());
        log.setFilter(record -> said.add(record.getMessage()));
        try {
            archiver.catchUp();
            archiver.catchUp();
        } finally {
            log.setFilter(null);
        }

        assertThat(said).singleElement().asString().contains("names protocol " + (Version.newest() + 1));
    }

    @Test
    void anArchiveThatCannotWriteDoesNotGoOnFillingItsHeap() throws Exception {
        start(new ScriptedNode());
        archive.onWrite = _ -> fail("No space left on device");
        Archiver archiver = newArchiver();
        // As the follower's thread does, once a second.
        for (int tries = 1; tries <= 5; tries++) {
            passTo((long) tries * Segment.BLOCKS);
            assertThatThrownBy(archiver::catchUp).hasMessageContaining("No space left");
        }
        var unsealed = Archiver.class.getDeclaredField("unsealed");
        unsealed.setAccessible(true);
        assertThat((Map<?, ?>) unsealed.get(archiver)).hasSize(Segment.BLOCKS);

        archive.onWrite = _ -> {};
        archiver.catchUp();
        assertThat(audit().linesHeight()).isEqualTo(5 * Segment.BLOCKS);
    }

    /** The nodes drop nothing that it lacks, so whoever can hold it back can fill their disks. */
    @Test
    void aNodeThatGivesOneBlockAtATimeAndJustInTimeDoesNotHoldAnArchiveBack() throws IOException {
        start(new ScriptedNode());
        passTo(4 * Segment.BLOCKS);
        var blocksGiven = new AtomicInteger();
        Host dawdler = new Host() {
            @Override
            public NodeStatus status() {
                return node.status();
            }

            @Override
            public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {}

            @Override
            public void settle(List<Item> actions) {}

            @Override
            public Optional<Response> release(Response response) {
                if (response instanceof Response.Blocks(List<Block> blocks)) {
                    blocksGiven.incrementAndGet();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                    return Optional.of(new Response.Blocks(blocks.subList(0, 1)));
                }
                return Optional.of(response);
            }
        };
        ApiServer liar = closedAfterwards(
                ApiServer.start(ScriptedNode.ANY_PORT, node.ledger, dawdler, Runnable::run, new PrometheusRegistry()));
        // The ledger's time is long past, and a client asks all nodes before it takes an old answer.
        node.timeMillis = System.currentTimeMillis();
        pay();
        client = closedAfterwards(
                new LedgerClient(node.network, List.of(liar.address(), node.api.address()), Archiver.PATIENCE));

        assertThat(caughtUp().held().height()).isEqualTo(4 * Segment.BLOCKS);
        assertThat(blocksGiven).hasValueLessThan(2 * Segment.BLOCKS);
    }

    @Test
    void aProgressThatCannotBeReadIsNotTakenForNoneAndADamagedOneIsNotBelieved() throws IOException {
        start(new ScriptedNode());
        passTo(Segment.BLOCKS);
        caughtUp();

        archive.onRead = name -> {
            if (name.equals("progress")) {
                fail("503 Slow Down");
            }
        };
        assertThatThrownBy(this::newArchiver).hasMessageContaining("Slow Down");
        archive.onRead = _ -> {};
        assertThat(newArchiver().held()).isEqualTo(new Reach(Segment.BLOCKS, 0));

        archive.flip("progress", archive.bytesOf("progress").length - 1);
        assertThat(caughtUp().held()).isEqualTo(new Reach(Segment.BLOCKS, 0));
    }

    @Test
    void anAuditFailsAnArchiveThatHasLostItsLinesOrItsProgress() throws IOException {
        start(new ScriptedNode());
        pay();
        passTo(Segment.BLOCKS);
        caughtUp();

        archive.names().stream().filter(name -> name.startsWith("lines/")).forEach(archive::delete);
        assertThatThrownBy(this::audit).hasMessageContaining("lines up to block 64");
        archive.delete("progress");
        assertThatThrownBy(this::audit).hasMessageContaining("does not say how far it goes");

        caughtUp();
        assertThat(audit().linesHeight()).isEqualTo(Segment.BLOCKS);
    }

    @Test
    void aGenesisWithAFlippedBitIsMendedAndAnotherNetworksArchiveIsLeftAlone() throws IOException {
        start(new ScriptedNode());
        passTo(Segment.BLOCKS);
        caughtUp();
        byte[] genesis = archive.bytesOf("genesis");

        archive.flip("genesis", genesis.length - 1);
        newArchiver().scrub(0);
        assertThat(archive.bytesOf("genesis")).isEqualTo(genesis);

        client = clientOf(closedAfterwards(new ScriptedNode(MEMBERS + 1)));
        assertThatThrownBy(this::newArchiver).hasMessageContaining("is not of network");
        archive.delete("progress");
        assertThatThrownBy(this::newArchiver).hasMessageContaining("is not of network");
    }

    @Test
    void aSeedsPageIsOfUseThoughOneOfItsPostsWasErasedSince() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        postPages(2, Post.NONE);
        passTo(Segment.BLOCKS);
        var backup = new Store();
        new Archiver(backup, Optional.empty(), client, Optional.empty()).catchUp();
        node.order(List.of(node.sign(0, client.erasureOf(300).join())));
        node.order(List.of(node.sign(ARCHIVIST, node.attestation(new Reach(Segment.BLOCKS, 2)))));
        dropWhatIsReleased();

        var archiver = new Archiver(archive, Optional.of(backup), client, Optional.empty());
        archiver.catchUp();

        assertThat(archiver.held().pages()).isEqualTo(2);
        assertThat(read(301)).isEqualTo(textOf(301));
        assertThat(archive.names())
                .noneMatch(name -> new String(archive.bytesOf(name), ISO_8859_1).contains("post 300."));
        assertThat(audit().pages()).isEqualTo(2);
    }

    @Test
    void anArchiveMayWriteAPageAnewInALaterEpochWhileItIsAudited() throws IOException {
        start(new ScriptedNode());
        postPages(1, Post.NONE);
        passTo(Segment.BLOCKS);
        Archiver archiver = caughtUp();
        var begun = new ArchiveAudit(archive, node.network);

        node.admitAnotherSeat();
        node.order(List.of(node.sign(0, client.erasureOf(7).join())));
        archiver.catchUp();

        assertThat(begun.run(Optional.empty()).pages()).isOne();
    }

    @Test
    void alsoIfTheAuditReadsThatPageTheMomentItIsWritten() throws IOException {
        start(new ScriptedNode());
        postPages(1, Post.NONE);
        passTo(Segment.BLOCKS);
        Archiver archiver = caughtUp();
        var heldAtWriting = new CompletableFuture<List<String>>();
        archive.onWrite = name -> {
            if (name.equals(ArchivedPosts.pageName(0))) {
                heldAtWriting.complete(archive.names());
            }
        };

        node.admitAnotherSeat();
        node.order(List.of(node.sign(0, client.erasureOf(7).join())));
        archiver.catchUp();

        assertThat(heldAtWriting.resultNow()).anyMatch(name -> name.startsWith("epochs/"));
    }

    /** As in a copy that was made while it ran. The nodes drop what it attests to. */
    @Test
    void itFillsItsHolesBeforeItFirstAttests() throws Exception {
        start(new ScriptedNode());
        listTheArchive();
        postPages(1, Post.NONE);
        passTo(2 * Segment.BLOCKS);
        caughtUp();
        List<String> lost = List.of(Segment.nameOf(1), ArchivedPosts.pageName(0));
        lost.forEach(archive::delete);
        var heldAtAttesting = new CompletableFuture<List<String>>();
        archive.onRead = name -> {
            if (name.startsWith("blocks/") && Thread.currentThread().getName().equals("archive-scrubber")) {
                heldAtAttesting.join();
            }
        };

        var attester = new Archiver.Attester(
                ARCHIVIST, ScriptedNode.operatorKey(1), Duration.ZERO, _ -> heldAtAttesting.complete(archive.names()));
        closedAfterwards(new Archiver(archive, Optional.empty(), client, Optional.of(attester)).start());
        closedAfterwards(() -> heldAtAttesting.complete(List.of()));

        assertThat(heldAtAttesting.get(60, TimeUnit.SECONDS)).containsAll(lost);
    }

    /** The scrubber never comes to the pages, and the archive goes on attesting to all of those. */
    @Test
    void andAlsoWhileItIsStuckAtASegmentThatNobodyHas() throws Exception {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        passTo(Segment.BLOCKS);
        attestAndDrop(caughtUp());
        postPages(1, Post.NONE);
        caughtUp();
        List.of(Segment.nameOf(0), ArchivedPosts.pageName(0)).forEach(archive::delete);
        var heldAtAttesting = new CompletableFuture<List<String>>();
        var attester = new Archiver.Attester(
                ARCHIVIST + 1,
                ScriptedNode.operatorKey(2),
                Duration.ZERO,
                _ -> heldAtAttesting.complete(archive.names()));
        Archiver archiver =
                closedAfterwards(new Archiver(archive, Optional.empty(), client, Optional.of(attester)).start());
        while (!archiver.held().equals(new Reach(0, 1))) {
            Thread.sleep(20);
        }

        vote(new Change.SetArchive(ARCHIVIST + 1, "http://" + address));

        assertThat(heldAtAttesting.get(60, TimeUnit.SECONDS)).contains(ArchivedPosts.pageName(0));
    }

    /** The node has halted, or lags. It knows nothing of the erasure. */
    @Test
    void aNodeThatIsBehindDoesNotBlameAnArchiveForALaterErasure() throws IOException {
        start(new ScriptedNode());
        postPages(1, Post.NONE);
        Archiver archiver = caughtUp();
        ScriptedNode behind = closedAfterwards(new ScriptedNode());
        for (Block block : node.ledger.blocks(1, Long.MAX_VALUE)) {
            behind.ledger.replay(block);
            behind.ledger.certify(block.certified());
        }
        node.order(List.of(node.sign(0, client.erasureOf(7).join())));
        archiver.catchUp();

        behind.ledger.checkPageIn(archive, 0);

        String page = ArchivedPosts.pageName(0);
        archive.flip(page, new String(archive.bytesOf(page), ISO_8859_1).indexOf("post 8."));
        assertThatThrownBy(() -> behind.ledger.checkPageIn(archive, 0)).isInstanceOf(UnprovedException.class);
    }

    /** A lying node carries a member's post and one forged item in the same event. */
    @Test
    void noBlockHoldsATextOnceItIsErased() throws IOException {
        start(new ScriptedNode());
        String text = "a text that its author will want gone";
        Action post = node.sign(0, Operation.Publish.of(ScriptedNode.SQUARE, text.getBytes(UTF_8)));
        Event event = Event.create(
                node.network,
                EpochId.first(node.network),
                new Slot(3, 0, 0),
                List.of(),
                node.timeMillis,
                Payload.of(List.of(post.toItem(), new Item(new byte[] {1}))),
                hash -> ScriptedNode.keysOf(3).nodeKey().sign(hash.bytes()));
        long number = node.order(CheckedEvent.of(event, node.ledger.committee()))
                .outcome(0)
                .created()
                .orElseThrow();
        node.order(List.of(node.sign(0, client.erasureOf(number).join())));
        passTo(Segment.BLOCKS);
        caughtUp();

        assertThat(new String(client.blocks(1).join().getFirst().body(), ISO_8859_1))
                .doesNotContain(text);
        assertThat(archive.names()).noneMatch(name -> new String(archive.bytesOf(name), ISO_8859_1).contains(text));
    }

    @Test
    void blocksAreAttestedToWhileAPageIsStillOnItsWay() throws Exception {
        start(new ScriptedNode());
        listTheArchive();
        postPages(1, Post.NONE);
        passTo(Segment.BLOCKS);
        var mayWritePages = new CompletableFuture<Void>();
        archive.onWrite = name -> {
            if (name.startsWith("posts/")) {
                mayWritePages.join();
            }
        };
        var signed = new CompletableFuture<Action>();
        var attester = new Archiver.Attester(ARCHIVIST, ScriptedNode.operatorKey(1), Duration.ZERO, signed::complete);
        closedAfterwards(new Archiver(archive, Optional.empty(), client, Optional.of(attester)).start());
        closedAfterwards(() -> mayWritePages.complete(null));

        assertThat(signed.get(60, TimeUnit.SECONDS).operation())
                .isEqualTo(node.attestation(new Reach(Segment.BLOCKS, 0)));
    }

    @Test
    void aPostWhoseTextIsLostIsNamedAndCanBeErasedAndTheArchiveThenGoesOn() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        postPages(4, 7);
        passTo(Segment.BLOCKS);
        Archiver archiver = newArchiver();
        assertThatThrownBy(archiver::catchUp).hasMessageContaining("post 7");

        var erasure = node.sign(0, client.erasureOf(7).join());
        assertThat(node.order(List.of(erasure)).outcome(0).verdict()).isEqualTo(Verdict.DONE);

        archiver.catchUp();
        assertThat(archiver.held().pages()).isEqualTo(4);
    }

    private static void fail(String why) {
        throw new UncheckedIOException(new IOException(why));
    }

    /** They are of another history, in which the payment was of 500 credits. */
    @Test
    void falseLinesFailTheAuditEvenIfTheyReachBeyondTheBlocks() throws IOException {
        node = closedAfterwards(new ScriptedNode());
        node.order(List.of(node.sign(0, new Operation.Transfer(1, 500))));
        passTo(2 * Segment.BLOCKS);
        var other = new Store();
        new Archiver(other, Optional.empty(), clientOf(node), Optional.empty()).catchUp();
        start(new ScriptedNode());
        pay();
        passTo(Segment.BLOCKS);
        caughtUp();

        other.names().stream()
                .filter(name -> name.startsWith("lines/"))
                .forEach(name -> archive.put(name, other.bytesOf(name)));

        assertThatThrownBy(this::audit)
                .isInstanceOf(Audit.Discrepancy.class)
                .hasMessageContaining("the statements' lines");
    }

    @Test
    void anArchiveThatHoldsNothingYetMendsItsGenesis() throws IOException {
        start(new ScriptedNode());
        newArchiver().scrub(0);
        byte[] genesis = archive.bytesOf("genesis");
        archive.flip("genesis", genesis.length - 1);

        newArchiver().scrub(0);

        assertThat(archive.bytesOf("genesis")).isEqualTo(genesis);
    }
}
