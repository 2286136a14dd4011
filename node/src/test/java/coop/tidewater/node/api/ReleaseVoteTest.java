package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.FreePorts;
import coop.tidewater.node.archive.ArchiveAudit;
import coop.tidewater.node.archive.ArchiveServer;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.statement.LineChain;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After a vote to release, an archive leaves out only what is lost, and all the rest is as good as ever. */
class ReleaseVoteTest extends WithAnArchive {
    private static final int SEGMENT = Segment.BLOCKS;

    @Test
    void oneLostTextDoesNotTakeAllLaterPostsWithIt() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        postPages(40, 7);
        passTo(SEGMENT - 1);
        vote(new Change.ReleaseHistory());

        caughtUp();
        dropWhatIsReleased();

        assertThat(read(Post.PER_PAGE)).isEqualTo(textOf(Post.PER_PAGE));
        assertThat(read(40 * Post.PER_PAGE - 1)).isEqualTo(textOf(40 * Post.PER_PAGE - 1));
        assertThat(audit().leftOut().pages()).hasToString("0");
    }

    @Test
    void nodesWaitForAnArchiveThatIsStillFetchingButNotForOneThatHasStopped() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        passTo(SEGMENT);
        attestAndDrop(caughtUp());
        Receipt paid = pay();
        postPages(1, Post.NONE);
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        assertThat(receiptAt(paid)).isEqualTo(paid);
        assertThat(read(7)).isEqualTo(textOf(7));

        node.timeMillis += Duration.ofMinutes(3).toMillis();
        dropWhatIsReleased();
        assertThatThrownBy(() -> receiptAt(paid)).hasMessageContaining("none gave it");
        assertThatThrownBy(() -> read(7)).hasMessageContaining("none gave it");
    }

    /** As on a node that took a snapshot, applied a few blocks, and took another. */
    @Test
    void aFewBlocksInTheMiddleOfAGapAreTakenAtOnce() throws IOException {
        var disk = new MemoryStore();
        start(new ScriptedNode(
                MEMBERS,
                Optional.empty(),
                ApiBudget.withAnyUplink(),
                Cadence.STANDARD,
                Ledger.KEEP_ALL_HISTORY,
                disk,
                Runnable::run));
        passTo(99);
        Receipt paid = pay();
        passTo(6 * SEGMENT - 1);
        vote(new Change.ReleaseHistory());
        passTo(7 * SEGMENT);
        Set<Long> kept = Set.of(100L, 101L, 110L, 300L);
        LongStream.rangeClosed(1, 5 * SEGMENT)
                .filter(height -> !kept.contains(height))
                .forEach(height -> disk.write(List.of(
                        // Pruning drops whole files, so either half of a block may outlive the other.
                        Run.of(height % 2 == 0 ? Table.BLOCK_HEADERS : Table.BLOCK_BODIES, height, new byte[0]))));

        caughtUp();

        assertThat(new Segment(archive, 1).allBlocks())
                .extracting(block -> block.header().height())
                .containsExactly(paid.block().header().height(), 101L, 110L);
        assertThat(audit().leftOut().blocks()).hasToString("1 to 99, 102 to 109, 111 to 299, 301 to 320");
    }

    @Test
    void aPageInTheMiddleOfAGapIsTakenAtOnce() throws IOException {
        start(new ScriptedNode());
        node.order(LongStream.range(1, 24L * Post.PER_PAGE)
                .mapToObj(post -> {
                    Action whole = node.sign(0, Operation.Publish.of(ScriptedNode.SQUARE, textOf(post)));
                    boolean isLost = post % Post.PER_PAGE == 7 && post / Post.PER_PAGE != 10;
                    return isLost ? Action.of(whole.bareBytes()) : whole;
                })
                .toList());
        passTo(SEGMENT - 1);
        vote(new Change.ReleaseHistory());

        caughtUp();

        assertThat(audit().leftOut().pages()).hasToString("0 to 9, 11 to 23");
    }

    @Test
    void aNodeThatIsAwayForAMomentDoesNotMakeAnArchiveGiveUp() throws IOException {
        start(new ScriptedNode());
        pay();
        passTo(4 * SEGMENT - 1);
        vote(new Change.ReleaseHistory());
        Archiver archiver = newArchiver();
        // The store is asked just before the nodes are.
        archive.onRead =
                name -> node.phase = name.equals(Segment.nameOf(0)) ? NodeStatus.Phase.CATCHING_UP : node.phase;
        assertThatThrownBy(archiver::catchUp).hasMessageContaining("catching up");
        assertThat(archiver.held()).isEqualTo(Reach.NOTHING);

        archive.onRead = _ -> {};
        node.phase = NodeStatus.Phase.SERVING;
        archiver.catchUp();
        assertThat(audit().blocks().blocks()).isEqualTo(4 * SEGMENT);
    }

    /** The archive's slow rounds are an hour apart here. One over a long gap takes as long. */
    @Test
    void whatOnlyANodeThatWasAwayHasIsTakenAsSoonAsItIsBack() throws Exception {
        start(ScriptedNode.keepingLittle());
        pay();
        passTo(3 * SEGMENT + 10);
        ScriptedNode away = closedAfterwards(new ScriptedNode());
        away.phase = NodeStatus.Phase.CATCHING_UP;
        Runnable follow = () -> node.ledger
                .blocks(away.ledger.applied().height() + 1, Long.MAX_VALUE)
                .forEach(block -> {
                    away.ledger.replay(block);
                    away.ledger.certify(block.certified());
                });
        follow.run();
        vote(new Change.ReleaseHistory());
        passTo(4 * SEGMENT);
        follow.run();
        var seldom = new Archiver.Attester(ARCHIVIST, ScriptedNode.KEY, Duration.ofHours(1), _ -> {});
        closedAfterwards(new Archiver(archive, Optional.empty(), clientOf(node, away), Optional.of(seldom)).start());
        await(() -> archive.names().contains(Segment.nameOf(3)));
        assertThat(archive.names()).doesNotContain(Segment.nameOf(0));

        away.phase = NodeStatus.Phase.SERVING;

        await(() -> LongStream.range(0, 4)
                .allMatch(segment ->
                        archive.size(Segment.nameOf(segment)).isPresent() && new Segment(archive, segment).isWhole()));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        long dueNanos = System.nanoTime() + Duration.ofSeconds(120).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - dueNanos).as("time is left").isNegative();
            Thread.sleep(20);
        }
    }

    @Test
    void anArchiveStillMendsTheBlocksThatItHeldBeforeTheVote() throws IOException {
        start(new ScriptedNode());
        passTo(2 * SEGMENT);
        Archiver archiver = caughtUp();
        vote(new Change.ReleaseHistory());
        archiver.catchUp();

        byte[] whole = archive.bytesOf(Segment.nameOf(0));
        archive.flip(Segment.nameOf(0));
        archiver.scrub(0);

        assertThat(archive.bytesOf(Segment.nameOf(0))).isEqualTo(whole);
    }

    @Test
    void damageThatNobodyCanMendCostsOnlyWhatIsDamaged() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        Receipt paid = pay();
        postPages(1, Post.NONE);
        passTo(SEGMENT);
        Archiver archiver = caughtUp();
        Operation.Erase erasure = client.erasureOf(9).join();
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();

        archive.flip(Segment.nameOf(0), 3);
        archive.flip(Segment.nameOf(0), archive.bytesOf(Segment.nameOf(0)).length - 20);
        String page = ArchivedPosts.pageName(0);
        archive.flip(page, textIn(page).indexOf("post 7."));
        archiver.scrub(0);
        node.order(List.of(node.sign(0, erasure)));
        passTo(2 * SEGMENT);
        archiver.catchUp();

        assertThat(archiver.held()).isEqualTo(new Reach(2 * SEGMENT, 1));
        assertThat(new Segment(archive, 0).allBlocks()).hasSize(SEGMENT - 1);
        assertThat(receiptAt(paid)).isEqualTo(paid);
        assertThat(read(8)).isEqualTo(textOf(8));
        assertThat(textIn(page)).doesNotContain("post 9.");
    }

    private String textIn(String name) {
        return new String(archive.bytesOf(name), ISO_8859_1);
    }

    @Test
    void thePaymentsJustAfterAVoteKeepTheirReceipts() throws IOException {
        start(ScriptedNode.keepingLittle());
        passTo(4 * SEGMENT);
        vote(new Change.ReleaseHistory());
        Receipt first = pay();
        listTheArchive();
        passTo(5 * SEGMENT);
        Receipt later = pay();
        passTo(6 * SEGMENT);

        attestAndDrop(caughtUp());

        assertThat(archive.names()).doesNotContain(Segment.nameOf(3));
        assertThat(node.ledger.blockAt(later.position())).isEmpty();
        assertThat(receiptAt(first)).isEqualTo(first);
        assertThat(receiptAt(later)).isEqualTo(later);
    }

    /** An archive that was stopped, a vote while it was, and another when it had caught up. */
    @Test
    void bothSidesOfAGapAreFoundAndAuditedAndTheGapIsNamed() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        Receipt before = pay();
        passTo(SEGMENT + 10);
        Receipt justBefore = pay();
        Archiver archiver = caughtUp();
        Receipt lost = pay();
        passTo(6 * SEGMENT + 20);
        vote(new Change.ReleaseHistory());
        passTo(7 * SEGMENT);
        long fromMillis = node.timeMillis += Duration.ofDays(1).toMillis();
        Receipt after = pay();
        passTo(8 * SEGMENT);
        archiver.catchUp();
        node.timeMillis += 1000;
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();

        assertThat(List.of(before, justBefore, after))
                .allMatch(paid -> receiptAt(paid).equals(paid));
        assertThat(ScriptedNode.failureOf(client.entryAt(lost.position())).code())
                .isEqualTo(Problem.Code.ARCHIVED);
        assertThat(statementFrom(fromMillis)).containsExactly(after.position());
        assertThatThrownBy(() -> statementFrom(1000)).hasMessageContaining("a vote has let them go");
        ArchiveAudit.Report report = audit();
        assertThat(report.leftOut().blocks()).hasToString("76 to 404");
        assertThat(report.leftOut().lines()).hasToString("76 to 405");
        assertThat(report.linesHeight()).isEqualTo(8 * SEGMENT);

        archive.delete(Segment.nameOf(7));
        assertThatThrownBy(this::audit).hasMessageContaining("the blocks from 449");
        archive.delete("waiver");
        assertThatThrownBy(this::audit).hasMessageContaining("no vote has let go");
    }

    @Test
    void linesAreNotGivenUpWhileANodeThatMayHaveThemIsSilent() throws IOException {
        start(ScriptedNode.keepingLittle());
        pay();
        passTo(SEGMENT - 5);
        vote(new Change.ReleaseHistory());
        passTo(2 * SEGMENT);
        client = closedAfterwards(new LedgerClient(
                node.network,
                List.of(node.api.address(), FreePorts.next().resolve()),
                Patience.STANDARD.givingUpAfter(Duration.ofSeconds(2))));

        assertThatThrownBy(this::caughtUp).hasMessageContaining("the lines of account");
        assertThat(archive.names()).contains(Segment.nameOf(1)).doesNotContain("lines/catalogue");
    }

    @Test
    void aLaterPeriodHasItsStatementEvenWithNoArchive() throws IOException {
        start(ScriptedNode.keepingLittle());
        pay();
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        long fromMillis = node.timeMillis += 1000;
        Receipt paid = pay();

        assertThat(node.ledger.lines().volumeAt(1)).isEmpty();
        assertThat(statementFrom(fromMillis)).containsExactly(paid.position());
        assertThatThrownBy(() -> statementFrom(1000)).hasMessageContaining("none is listed");
    }

    @Test
    void onlyABlockBetweenTheLinesAndThePeriodShowsThatTheyAreNotNeeded() throws IOException {
        start(new ScriptedNode());
        Receipt paid = pay();
        var proof = new Response.Earlier(Anchor.of(paid.block()));
        var chain = new LineChain(paid.position(), Hash.ZERO);

        assertThat(proof.answers(new Request.Lines(0, chain, node.timeMillis + 1, 1)))
                .isTrue();
        assertThat(proof.answers(new Request.Lines(0, chain, node.timeMillis, 1)))
                .isFalse();
        assertThat(proof.answers(
                        new Request.Lines(0, new LineChain(paid.position() + 1, Hash.ZERO), node.timeMillis + 1, 1)))
                .isFalse();
    }

    @Test
    void whatWasLeftOutIsTakenWhenItTurnsUpAndGetsItsLines() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        Receipt first = pay();
        postPages(2, Post.NONE);
        passTo(3 * SEGMENT);
        var away = new Store();
        new Archiver(away, Optional.empty(), client, Optional.empty()).catchUp();
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        pay();
        passTo(4 * SEGMENT);
        Archiver archiver = caughtUp();
        attestAndDrop(archiver);
        assertThat(audit().leftOut().pages()).hasToString("0 to 1");

        Address other = FreePorts.next();
        try (var _ = new ArchiveServer(away, other)) {
            vote(new Change.SetArchive(ARCHIVIST + 1, "http://" + other));
            archiver.glean(0);
        }
        vote(new Change.SetArchive(ARCHIVIST + 1, ""));

        assertThat(audit().leftOut()).isEqualTo(new ArchiveAudit.LeftOut(Gaps.NONE, Gaps.NONE, Gaps.NONE));
        assertThat(receiptAt(first)).isEqualTo(first);
        assertThat(read(300)).isEqualTo(textOf(300));
        assertThat(statementFrom(0)).hasSize(2 * Post.PER_PAGE + 1).endsWith(first.position());
    }

    /** Account 2 has a line in each gap and none between, and no node has either. */
    @Test
    void everyGapGetsItsLinesWhenItsBlocksTurnUp() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        var away = new Store();
        var awayArchiver = new Archiver(away, Optional.empty(), client, Optional.empty());
        Archiver archiver = newArchiver();
        var paid = new ArrayList<Long>();
        for (int gap = 0; gap < 2; gap++) {
            paid.add(pay().position());
            payTo(2);
            paid.add(node.ledger.applied().position());
            passTo((3L * gap + 2) * SEGMENT);
            awayArchiver.catchUp();
            vote(new Change.ReleaseHistory());
            dropWhatIsReleased();
            paid.add(pay().position());
            passTo((3L * gap + 3) * SEGMENT);
            archiver.catchUp();
            awayArchiver.catchUp();
            attestAndDrop(archiver);
        }
        assertThat(audit().leftOut().lines().stretches()).hasSize(2);

        Address other = FreePorts.next();
        away.names().stream().filter(name -> name.startsWith("lines/")).forEach(away::delete);
        try (var _ = new ArchiveServer(away, other)) {
            vote(new Change.SetArchive(ARCHIVIST + 1, "http://" + other));
            archiver.glean(0);
        }
        vote(new Change.SetArchive(ARCHIVIST + 1, ""));

        assertThat(audit().leftOut()).isEqualTo(new ArchiveAudit.LeftOut(Gaps.NONE, Gaps.NONE, Gaps.NONE));
        assertThat(statementFrom(0)).isEqualTo(paid.reversed());
    }

    @Test
    void damagedLinesAfterAGapAreWrittenAgainAndTheLaterOnesStay() throws IOException {
        start(ScriptedNode.keepingLittle());
        pay();
        passTo(SEGMENT - 1);
        vote(new Change.ReleaseHistory());
        listTheArchive();
        for (int segments = 2; segments <= 4; segments++) {
            pay();
            passTo((long) segments * SEGMENT);
        }
        attestAndDrop(caughtUp());

        for (String name : archive.names().stream()
                .filter(each -> each.startsWith("lines/"))
                .toList()) {
            byte[] whole = archive.bytesOf(name);
            archive.flip(name);
            Archiver restarted = newArchiver();
            archive.onWrite = _ -> assertThat(restarted.held().height()).isEqualTo(4 * SEGMENT);
            restarted.scrub(0);
            assertThat(archive.bytesOf(name)).as(name).isEqualTo(whole);
        }
        assertThat(client.entryOf(0, 3).join().receipt().block().header().height())
                .isEqualTo(3 * SEGMENT + 1);
        assertThat(audit().linesHeight()).isEqualTo(4 * SEGMENT);
    }

    /** No block vouches for the chain from which an account's lines go on after a gap, nor for an index. */
    @Test
    void anAuditFindsDamageAnywhereInAVolumeOfLines() throws IOException {
        archivePastAGap();

        for (String name : archive.names().stream()
                .filter(each -> each.startsWith("lines/0/"))
                .toList()) {
            for (int offset = 0; offset < archive.bytesOf(name).length; offset += 40) {
                archive.flip(name, offset);
                assertThatThrownBy(this::audit, "%s at %d", name, offset).isInstanceOf(Audit.Discrepancy.class);
                archive.flip(name, offset);
            }
        }
    }

    @Test
    void theNodesExposeAFalseChainAfterAGap() throws IOException {
        archivePastAGap();
        auditWithTheNodes();

        archive.names().stream().filter(name -> name.startsWith("lines/")).forEach(archive::delete);
        var liar = new LineArchive.Network() {
            @Override
            public LineChain chainAt(long account, long position) {
                LineChain chain = Statement.chainAt(client, account, position);
                return account == 1 ? new LineChain(chain.position(), Hash.of(textOf(0))) : chain;
            }

            @Override
            public Answer account(long account, long minPosition) {
                return node.ledger.read(new Query.OfAccount(account));
            }

            @Override
            public List<Block> blocksFrom(long height) {
                return node.ledger.blocks(height, Long.MAX_VALUE);
            }
        };
        new LineArchive(archive, liar, LineArchive.Shape.STANDARD).add(0, liar.blocksFrom(SEGMENT + 1));
        assertThat(audit().linesHeight()).as("the archive alone cannot show it").isEqualTo(2 * SEGMENT);
        assertThatThrownBy(this::auditWithTheNodes).hasMessageContaining("account 1-95 go on from a false chain");
    }

    private void auditWithTheNodes() {
        var audit = new ArchiveAudit(archive, node.network);
        audit.run(Optional.empty());
        audit.confirmChains(client);
    }

    /** Every block since the vote can be had, here from a seed. But the only node that had their lines has been replaced. */
    @Test
    void theFirstArchiveMayComeAfterAVoteAndNewDisks() throws IOException {
        start(ScriptedNode.keepingLittle());
        pay();
        passTo(SEGMENT - 1);
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        pay();
        passTo(2 * SEGMENT);
        var blocks = new Store();
        new Archiver(blocks, Optional.empty(), client, Optional.empty()).catchUp();

        var archiver = new Archiver(archive, Optional.of(blocks), clientOf(onANewDisk()), Optional.empty());
        archiver.catchUp();

        assertThat(archiver.held().height()).isEqualTo(2 * SEGMENT);
    }

    @Test
    void anArchiveWithAGapGoesOnAfterNewDisksThoughAccountsHaveBeenOpened() throws IOException {
        archivePastAGap();
        long earlier = openAnAccount();
        passTo(3 * SEGMENT);
        caughtUp();
        long later = openAnAccount();
        payTo(earlier);
        payTo(later);

        assertThatTheArchiveGoesOnAfterNewDisks();
    }

    @Test
    void anArchiveWithAGapGoesOnAfterNewDisksThoughADormantAccountIsPaid() throws IOException {
        archivePastAGap();
        payTo(2);

        assertThatTheArchiveGoesOnAfterNewDisks();
    }

    /** No outcome gives its number, so the archive asks for its chain as for a dormant one's. */
    @Test
    void anArchiveWithAGapGoesOnAfterNewDisksThoughAnOperatorHasANewAccount() throws IOException {
        archivePastAGap();
        Seat old = node.ledger.roster().seat(3);
        var seat =
                new Seat(3, old.nodeKey(), old.blockKey(), SigningKey.generate().publicKey(), old.address());
        vote(new Change.Replace(
                new Candidate(seat, ScriptedNode.keysOf(3).blockKey().provePossession())));
        long account = node.ledger.governance().operatorAccount(3).orElseThrow();
        assertThat(account).isGreaterThan(MEMBERS + 3);
        payTo(account);

        assertThatTheArchiveGoesOnAfterNewDisks();
    }

    /** The accounts 0 and 1 and the operators have lines on both sides of its end, and account 2 only in the gap. */
    private void archivePastAGap() throws IOException {
        start(ScriptedNode.keepingLittle());
        pay();
        payTo(2);
        passTo(SEGMENT - 1);
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        listTheArchive();
        pay();
        passTo(2 * SEGMENT);
        assertThat(caughtUp().held().height()).isEqualTo(2 * SEGMENT);
    }

    private long openAnAccount() {
        var appointment = new Operation.AppointSteward(NewKey.forEnrolment(ScriptedNode.KEY));
        return node.order(List.of(node.sign(MEMBERS, appointment)))
                .outcome(0)
                .created()
                .orElseThrow();
    }

    private void payTo(long account) {
        node.order(List.of(node.sign(0, new Operation.Transfer(account, 1))));
    }

    private void assertThatTheArchiveGoesOnAfterNewDisks() throws IOException {
        passTo(4 * SEGMENT);
        client = clientOf(onANewDisk());

        assertThat(caughtUp().held().height()).isEqualTo(4 * SEGMENT);
        assertThat(audit().linesHeight()).isEqualTo(4 * SEGMENT);
    }

    /** It is back. */
    private ScriptedNode onANewDisk() throws IOException {
        ScriptedNode restored = closedAfterwards(ScriptedNode.keepingLittle());
        restored.ledger.restore(node.ledger.snapshots().getFirst(), node.ledger.epochChanges(0, Integer.MAX_VALUE));
        while (restored.ledger.isRestoring()) {
            restored.ledger
                    .takeShortfall()
                    .pieces()
                    .forEach(
                            id -> restored.ledger.take(id, node.ledger.piece(id).orElseThrow()));
        }
        long first = restored.ledger.arrears().gap().orElseThrow().firstHeight();
        node.ledger
                .blocks(first, Long.MAX_VALUE)
                .forEach(skipped -> restored.ledger.checkSkipped(skipped).keep());
        for (Optional<Arrears.Unlined> due; (due = restored.ledger.arrears().lines()).isPresent(); ) {
            long from = due.get().firstHeight();
            long to = due.get().lastHeight();
            restored.ledger
                    .checkChains(from, to, node.ledger.chainsBefore(from, to).orElseThrow())
                    .keep();
        }
        assertThat(restored.ledger.arrears().isNone()).isTrue();
        return restored;
    }

    /** The archive took the first page early, and lost the second to a vote. The other 1,022 came later. */
    @Test
    @Tag("long")
    @Timeout(600)
    void aVolumeWithALostPageIsReadAndErasedFromLikeAnyOther() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        node.order(LongStream.range(1, MEMBERS)
                .mapToObj(member -> node.sign(member, new Operation.Join(ScriptedNode.SQUARE)))
                .toList());
        post(1, Post.PER_PAGE);
        Archiver archiver = caughtUp();
        post(Post.PER_PAGE, 2 * Post.PER_PAGE);
        vote(new Change.ReleaseHistory());
        dropWhatIsReleased();
        post(2 * Post.PER_PAGE, 4 * Post.PER_PAGE);
        archiver.catchUp();
        post(4 * Post.PER_PAGE, 1 << Post.VOLUME_LEVELS);
        passTo(2 * SEGMENT);
        archiver.catchUp();
        assertThat(archiver.held()).isEqualTo(new Reach(2 * SEGMENT, Post.PAGES_PER_VOLUME));
        attestAndDrop(archiver);

        for (long post : List.of(5L, 2L * Post.PER_PAGE, 100_000L)) {
            assertThat(read(post)).isEqualTo(textOf(post));
            var erasure = node.sign(post % MEMBERS, client.erasureOf(post).join());
            assertThat(node.order(List.of(erasure)).outcome(0).verdict()).isEqualTo(Verdict.DONE);
        }
        passTo(4 * SEGMENT);
        archiver.catchUp();
        assertThat(archiver.held().height()).isEqualTo(4 * SEGMENT);
        assertThat(audit().leftOut().pages()).hasToString("1");
    }

    private void post(long from, long until) {
        for (long first = from; first < until; first += 1 << 14) {
            node.order(LongStream.range(first, Math.min(until, first + (1 << 14)))
                    .mapToObj(
                            post -> node.sign(post % MEMBERS, Operation.Publish.of(ScriptedNode.SQUARE, textOf(post))))
                    .toList());
        }
    }
}
