package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Toll;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Space;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One ledger is restored from another, by hand, in a history that posts and erases all the time. */
class SnapshotTest {
    private static final Cadence OFTEN = new Cadence(3, 5, 1 << 20, 1 << 20);

    private final RandomHistory history = new RandomHistory(3, 120);
    private final Genesis genesis = history.town.genesis;
    private final Ledger donor = open(history.town.founded.copy());
    private final Deque<PieceId> wanted = new ArrayDeque<>();
    private final List<PieceId> fetched = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itFollowsBlocksWithOnlyThePostsThatTheyChangeAndThenFillsInTheRest(boolean isEmpty) {
        advance(donor, 60);
        Ledger ledger = open(isEmpty ? new MemoryStore() : history.town.founded.copy());
        assertThat(ledger.hasState()).isEqualTo(!isEmpty);
        restoreHotState(ledger);

        assertThat(Town.read(ledger, new Query.OfAccount(1))).isEqualTo(Town.read(donor, new Query.OfAccount(1)));
        assertThatThrownBy(() -> ledger.read(new Query.OfPost(Town.OLD_POSTS))).isInstanceOf(NotHeldException.class);
        assertThat(Town.read(ledger, new Query.OfPost(1 << 20))).isEmpty();

        advance(donor, history.blocks());
        int waits = 0;
        while (ledger.applied().height() < history.blocks()) {
            try {
                advance(ledger, ledger.applied().height() + 1);
            } catch (NotHeldException notYet) {
                waits++;
                Shortfall shortfall = ledger.takeShortfall();
                wanted.addAll(shortfall.pieces());
                assertThat(shortfall.urgent()).isNotEmpty().allMatch(id -> deliver(ledger, id) == Delivery.KEPT);
            }
        }
        assertThat(waits).isPositive();
        fetchAll(ledger);
        assertHoldsEverything(ledger);
        assertThat(ledger.stateHashAt(1)).isEmpty();
        assertThat(ledger.blocks(1, 1)).isEmpty();
        assertThat(ledger.lacksRecentReceipts()).isTrue();
        assertKnowsRivalsOnlyAfterTheGap(ledger);
        for (long position = donor.blocks(60, 1).getFirst().header().position();
                position <= donor.applied().position();
                position++) {
            assertThat(ledger.stateHashAt(position + 1)).isEqualTo(donor.stateHashAt(position + 1));
        }
    }

    @Test
    void theStallsComeWithIt() {
        advance(donor, history.blocks());
        history.town.pass(60_000);
        for (int block = 0; block < 2 * OFTEN.blocksPerCheckpoint(); block++) {
            history.town.order(donor);
        }
        var store = new MemoryStore();
        restoreHotState(open(store));

        assertThat(open(store).books().state().certifiedSummary().stalledMillis())
                .isEqualTo(60_000);
    }

    /** The blocks come in any order, and power is lost at any moment. Its own blocks since its last checkpoint are not asked for. */
    @Test
    void itFetchesTheBlocksThatItSkippedAndThenHasEveryReceipt() {
        advance(donor, 60);
        List<Block> blocks = donor.blocks(1, Long.MAX_VALUE);
        for (int seed = 0; seed < 10; seed++) {
            var random = new Random(seed);
            MemoryStore store = history.town.founded.copy();
            Ledger ledger = open(store);
            advance(ledger, 12);
            restoreHotState(ledger);
            fetchAll(ledger);
            assertThat(ledger.arrears().gap()).contains(new Arrears.Gap(13, 60, 48));

            for (Optional<Arrears.Gap> gap; (gap = ledger.arrears().gap()).isPresent(); ) {
                long height = Math.min(gap.get().lastHeight(), gap.get().firstHeight() + random.nextInt(4));
                ledger.checkSkipped(blocks.get((int) height - 1)).keep();
                if (random.nextInt(40) == 0) {
                    store.losePower(random.nextInt(store.unsyncedWrites() + 1));
                    ledger = open(store);
                }
            }
            store.losePower();

            Ledger restarted = open(store);
            assertThat(restarted.arrears().gap()).isEmpty();
            assertThat(restarted.blocks(1, Long.MAX_VALUE)).hasSameSizeAs(blocks);
            assertThat(blocks.stream().flatMap(block -> BlockBody.of(block).leaves().stream()))
                    .map(leaf -> leaf.transaction().id())
                    .allSatisfy(
                            id -> assertThat(restarted.receipt(id)).isPresent().isEqualTo(donor.receipt(id)));
        }
    }

