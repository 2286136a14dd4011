package coop.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.genesis.FoundingCheck;
import coop.tidewater.ledger.genesis.OldPostsCheck;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.state.KeptCells;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.FoundingMarks;
import coop.tidewater.ledger.store.FoundingTexts;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer is handed a copy of founded/ by a lying founder, or over a bad line. The genesis in it is the true one. */
class FoundingCopyTest {
    /** So many that most are in parts of their file which RocksDB does not read as it takes that in. */
    private static final int OLD_POSTS = 5_000;

    private final Town town = new Town(OLD_POSTS);
    private final Path founded;
    private final Path data;

    FoundingCopyTest(@TempDir Path folder) {
        founded = folder.resolve("founded");
        data = folder.resolve("ledger");
        Town.found(Founding.inFolder(founded, Town.FOUNDED_MILLIS), 4, Genesis.Discipline.STANDARD, OLD_POSTS);
    }

    @Test
    void aBlockThatNobodySignedOrCertifiedIsNotTakenIn() {
        Action theft = town.unsigned(
                1, Town.keyOf(1).publicKey(), 0, Action.NO_EXPIRY, new Operation.Transfer(2, Town.BALANCE));
        Ledger liars = town.open();
        liars.certify(Town.certified(town.applyUnchecked(liars, List.of(theft))));
        Block block = liars.blocks(1, 1).getFirst();
        var files = new FoundingFiles(founded);
        files.write(Run.of(Table.BLOCK_HEADERS, 1, block.certified()::encode));
        files.write(Run.of(Table.BLOCK_BODIES, 1, block.body()));

        try (Ledger newcomers = Ledger.open(town.genesis, founded, data)) {
            assertThat(Town.read(newcomers, new Query.OfAccount(1))
                            .orElseThrow()
                            .balance())
                    .isEqualTo(Town.BALANCE);
        }
    }

    @Test
    void anErasedTextLeavesItAndANewcomerStillStartsFromIt() throws IOException {
        long post = 4_444;
        Ledger donor = town.open();
        town.perform(
                donor,
                Town.read(donor, new Query.OfPost(post)).orElseThrow().post().author(),
                Town.erasure(donor, post));
        String text = new String(Town.oldBody(post), ISO_8859_1);
        assertThat(allFiles()).contains(text);

        FoundingTexts.erase(
                new FoundingFiles(founded),
                number -> Town.read(donor, new Query.OfErasures(number)).orElse(Erasures.NONE));

        assertThat(allFiles()).doesNotContain(text).contains(new String(Town.oldBody(post + 1), ISO_8859_1));
        try (Ledger newcomers = Ledger.open(town.genesis, founded, data)) {
            assertThatExceptionOfType(NotHeldException.class).isThrownBy(() -> newcomers.read(new Query.OfPost(post)));
            assertThat(Town.read(newcomers, new Query.OfPost(post + 1))
                            .orElseThrow()
                            .text())
                    .isEqualTo(Town.oldBody(post + 1));

            Block erasing = donor.blocks(1, 1).getFirst();
            newcomers.replay(erasing);
            newcomers.certify(erasing.certified());
            assertThat(Town.read(newcomers, new Query.OfPost(post))
                            .orElseThrow()
                            .isErased())
                    .isTrue();
            PieceId page = newcomers.takeShortfall().pieces().getFirst();
            assertThat(newcomers.take(page, donor.piece(page).orElseThrow())).isEqualTo(Delivery.KEPT);
            assertThat(newcomers.takeShortfall().piecesLeft()).isZero();
        }
    }

    /** Page 0 has a text that was left out, and page 1 the records of page 2. Only the last two pages are checked at once. */
    @Test
    void olderPostsAreCheckedLaterAndWhatIsWrongComesFromAPeer() throws IOException {
        var marks = new FoundingMarks(data);
        try (RocksStore store = RocksStore.open(data)) {
            store.foundFrom(new FoundingFiles(founded));
            store.write(List.of(
                    Run.deleting(Table.POST_BODIES, new long[] {7}),
                    Run.of(Table.POST_PAGES, 1, store.get(Table.POST_PAGES, 2).orElseThrow())));
            FoundingCheck.runIfDue(town.genesis, store, marks, 2).ifPresent(KeptCells::close);
        }
        Ledger donor = town.open();
        for (int wrongPages : new int[] {2, 0}) {
            try (Ledger newcomers = Ledger.open(town.genesis, founded, data)) {
                var check = new OldPostsCheck(newcomers);
                assertThat(check.isDone()).isFalse();
                check.step();
                assertThat(check.isDone()).isTrue();
                assertThat(check.wrongPages()).isEqualTo(wrongPages);

                List<PieceId> asked = newcomers.takeShortfall().pieces();
                assertThat(asked).hasSize(wrongPages);
                asked.forEach(page -> newcomers.take(page, donor.piece(page).orElseThrow()));
                for (long post : new long[] {7, Post.PER_PAGE}) {
                    assertThat(Town.read(newcomers, new Query.OfPost(post))
                                    .orElseThrow()
                                    .text())
                            .isEqualTo(Town.oldBody(post));
                }
                newcomers.sync();
            }
        }
        assertThat(marks.uncheckedPages()).isZero();
    }

