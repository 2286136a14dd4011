package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.COMMONS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erasing, and what a node drops and reads back from an archive. */
class OldPostsTest {
    private static final Cadence ALWAYS = new Cadence(1, 1, 1, 1);
    private static final long AUTHOR = 3;
    private static final long ARCHIVE = 4;
    private static final String SECRET = "The spare key is under the third flowerpot";

    private final Town town = new Town();
    private final MemoryArchive archive = new MemoryArchive();
    private final ArchiveSource source = new ArchiveSource() {
        @Override
        public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
            return readAndVerify.apply(archive);
        }
    };

    @Test
    void noBlockHoldsTheTextAndAStrippedPostConvictsItsCarrier() {
        Ledger ledger = town.open();
        Action post = town.action(AUTHOR, Operation.Publish.of(COMMONS, SECRET.getBytes(UTF_8)));
        Action stripped = Action.of(post.bareBytes());
        assertThat(stripped.id()).isEqualTo(post.id());

        assertThat(town.order(ledger, stripped).find(post.id())).isEmpty();
        assertThat(ledger.governance().convictions()).hasSize(1);
        assertThat(town.order(ledger, 1, post.toItem()).find(post.id())).isPresent();
        assertThat(new String(ledger.blocks(2, 1).getFirst().body(), ISO_8859_1))
                .doesNotContain(SECRET);
    }

    @Test
    void aNodeThatFollowsBlocksFetchesTheBodiesAndTakesNobodysWordForAnErasure() {
        Ledger donor = town.open();
        town.perform(donor, AUTHOR, Operation.Publish.of(COMMONS, SECRET.getBytes(UTF_8)));
        town.perform(donor, AUTHOR, Operation.Publish.of(COMMONS, "kept".getBytes(UTF_8)));
        town.perform(donor, AUTHOR, new Operation.Erase(Town.OLD_POSTS));
        MemoryStore store = town.founded.copy();
        follow(Ledger.open(town.genesis, store, Runnable::run, ALWAYS), donor, 2);

        Ledger ledger = Ledger.open(town.genesis, store);
        PieceId id = ledger.takeShortfall().pieces().getFirst();
        assertThat(ledger.take(id, donor.piece(id).orElseThrow())).isEqualTo(Delivery.STRIPPED);
        assertThatThrownBy(() -> read(ledger, Town.OLD_POSTS)).isInstanceOf(NotHeldException.class);
        assertThat(read(ledger, Town.OLD_POSTS + 1).text()).asString().isEqualTo("kept");

        follow(ledger, donor, 3);
        assertThat(ledger.take(id, donor.piece(id).orElseThrow())).isEqualTo(Delivery.KEPT);
        assertThat(read(ledger, Town.OLD_POSTS).isErased()).isTrue();
        assertThat(ledger.takeShortfall().piecesLeft()).isZero();
    }

    @Test
    @Timeout(60)
    void anErasedTextLeavesEveryFile(@TempDir Path folder) throws InterruptedException {
        Genesis genesis = Town.found(
                Founding.inFolder(folder.resolve("founding"), Town.FOUNDED_MILLIS), 4, Genesis.Discipline.STANDARD);
        Path data = folder.resolve("ledger");
        try (Ledger ledger = Ledger.open(genesis, Optional.of(folder.resolve("founding")), data, ALWAYS, 0)) {
            town.perform(ledger, AUTHOR, Operation.Publish.of(COMMONS, SECRET.getBytes(UTF_8)));
            town.perform(ledger, AUTHOR, Town.erasure(ledger, 0));
            passHours(ledger, 12);
            ledger.sync();
            assertThat(holds(data, SECRET)).isTrue();

            town.perform(ledger, AUTHOR, new Operation.Erase(Town.OLD_POSTS));
            while (holds(data, SECRET)) {
                passHours(ledger, 12);
                Thread.sleep(50);
            }
            assertThat(read(ledger, 1).text()).isEqualTo(Town.oldBody(1));
        }
    }

    @Test
    void aNodeThatWasAwayDeletesWhatWasErasedMeanwhile() {
        Ledger donor = open(town.founded.copy());
        town.perform(donor, AUTHOR, Town.erasure(donor, 5));
        MemoryStore store = town.founded.copy();
        restore(open(store), donor);
        assertThat(store.get(Table.POST_BODIES, 5)).isEmpty();
    }

    /** Nobody may have that page any more, and then the whole network would wait for it. */
    @Test
    void noBlockWaitsForAFullPageAndEveryBlockForTheOpenOne() {
        Ledger donor = open(town.founded.copy());
        town.order(donor);
        Ledger ledger = open(new MemoryStore());
        ledger.restore(donor.snapshots().getFirst(), List.of());
        while (ledger.isRestoring()) {
            ledger.takeShortfall()
                    .pieces()
                    .forEach(id -> ledger.take(id, donor.piece(id).orElseThrow()));
        }
        assertThatThrownBy(() -> town.order(ledger)).isInstanceOf(NotHeldException.class);
        Shortfall shortfall = ledger.takeShortfall();
        assertThat(shortfall.urgent()).extracting(PieceId::number).containsExactly(1L);
        shortfall.urgent().forEach(id -> ledger.take(id, donor.piece(id).orElseThrow()));

        assertThat(erase(ledger, AUTHOR, new Operation.Erase(5))).isEqualTo(Verdict.AUTHORSHIP_UNPROVED);
        assertThat(erase(ledger, 5, erasureOf(donor, 5))).isEqualTo(Verdict.NOT_THE_AUTHOR);
        assertThat(erase(ledger, AUTHOR, erasureOf(donor, 5))).isEqualTo(Verdict.DONE);
        assertThat(erase(ledger, AUTHOR, new Operation.Erase(Town.OLD_POSTS - 1)))
                .isEqualTo(Verdict.DONE);

        assertThat(ledger.arrears().lacksPosts()).isTrue();
        shortfall.pieces().forEach(id -> ledger.take(id, donor.piece(id).orElseThrow()));
        assertThat(ledger.arrears().lacksPosts()).isFalse();
        assertThat(read(ledger, 5).isErased()).isTrue();
        assertThat(read(ledger, 6).text()).isEqualTo(Town.oldBody(6));
    }

    /** On a thin link a page of long posts takes minutes, in which a node that waited would fall behind again. */
    @Test
    void noBlockWaitsForLongTextsAndNoTextIsFetchedTwice() {
        Ledger donor = open(town.founded.copy());
        Runnable post = () -> town.perform(donor, AUTHOR, Operation.Publish.of(COMMONS, new byte[10_000]));
        IntStream.range(0, 10).forEach(_ -> post.run());
        Ledger ledger = open(new MemoryStore());
        ledger.restore(donor.snapshots().getFirst(), List.of());
        while (ledger.isRestoring()) {
            fetch(ledger, donor, ledger.takeShortfall().pieces());
        }
        post.run();
        assertThatThrownBy(() -> follow(ledger, donor, 11)).isInstanceOf(NotHeldException.class);
        Shortfall shortfall = ledger.takeShortfall();

        assertThat(fetch(ledger, donor, shortfall.urgent())).isLessThan(10_000);
        follow(ledger, donor, 11);
        fetch(ledger, donor, shortfall.pieces());
        assertThat(fetch(ledger, donor, ledger.takeShortfall().pieces())).isBetween(30_000, 40_000);
        List<PieceId> rests = ledger.takeShortfall().pieces();
        byte[] forged = donor.piece(rests.getFirst()).orElseThrow();
        forged[forged.length / 4] ^= 1;
        assertThat(ledger.take(rests.getFirst(), forged)).isEqualTo(Delivery.FORGED);
        assertThat(fetch(ledger, donor, rests)).as("without the records again").isBetween(80_000, 81_000);
        post.run();
        follow(ledger, donor, 12);

        assertThat(fetch(ledger, donor, ledger.takeShortfall().pieces())).isBetween(10_000, 20_000);
        assertThat(ledger.arrears().lacksPosts()).isFalse();
        LongStream.range(0, Town.OLD_POSTS + 12)
                .forEach(number -> assertThat(read(ledger, number).text())
                        .isEqualTo(read(donor, number).text()));
    }

    /** Gives the bytes that it took. */
    private static int fetch(Ledger ledger, Ledger donor, List<PieceId> pieces) {
        int bytes = 0;
        for (PieceId id : pieces) {
            var asked = new Encoder();
            id.encode(asked);
            byte[] piece =
                    donor.piece(Decoder.whole(asked.toBytes(), PieceId::decode)).orElseThrow();
            assertThat(ledger.take(id, piece)).isEqualTo(Delivery.KEPT);
            bytes += piece.length;
        }
        return bytes;
    }

    @Test
    void aPostOnAFullPageCanBeErasedThoughItsTextIsLost() {
        Ledger donor = town.open();
        town.order(
                donor,
                IntStream.range(0, Post.PER_PAGE)
                        .mapToObj(post -> town.action(AUTHOR, Operation.Publish.of(COMMONS, Town.oldBody(post))))
                        .toArray(Action[]::new));
        Ledger ledger = town.open();
        follow(ledger, donor, 1);
        assertThatThrownBy(() -> read(ledger, Town.OLD_POSTS)).isInstanceOf(NotHeldException.class);

        assertThat(Town.read(ledger, new Query.OfPostRecord(Town.OLD_POSTS)))
                .contains(read(donor, Town.OLD_POSTS).post());
        assertThat(erase(ledger, AUTHOR, Town.erasure(ledger, Town.OLD_POSTS))).isEqualTo(Verdict.DONE);
    }

    @Test
    void nothingIsDroppedUntilItIsReleasedAndThenNoTailOfASnapshot() {
        MemoryStore store = town.founded.copy();
        Ledger ledger = open(store);
        Action first = town.action(AUTHOR, new Operation.Transfer(1, 1));
        town.order(ledger, first);
        passHours(ledger, 20);
        assertThat(ledger.receipt(first.id())).isPresent();
        assertThat(ledger.blocks(1, 1)).hasSize(1);
        assertThat(read(ledger, 0).text()).isEqualTo(Town.oldBody(0));

        release(ledger, new Reach(10, 0));
        assertThat(ledger.blocks(9, 1)).isEmpty();
        store.scan(
                Table.RECEIPT_INDEX,
                buckets -> assertThat(buckets.key(0))
                        .as("none of the first segment")
                        .isGreaterThanOrEqualTo(ReceiptIndex.BUCKETS));
        assertThat(ledger.blocks(11, 1)).hasSize(1);
        assertThat(store.get(Table.POST_BODIES, 0)).isPresent();

        town.vote(ledger, new Change.ReleaseHistory());
        assertThat(ledger.blocks(ledger.snapshots().getLast().header().height() + 1, Long.MAX_VALUE))
                .hasSizeGreaterThanOrEqualTo(Ledger.MIN_SNAPSHOTS);
        assertThat(ledger.stateHashAt(1)).isEmpty();
    }

    @Test
    void aDroppedPostIsReadFromAnArchiveThatCannotAlterOrRestoreIt() {
        MemoryStore store = town.founded.copy();
        Ledger first = open(store);
        keepPage(first, 0);
        release(first, new Reach(0, 1));
        Ledger ledger = open(store);
        assertThat(store.get(Table.POST_BODIES, 5)).isEmpty();
        assertThatThrownBy(() -> ledger.read(new Query.OfPost(5))).isInstanceOf(ArchivedException.class);
        assertThat(read(ledger, 5).text()).isEqualTo(Town.oldBody(5));

        assertThat(erase(ledger, AUTHOR, new Operation.Erase(5))).isEqualTo(Verdict.AUTHORSHIP_UNPROVED);
        assertThat(erase(
                        ledger,
                        AUTHOR,
                        new Operation.Erase(6, erasureOf(ledger, 5).proof())))
                .isEqualTo(Verdict.AUTHORSHIP_UNPROVED);
        assertThat(erase(ledger, 5, erasureOf(ledger, 5))).isEqualTo(Verdict.NOT_THE_AUTHOR);
        assertThat(erase(ledger, AUTHOR, erasureOf(ledger, 5))).isEqualTo(Verdict.DONE);
        assertThat(read(ledger, 5).isErased())
                .as("though the archive still has it")
                .isTrue();
        var page = new Query.OfPage(0);
        assertThat(ledger.read(page, source)
                        .open(page)
                        .orElseThrow()
                        .posts()
                        .get(5)
                        .isErased())
                .isTrue();

        String kept = new String(archive.get(ArchivedPosts.pageName(0)).orElseThrow(), ISO_8859_1);
        archive.put(
                ArchivedPosts.pageName(0),
                kept.replace("old post 77", "odd post 77").getBytes(ISO_8859_1));
        assertThatThrownBy(() -> read(ledger, 77)).isInstanceOf(UnprovedException.class);
    }

    @Test
    void ofADroppedVolumeANodeHoldsOnlyTheRootAndASnapshotToo() {
        int volumePosts = 1 << Post.VOLUME_LEVELS;
        var large = new Town(volumePosts + 600);
        MemoryStore store = large.founded;
        Ledger first = Ledger.open(large.genesis, store, Runnable::run, new Cadence(1, 4, 1 << 20, 1 << 20), 0);
        Operation.Erase early = erasureOf(first, 9);
        var ofItsPage = new Operation.Erase.Authorship(
                early.proof().orElseThrow().record(),
                early.proof().orElseThrow().path().subList(0, Post.PAGE_LEVELS));
        var roots = new ArrayList<Hash>();
        for (int page = 0; page < Post.PAGES_PER_VOLUME; page++) {
            roots.add(Hash.fromBytes(store.get(Table.POST_PAGE_ROOTS, page).orElseThrow()));
        }
        keepPage(first, 0);
        archive.put(ArchivedPosts.rootsName(0), ArchivedPosts.rootsBytes(roots));
        large.vote(first, new Change.ReleaseHistory());
        IntStream.range(0, 4 * Ledger.MIN_SNAPSHOTS + 4).forEach(_ -> large.order(first));
        assertThat(store.get(Table.POST_PAGE_ROOTS, 0)).isEmpty();

        Ledger restored = Ledger.open(large.genesis, new MemoryStore());
        assertThat(restore(restored, first))
                .filteredOn(id -> id.kind() == PieceId.Kind.PAGE_ROOTS || id.kind() == PieceId.Kind.POSTS)
                .hasSize(2);
        for (Ledger ledger : List.of(restored, Ledger.open(large.genesis, store.copy()), first)) {
            assertThat(read(ledger, 9).text()).isEqualTo(Town.oldBody(9));
            assertThat(large.perform(ledger, AUTHOR, new Operation.Erase(9, Optional.of(ofItsPage)))
                            .verdict())
                    .isEqualTo(Verdict.AUTHORSHIP_UNPROVED);
            assertThat(large.perform(ledger, AUTHOR, early).verdict()).isEqualTo(Verdict.DONE);
            large.perform(ledger, AUTHOR, Operation.Publish.of(COMMONS, "new".getBytes(UTF_8)));
            assertThat(read(ledger, 9).isErased()).isTrue();
            assertThat(read(ledger, volumePosts + 600).text()).asString().isEqualTo("new");
        }
    }

    /** On a full disk it never comes to another checkpoint. */
    @Test
    void aLowerLimitFreesWhatIsReleasedWithoutACheckpoint() {
        MemoryStore store = town.founded.copy();
        Ledger first = Ledger.open(town.genesis, store, Runnable::run, ALWAYS);
        town.perform(first, AUTHOR, new Operation.Transfer(1, 1));
        passHours(first, 20);
        release(first, new Reach(10, 1));
        assertThat(first.blocks(9, 1)).hasSize(1);

        assertThat(open(store).blocks(9, 1)).as("merely opened").hasSize(1);
        new LedgerView(open(store)).pruneNow();
        Ledger restarted = open(store);

        assertThat(restarted.blocks(9, 1)).isEmpty();
        assertThat(restarted.lines().volumeAt(1)).isEmpty();
        assertThat(store.get(Table.POST_BODIES, 0)).isEmpty();
        assertThat(restarted.blocks(11, 1)).hasSize(1);
        assertThat(read(restarted, Post.PER_PAGE).text()).isEqualTo(Town.oldBody(Post.PER_PAGE));
    }

    /** After a vote it may have the only copy. */
    @Test
    void aSnapshotDoesNotHideTheReleasedVolumesThatANodeHas() {
        var large = new Town((1 << Post.VOLUME_LEVELS) + 600);
        Ledger donor = Ledger.open(large.genesis, large.founded.copy(), Runnable::run, ALWAYS);
        large.perform(donor, AUTHOR, erasureOf(donor, 8));
        large.vote(donor, new Change.ReleaseHistory());
        Ledger ledger = Ledger.open(large.genesis, large.founded);

        restore(ledger, donor);

        assertThat(read(ledger, 9).text()).isEqualTo(Town.oldBody(9));
        assertThat(read(ledger, 8).isErased()).isTrue();
        assertThat(Town.read(ledger, new Query.OfPage(700)).orElseThrow().posts())
                .hasSize(Post.PER_PAGE);
        assertThat(erasureOf(ledger, 9).proof()).isPresent();
    }

    @Test
    void aReadThatASnapshotOvertakesIsNotTakenForDamage() {
        Ledger donor = open(town.founded.copy());
        town.perform(donor, AUTHOR, Town.erasure(donor, 5));
        MemoryStore disk = town.founded.copy();
        var beforeReading = new ArrayDeque<Runnable>();
        var store = (Store) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("get") && arguments[0] == Table.POST_BODIES) {
                        Optional.ofNullable(beforeReading.poll()).ifPresent(Runnable::run);
                    }
                    return method.invoke(disk, arguments);
                });
        Ledger ledger = Ledger.open(town.genesis, store);
        beforeReading.add(() -> restore(ledger, donor));

        assertThatThrownBy(() -> read(ledger, 5)).isInstanceOf(NotHeldException.class);

        town.order(ledger);
        assertThat(read(ledger, 5).isErased()).isTrue();
    }

    private Ledger open(MemoryStore store) {
        return Ledger.open(town.genesis, store, Runnable::run, ALWAYS, 0);
    }

    private void release(Ledger ledger, Reach reach) {
        town.vote(ledger, new Change.RequireArchives(1));
        town.vote(ledger, new Change.SetArchive(ARCHIVE, "http://archive"));
        town.seal(ledger, reach);
        town.perform(ledger, ARCHIVE, new Operation.Attest(ledger.committee().id(), reach));
        IntStream.rangeClosed(0, Ledger.MIN_SNAPSHOTS).forEach(_ -> town.order(ledger));
    }

    private void keepPage(Ledger ledger, long page) {
        var out = new Encoder();
        ledger.read(new Query.OfPage(page)).encode(out);
        archive.put(ArchivedPosts.pageName(page), out.toBytes());
    }

    private void passHours(Ledger ledger, int hours) {
        for (int hour = 0; hour < hours; hour++) {
            town.pass(3600_000);
            town.order(ledger);
        }
    }

    private static void follow(Ledger ledger, Ledger donor, long height) {
        for (Block block : donor.blocks(
                ledger.applied().height() + 1, (int) (height - ledger.applied().height()), Long.MAX_VALUE)) {
            ledger.replay(block);
            ledger.certify(block.certified());
        }
    }

    private static List<PieceId> restore(Ledger ledger, Ledger donor) {
        ledger.restore(donor.snapshots().getFirst(), List.of());
        var wanted = new ArrayList<>(ledger.takeShortfall().pieces());
        for (int i = 0; i < wanted.size(); i++) {
            assertThat(ledger.take(wanted.get(i), donor.piece(wanted.get(i)).orElseThrow()))
                    .isEqualTo(Delivery.KEPT);
            wanted.addAll(ledger.takeShortfall().pieces());
        }
        return wanted;
    }

    private WholePost read(Ledger ledger, long post) {
        return ledger.read(new Query.OfPost(post), source)
                .open(new Query.OfPost(post))
                .orElseThrow();
    }

    private Operation.Erase erasureOf(Ledger ledger, long post) {
        return Operation.Erase.of(
                post, ledger.read(new Query.OfPost(post), source).proof());
    }

    private Verdict erase(Ledger ledger, long signer, Operation.Erase erase) {
        return town.perform(ledger, signer, erase).verdict();
    }

    /** A file may go while it is being read. */
    private static boolean holds(Path folder, String text) {
        return Stream.of(folder.toFile().listFiles(file -> !file.getName().endsWith(".so")))
                .anyMatch(file -> {
                    try {
                        return Files.readString(file.toPath(), ISO_8859_1).contains(text);
                    } catch (IOException gone) {
                        return true;
                    }
                });
    }
}