    /** The blocks come in any order, and power is lost at any moment. */
    @Test
    void aNewDiskHasEveryLineOnceItHasWhatItSkipped() {
        advance(donor, history.blocks());
        for (int seed = 0; seed < 5; seed++) {
            var store = new MemoryStore();
            Ledger ledger = open(store);
            restoreHotState(ledger);
            fetchAll(ledger);
            advance(ledger, history.blocks());
            ledger.sync();

            NaiveTwinTest.checkLines(history, filledIn(ledger, store, new Random(seed)));
            store.losePower();
            NaiveTwinTest.checkLines(history, open(store));
        }
    }

    /** The second gap begins with a block whose lines the ledger has already. */
    @Test
    void theLinesOfTwoGapsInARowAreWholeWheneverPowerIsLost() {
        advance(donor, 60);
        var moments = new ArrayList<MemoryStore>();
        Ledger ledger = openNoting(new MemoryStore(), moments);
        restoreHotState(ledger);
        fetchAll(ledger);
        advance(donor, history.blocks());
        advance(ledger, ledger.applied().height() + 1);
        restoreHotState(ledger);
        fetchAll(ledger);
        advance(ledger, history.blocks());
        ledger.sync();
        moments.clear();

        for (Block block : donor.blocks(1, Long.MAX_VALUE)) {
            ledger.checkSkipped(block).keep();
            ledger.arrears();
        }
        writeLines(ledger, donor);

        assertThat(ledger.arrears().isNone()).isTrue();
        for (MemoryStore moment : moments) {
            NaiveTwinTest.checkLines(history, filledIn(open(moment), moment, new Random(0)));
        }
    }

    @Test
    void aLedgerThatFellBehindHasEveryLineOnceItHasWhatItSkipped() {
        advance(donor, history.blocks());
        MemoryStore store = history.town.founded.copy();
        Ledger ledger = open(store);
        advance(ledger, 12);
        restoreHotState(ledger);
        fetchAll(ledger);
        advance(ledger, history.blocks());
        ledger.sync();

        NaiveTwinTest.checkLines(history, filledIn(ledger, store, new Random(0)));
    }

    /** Gives the ledger of the last start. */
    private Ledger filledIn(Ledger first, MemoryStore store, Random random) {
        Ledger ledger = first;
        for (Arrears owed;
                (owed = ledger.arrears()).gap().isPresent() || owed.lines().isPresent(); ) {
            if (owed.gap().isPresent()) {
                Arrears.Gap gap = owed.gap().get();
                long height = Math.min(gap.lastHeight(), gap.firstHeight() + random.nextInt(4));
                ledger.checkSkipped(donor.blocks(height, 1).getFirst()).keep();
            } else {
                Arrears.Unlined due = owed.lines().get();
                long from = Math.max(due.firstHeight(), due.lastHeight() - random.nextInt(4));
                while (donor.blocks(from, 1).getFirst().header().actionCount() == 0) {
                    from++;
                }
                writeLines(ledger, donor, from, due.lastHeight());
            }
            if (random.nextInt(40) == 0) {
                store.losePower(random.nextInt(store.unsyncedWrites() + 1));
                ledger = open(store);
            }
        }
        return ledger;
    }