    /** A node then fetches the state from its peers. A folder that is not there at all may only be mistyped. */
    @Test
    void aCopyThatWasCutShortIsDamaged() throws IOException {
        try (Stream<Path> files = Files.list(founded)) {
            Files.delete(files.filter(file -> file.getFileName().toString().startsWith("checkpoint"))
                    .findAny()
                    .orElseThrow());
        }

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> Ledger.open(town.genesis, founded, data))
                .matches(StoreException::isDamage);
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> Ledger.open(town.genesis, founded.resolve("mistyped"), data))
                .matches(failure -> !failure.isDamage());
    }

    /** A running node that came upon it would give its ledger up, and every founder may have the same copy. */
    @Test
    void aCopyWithAFlippedBitInAnOldPostIsNotTakenIn() throws IOException {
        Path file = founded.resolve("post_bodies-%016x.sst".formatted(0));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);

        try (RocksStore store = RocksStore.open(data)) {
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> store.foundFrom(new FoundingFiles(founded)))
                    .matches(StoreException::isDamage);
        }
    }

    /** Nobody fetches a page that is released, and no archive may have it. */
    @Test
    void andGivesTheRestOfThatPageOnceItIsReleased() throws IOException {
        Ledger donor = town.open();
        town.perform(
                donor,
                Town.read(donor, new Query.OfPost(7)).orElseThrow().post().author(),
                Town.erasure(donor, 7));
        town.vote(donor, new Change.ReleaseHistory());
        FoundingTexts.erase(
                new FoundingFiles(founded),
                number -> Town.read(donor, new Query.OfErasures(number)).orElse(Erasures.NONE));

        try (Ledger newcomers = Ledger.open(town.genesis, founded, data)) {
            for (Block block : donor.blocks(1, Long.MAX_VALUE)) {
                newcomers.replay(block);
                newcomers.certify(block.certified());
            }

            assertThat(newcomers.governance().archives().released().pages()).isPositive();
            assertThat(Town.read(newcomers, new Query.OfPost(8)).orElseThrow().text())
                    .isEqualTo(Town.oldBody(8));
            assertThat(Town.read(newcomers, new Query.OfPage(0))
                            .orElseThrow()
                            .posts()
                            .get(7)
                            .isErased())
                    .isTrue();
        }
    }

    private String allFiles() throws IOException {
        var all = new StringBuilder();
        try (Stream<Path> files = Files.list(founded)) {
            for (Path file : files.toList()) {
                all.append(Files.readString(file, ISO_8859_1));
            }
        }
        return all.toString();
    }

    /** Every node that started from that copy would give up its ledger at the first read of the post. */
    @Test
    void oneWrongBitInAPostIsFoundBeforeAnythingRestsOnIt() throws IOException {
        try (Stream<Path> files = Files.list(founded)) {
            for (Path file : files.toList()) {
                byte[] bytes = Files.readAllBytes(file);
                int place = new String(bytes, ISO_8859_1).indexOf("old post 1500");
                if (place >= 0) {
                    bytes[place] ^= 1;
                    Files.write(file, bytes);
                }
            }
        }
        assertIsRefused();
    }

    @Test
    void soIsAFalseTextWithAGoodChecksumThoughTheFirstStartWasCutShort() {
        new FoundingFiles(founded).write(Run.of(Table.POST_BODIES, 7, Town.oldBody(8)));
        try (RocksStore store = RocksStore.open(data)) {
            store.foundFrom(new FoundingFiles(founded));
        }
        assertIsRefused();
    }

    /** A node that follows blocks would take it for the text of that post, and give up its ledger at the first read. */
    @Test
    void soIsATextForAPostThatIsStillToCome() {
        new FoundingFiles(founded).write(Run.of(Table.POST_BODIES, OLD_POSTS, Town.oldBody(8)));
        assertIsRefused();
    }

    private void assertIsRefused() {
        assertThatThrownBy(() -> Ledger.open(town.genesis, founded, data).close())
                .isInstanceOfSatisfying(
                        StoreException.class,
                        refusal -> assertThat(refusal.isDamage()).isTrue());
    }
}