    @Test
    void aNewDiskHasTheLinesAboveWhatIsReleased() {
        var town = new Town();
        Ledger source = Ledger.open(town.genesis, town.founded.copy(), Runnable::run, new Cadence(1, 1, 1, 1));
        town.perform(source, 0, new Operation.Transfer(1, 1));
        town.vote(source, new Change.ReleaseHistory());
        town.perform(source, 0, new Operation.Transfer(1, 1));
        long paid = source.applied().position();
        IntStream.range(0, 3).forEach(_ -> town.order(source));
        Ledger ledger = Ledger.open(town.genesis, new MemoryStore());

        ledger.restore(source.snapshots().getFirst(), List.of());
        for (PieceId id; (id = nextWanted(ledger)) != null; ) {
            ledger.take(id, source.piece(id).orElseThrow());
        }
        source.blocks(ledger.arrears().gap().get().firstHeight(), Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        assertThat(ledger.arrears().isNone()).isFalse();
        writeLines(ledger, source);

        assertThat(ledger.arrears().isNone()).isTrue();
        assertThat(ledger.lines().volumeAt(paid).orElseThrow().positionOf(0, 1)).hasValue(paid);
    }

    private static void writeLines(Ledger ledger, Ledger source) {
        for (Optional<Arrears.Unlined> due; (due = ledger.arrears().lines()).isPresent(); ) {
            writeLines(ledger, source, due.get().firstHeight(), due.get().lastHeight());
        }
    }

    private static void writeLines(Ledger ledger, Ledger source, long first, long last) {
        assertThat(ledger.checkChains(
                                first, last, source.chainsBefore(first, last).orElseThrow())
                        .keep())
                .isEqualTo(Delivery.KEPT);
    }

    @Test
    void noChainsButTheTrueOnesGiveLines() {
        advance(donor, 30);
        Ledger ledger = open(history.town.founded.copy());
        advance(ledger, 12);
        restoreHotState(ledger);
        donor.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        Arrears.Unlined due = ledger.arrears().lines().orElseThrow();
        long first = due.firstHeight();
        long last = due.lastHeight();
        byte[] genuine = donor.chainsBefore(first, last).orElseThrow();

        assertThat(first).as("its own lines are not written again").isGreaterThan(12);
        for (int i = 0; i < genuine.length; i++) {
            byte[] changed = genuine.clone();
            changed[i] ^= (byte) (1 << i % Byte.SIZE);
            assertThat(ledger.checkChains(first, last, changed).keep()).isEqualTo(Delivery.FORGED);
            assertThat(ledger.checkChains(first, last, Arrays.copyOf(genuine, i))
                            .keep())
                    .isEqualTo(Delivery.FORGED);
        }
        assertThat(ledger.checkChains(
                                first, last, donor.chainsBefore(last, last).orElseThrow())
                        .keep())
                .isEqualTo(Delivery.FORGED);
        assertThat(ledger.chainsBefore(first, last)).isEmpty();

        assertThat(ledger.checkChains(first, last, genuine).keep()).isEqualTo(Delivery.KEPT);
        assertThat(ledger.checkChains(first, last, genuine).keep()).isEqualTo(Delivery.SURPLUS);
        assertThat(ledger.arrears().lines()).isEmpty();
        assertThat(ledger.chainsBefore(first, last)).contains(genuine);
    }

    @Test
    void chainsThatWereCheckedBeforeTheLedgerWentOnAreNotKept() {
        advance(donor, 30);
        Ledger ledger = open(history.town.founded.copy());
        restoreHotState(ledger);
        donor.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        Arrears.Unlined due = ledger.arrears().lines().orElseThrow();
        byte[] chains = donor.chainsBefore(due.firstHeight(), due.lastHeight()).orElseThrow();
        Checked late = ledger.checkChains(due.firstHeight(), due.lastHeight(), chains);

        advance(donor, history.blocks());
        restoreHotState(ledger);
        donor.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        assertThat(ledger.arrears().lines().orElseThrow().lastHeight()).isGreaterThan(due.lastHeight());

        assertThat(late.keep()).isEqualTo(Delivery.SURPLUS);
        writeLines(ledger, donor);
        assertThat(ledger.arrears().lines()).isEmpty();
        assertThat(ledger.chainsBefore(due.firstHeight(), due.lastHeight())).contains(chains);
    }

    /** The ledger is half way through one gap's lines when it takes another snapshot, and later gives them all to a third. */
    @Test
    void aSnapshotMayComeWhileLinesAreWrittenAndTheyCanBePassedOn() {
        advance(donor, 60);
        var store = new MemoryStore();
        Ledger ledger = open(store);
        restoreHotState(ledger);
        donor.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        writeLines(ledger, donor, 30, ledger.arrears().lines().orElseThrow().lastHeight());
        advance(donor, history.blocks());
        restoreHotState(ledger);
        fetchAll(ledger);
        advance(ledger, history.blocks());
        ledger.sync();
        Ledger second = filledIn(ledger, store, new Random(0));
        NaiveTwinTest.checkLines(history, second);

        Ledger third = open(new MemoryStore());
        restoreHotState(third);
        fetchAll(third);
        advance(third, history.blocks());
        second.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> third.checkSkipped(skipped).keep());
        writeLines(third, second);
        NaiveTwinTest.checkLines(history, third);
    }

    @Test
    void linesThatNoPeerHasHoldUpNoBlockAndAreOwedOnlyUntilTheyAreReleased() {
        var town = new Town();
        Ledger source = Ledger.open(town.genesis, town.founded.copy(), Runnable::run, new Cadence(1, 1, 1, 1));
        town.perform(source, 0, new Operation.Transfer(1, 1));
        Ledger ledger = Ledger.open(town.genesis, new MemoryStore());
        ledger.restore(source.snapshots().getFirst(), List.of());
        for (PieceId id; (id = nextWanted(ledger)) != null; ) {
            ledger.take(id, source.piece(id).orElseThrow());
        }
        source.blocks(1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());

        assertThat(ledger.arrears().isNone()).isFalse();
        assertThat(ledger.isFillingIn()).isFalse();
        assertThat(ledger.blockAt(1)).isPresent();

        town.vote(ledger, new Change.ReleaseHistory());
        assertThat(ledger.arrears().isNone()).isTrue();
    }

    @Test
    void aPeerIsNotMadeToReadMoreThanOneStretch() {
        var town = new Town();
        Ledger source = Ledger.open(town.genesis, town.founded.copy());
        town.perform(source, 0, new Operation.Transfer(1, 1));
        IntStream.range(0, 1024).forEach(_ -> town.order(source));

        assertThat(source.chainsBefore(1, 1024)).isPresent();
        assertThat(source.chainsBefore(1, 1025)).isEmpty();
        assertThat(source.chainsBefore(0, Long.MAX_VALUE)).isEmpty();
        assertThat(source.chainsBefore(2, 1)).isEmpty();
    }

    @Test
    void itLeavesWhatIsReleasedToTheArchives() {
        var town = new Town();
        Ledger source = Ledger.open(town.genesis, town.founded.copy(), Runnable::run, new Cadence(1, 1, 1, 1));
        town.vote(source, new Change.ReleaseHistory());
        IntStream.range(0, 3).forEach(_ -> town.order(source));
        Ledger ledger = Ledger.open(town.genesis, new MemoryStore());

        ledger.restore(source.snapshots().getFirst(), List.of());
        assertThat(ledger.arrears().isNone()).isFalse();
        for (PieceId id; (id = nextWanted(ledger)) != null; ) {
            ledger.take(id, source.piece(id).orElseThrow());
        }

        long released = source.governance().archives().released().height();
        assertThat(released).isPositive();
        assertThat(ledger.arrears().gap().orElseThrow().firstHeight()).isEqualTo(released + 1);
        source.blocks(released + 1, Long.MAX_VALUE)
                .forEach(skipped -> ledger.checkSkipped(skipped).keep());
        assertThat(ledger.arrears().isNone()).isTrue();
    }

    private void assertKnowsRivalsOnlyAfterTheGap(Ledger ledger) {
        List<Action> actions = donor.blocks(1, Long.MAX_VALUE).stream()
                .flatMap(block -> BlockBody.of(block).entries().stream())
                .map(BlockBody.Entry::action)
                .toList();
        assertThat(ledger.mayHaveSkipped(rivalOf(actions.getFirst()), Toll.FREE))
                .isTrue();
        assertThat(ledger.mayHaveSkipped(rivalOf(actions.getLast()), Toll.FREE)).isFalse();
        assertThat(ledger.mayHaveSkipped(actions.getLast(), Toll.FREE)).isTrue();
    }

    private Action rivalOf(Action action) {
        return Action.sign(
                history.town.genesis.hash(),
                action.signer(),
                Town.key("rival"),
                action.number(),
                new Operation.Join(0));
    }

    @Test
    void onlyWhatDiffersIsFetchedAndAWrongRecordIsADifference() {
        advance(donor, history.blocks());
        MemoryStore store = history.town.founded.copy();
        advance(open(store), history.blocks());
        store.write(List.of(Run.of(Table.SPACES, 0, Space.empty("wrong", true).bytes())));

        Ledger ledger = open(store);
        restoreHotState(ledger);
        fetchAll(ledger);

        assertThat(fetched).extracting(PieceId::kind).containsExactly(PieceId.Kind.MANIFEST, PieceId.Kind.SPACES);
        NaiveTwinTest.checkEverything(history, ledger);
    }

    /** A node needs no certificate to believe its own block, so the one in that offer is a stranger's, and unchecked. */
    @Test
    void mendingTheStateOfItsOwnBlockKeepsItsOwnCertificate() {
        advance(donor, 10);
        MemoryStore store = history.town.founded.copy();
        advance(open(store), 10);
        store.write(List.of(Run.of(Table.SPACES, 0, Space.empty("wrong", true).bytes())));

        Ledger ledger = open(store);
        ledger.restore(new Anchor(donor.snapshots().getFirst().header(), Optional.empty()), List.of());
        fetchAll(ledger);

        assertThat(ledger.certified()).isEqualTo(donor.certified());
    }

    @Test
    void noPieceWithAChangedByteOrAnotherLengthIsKept() {
        advance(donor, 35);
        var reasoned = new Change.Bundle("so that the council has a record", List.of(new Change.Issue(1, 1)));
        history.town.perform(donor, Town.operator(0), new Operation.Propose(reasoned));
        for (int block = 0; block < 2 * OFTEN.blocksPerCheckpoint(); block++) {
            history.town.order(donor);
        }
        Ledger ledger = open(new MemoryStore());
        ledger.restore(donor.snapshots().getFirst(), List.of());
        for (PieceId id; (id = nextWanted(ledger)) != null; ) {
            byte[] genuine = donor.piece(id).orElseThrow();
            for (int i = 0; i < genuine.length; i += 1 + i / 40) {
                byte[] changed = genuine.clone();
                changed[i] ^= 1;
                assertThat(ledger.take(id, changed)).isEqualTo(Delivery.FORGED);
                assertThat(ledger.take(id, Arrays.copyOf(genuine, i))).isEqualTo(Delivery.FORGED);
            }
            assertThat(deliver(ledger, id)).isEqualTo(Delivery.KEPT);
            assertThat(ledger.take(id, genuine)).isEqualTo(Delivery.SURPLUS);
        }
        // Only an old ledger has pieces of volumes' roots. ManyPostsTest forges those.
        assertThat(fetched)
                .extracting(PieceId::kind)
                .containsAll(EnumSet.complementOf(EnumSet.of(PieceId.Kind.VOLUME_ROOTS)));
    }

    @Test
    void aLossOfPowerAtAnyMomentCostsOnlyWhatWasNotSaved() {
        advance(donor, 100);
        Anchor older = donor.snapshots().getFirst();
        advance(donor, history.blocks());
        for (int seed = 0; seed < 40; seed++) {
            var random = new Random(seed);
            MemoryStore store = history.town.founded.copy();
            Ledger first = open(store);
            first.restore(donor.snapshots().getFirst(), List.of());
            for (int pieces = random.nextInt(12); pieces > 0; pieces--) {
                Optional.ofNullable(nextWanted(first)).ifPresent(id -> deliver(first, id));
            }
            boolean wasRestored = !first.isRestoring();
            store.losePower(random.nextInt(store.unsyncedWrites() + 1));

            Ledger second = open(store);
            assertThat(second.hasState()).isTrue();
            if (!wasRestored) {
                second.restore(random.nextBoolean() ? older : donor.snapshots().getFirst(), List.of());
            }
            fetchAll(second);
            advance(second, history.blocks());
            assertHoldsEverything(second);
        }
    }

    /** The loss of power comes after each write in turn, also those that replace the old state with the staged one. */
    @Test
    void aGoodStateIsKeptUntilTheNewOneIsWhole() {
        advance(donor, history.blocks());
        var moments = new ArrayList<MemoryStore>();
        MemoryStore store = history.town.founded.copy();
        Ledger ledger = openNoting(store, moments);
        advance(ledger, 12);
        Anchor own = ledger.certified();
        Anchor snapshot = donor.snapshots().getFirst();
        moments.clear();

        ledger.restore(snapshot, List.of());
        while (!ledger.certified().equals(snapshot)) {
            assertThat(ledger.read(new Query.OfAccount(1)).anchor()).isEqualTo(own);
            deliver(ledger, nextWanted(ledger));
        }

        assertThat(moments.stream()
                        .map(this::open)
                        .map(restarted -> restarted.read(new Query.OfAccount(1)).anchor()))
                .containsOnly(own, snapshot);
        store.scan(Table.STAGED_PIECES, left -> assertThat(left.size()).isZero());
    }

    /** What was staged for the first snapshot lies in the places of the second's chunks. */
    @Test
    void powerMayBeLostAgainWhileItRestartsAndTheSnapshotMayHaveBeenReplaced() {
        advance(donor, 100);
        Anchor first = donor.snapshots().getFirst();
        advance(donor, 110);
        var moments = new ArrayList<MemoryStore>();
        Ledger ledger = openNoting(history.town.founded.copy(), moments);
        advance(ledger, 12);
        moments.clear();

        ledger.restore(first, List.of());
        IntStream.range(0, 3).forEach(_ -> deliver(ledger, nextWanted(ledger)));
        restoreHotState(ledger);
        var laterMoments = new ArrayList<MemoryStore>();
        moments.forEach(moment -> openNoting(moment, laterMoments));

        assertThat(laterMoments).hasSizeGreaterThan(moments.size());
        advance(donor, history.blocks());
        for (MemoryStore moment : laterMoments) {
            Ledger restarted = open(moment);
            fetchAll(restarted);
            advance(restarted, history.blocks());
            assertHoldsEverything(restarted);
        }
    }

    /** Keeps a copy of the store as it is after each step of the disk's. */
    private Ledger openNoting(MemoryStore store, List<MemoryStore> moments) {
        Executor copyingAfterEachStep = step -> {
            step.run();
            moments.add(store.copy());
        };
        return Ledger.open(genesis, store, copyingAfterEachStep, OFTEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void longRecordsTravelInChunksOfBoundedSizeThatAreEachChecked(boolean isEmpty) {
        var heavy = new MemoryStore();
        Founding founding = Founding.inStore(heavy, Town.FOUNDED_MILLIS);
        List<Long> wards = LongStream.range(0, Account.MAX_WARDS)
                .mapToObj(ward -> (1 << 21) + ward)
                .toList();
        for (int account = 0; account < 1100; account++) {
            founding.addAccount(Account.member(Town.keyOf(0).publicKey(), 0, 1).withWards(wards));
        }
        Genesis ofHeavy = founding.finish("heavy", genesis.roster(), Genesis.Discipline.OFF);
        Ledger source = Ledger.open(ofHeavy, heavy.copy(), Runnable::run, new Cadence(1, 1, 1, 1));
        Action payment = Action.sign(ofHeavy.hash(), 0, Town.keyOf(0), 0, new Operation.Transfer(1, 1));
        source.certify(Town.certified(history.town.applyUnchecked(source, List.of(payment))));

        Ledger ledger = Ledger.open(ofHeavy, isEmpty ? new MemoryStore() : heavy);
        ledger.restore(source.snapshots().getFirst(), List.of());
        for (PieceId id; (id = nextWanted(ledger)) != null; fetched.add(id)) {
            byte[] chunk = source.piece(id).orElseThrow();
            assertThat(chunk.length).isLessThan(300 << 10);
            byte[] changed = chunk.clone();
            changed[chunk.length / 2] ^= 1;
            assertThat(ledger.take(id, changed)).isEqualTo(Delivery.FORGED);
            assertThat(ledger.take(id, chunk)).isEqualTo(Delivery.KEPT);
        }

        assertThat(fetched.stream().filter(id -> id.kind() == PieceId.Kind.ACCOUNTS))
                .hasSizeGreaterThan(3);
        assertThat(Town.read(ledger, new Query.OfAccount(1)).orElseThrow().balance())
                .isEqualTo(2);
    }

    @Test
    void aRestorationThatWasCutShortResumes() {
        advance(donor, history.blocks());
        var store = new MemoryStore();
        Ledger first = open(store);
        first.restore(donor.snapshots().getFirst(), List.of());
        IntStream.range(0, 3).forEach(_ -> deliver(first, nextWanted(first)));

        restoreHotState(open(store));

        assertThat(fetched.stream().filter(id -> id.kind() != PieceId.Kind.MANIFEST))
                .hasSize(12)
                .doesNotHaveDuplicates();
    }

    @Test
    void aLedgerOnDiskServesEachSnapshotAsItWasAndNoPageThatItLacks(@TempDir Path folder) {
        advance(donor, 60);
        try (Ledger middle = Ledger.open(genesis, Optional.empty(), folder, OFTEN, Ledger.KEEP_ALL_HISTORY)) {
            restoreHotState(middle);
            fetchAll(middle);
            advance(middle, history.blocks());
            middle.sync();
            advance(donor, history.blocks());
            assertHoldsEverything(middle);

            assertThat(fetched)
                    .allSatisfy(id -> middle.piece(id)
                            .ifPresentOrElse(
                                    bytes -> assertThat(bytes)
                                            .isEqualTo(donor.piece(id).orElseThrow()),
                                    () -> assertThat(id.kind()).isEqualTo(PieceId.Kind.POSTS)));
        }
    }

    @Test
    @Tag("long")
    @Timeout(120)
    void pruningGivesTheSpaceBackEvenUnderASnapshot(@TempDir Path folder) throws InterruptedException {
        int megabytes = 500;
        try (RocksStore store = RocksStore.open(folder);
                Store.View _ = store.view()) {
            for (int height = 1; height <= megabytes; height++) {
                store.write(List.of(Run.of(Table.BLOCK_BODIES, height, new byte[1_000_000])));
            }
            // Files can go only once RocksDB has moved them down a level, which it does in its own time.
            while (Stream.of(folder.toFile().listFiles())
                            .mapToLong(File::length)
                            .sum()
                    > megabytes * 600_000L) {
                store.forgetBelow(Table.BLOCK_BODIES, megabytes - 10);
                Thread.sleep(100);
            }
            assertThat(store.get(Table.BLOCK_BODIES, megabytes - 10)).isPresent();
        }
    }

    private Ledger open(MemoryStore store) {
        return Ledger.open(genesis, store, Runnable::run, OFTEN);
    }

    private void advance(Ledger ledger, long height) {
        while (ledger.applied().height() < height) {
            ledger.certify(Town.certified(history.applyNext(ledger)));
        }
    }

    private void restoreHotState(Ledger ledger) {
        ledger.restore(donor.snapshots().getFirst(), List.of());
        while (ledger.isRestoring()) {
            assertThat(deliver(ledger, nextWanted(ledger))).isEqualTo(Delivery.KEPT);
        }
        assertThat(ledger.durable()).isEqualTo(donor.snapshots().getFirst());
    }

    private void fetchAll(Ledger ledger) {
        for (PieceId id; (id = nextWanted(ledger)) != null; ) {
            assertThat(deliver(ledger, id)).isNotEqualTo(Delivery.FORGED);
        }
    }

    private PieceId nextWanted(Ledger ledger) {
        Shortfall shortfall = ledger.takeShortfall();
        if (shortfall.isAfresh()) {
            wanted.clear();
        }
        wanted.addAll(shortfall.pieces());
        return wanted.poll();
    }

    private Delivery deliver(Ledger ledger, PieceId id) {
        fetched.add(id);
        return ledger.take(id, donor.piece(id).orElseThrow());
    }

    private void assertHoldsEverything(Ledger ledger) {
        var read = new NaiveState(ledger);
        assertThat(read.root()).isEqualTo(history.naive.root());
        assertThat(read.bodies).containsExactlyElementsOf(history.naive.bodies);
    }
}
