package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
    @TempDir
    Path folder;

    private final Town town = new Town();

    @Test
    void aLedgerOnDiskOutlivesItsFoundingFolderAndRestarts() throws IOException {
        var history = new RandomHistory(8, 60);
        Genesis genesis = foundOnDisk();
        assertThat(genesis).isEqualTo(history.town.genesis);
        Ledger.open(genesis, folder.resolve("founding"), folder.resolve("a")).close();
        Files.move(folder.resolve("founding"), folder.resolve("gone"));

        for (int restart = 0; restart < 3; restart++) {
            try (Ledger ledger = Ledger.open(
                    genesis, RocksStore.open(folder.resolve("a")), Runnable::run, new Cadence(5, 7, 300, 1 << 20))) {
                IntStream.range(0, 20).forEach(block -> ledger.certify(Town.certified(history.applyNext(ledger))));
            }
        }
        try (Ledger ledger = Ledger.open(genesis, folder.resolve("founding"), folder.resolve("a"));
                Ledger neighbour = Ledger.open(genesis, folder.resolve("gone"), folder.resolve("b"))) {
            NaiveTwinTest.checkEverything(history, ledger);
            assertThat(new NaiveState(neighbour).root())
                    .as("the shared files are unchanged")
                    .isEqualTo(genesis.stateRoot());
        }
    }

    @Test
    void theWrongFoundingStateOrNoneIsAClearError() {
        Genesis genesis = foundOnDisk();
        Genesis other = new Town(5, Genesis.Discipline.OFF).genesis;

        assertThatThrownBy(() -> Ledger.open(other, folder.resolve("founding"), folder.resolve("a")))
                .hasMessageContaining("is of network");
        assertThatThrownBy(() -> Ledger.open(genesis, folder.resolve("none"), folder.resolve("b")))
                .hasMessageContaining("does not hold a whole founding state");
        assertThatThrownBy(this::foundOnDisk).hasMessageContaining("already holds");
    }

    @Test
    void neitherAChangedRecordNorAChangedBodyIsEverServed() {
        MemoryStore store = town.founded.copy();
        store.write(List.of(Run.of(Table.POST_BODIES, 4, Town.oldBody(5))));
        assertThatThrownBy(() -> Ledger.open(town.genesis, store).read(new Query.OfPost(4)))
                .hasMessageContaining("damaged");

        store.write(List.of(Run.of(
                Table.ACCOUNTS,
                1,
                Account.member(Town.keyOf(1).publicKey(), 7, 101).bytes())));
        Ledger ledger = Ledger.open(town.genesis, store);
        assertThat(ledger.hasState()).isFalse();
        assertThatThrownBy(() -> ledger.read(new Query.OfAccount(1))).isInstanceOf(NotHeldException.class);
        assertThatThrownBy(() -> town.order(ledger)).isInstanceOf(NotHeldException.class);
    }

    @Test
    void anotherCertifiedBlockIsADivergenceAndIsNeverShown() {
        Ledger ledger = town.open();
        Ledger others = town.open();
        town.applyUnchecked(ledger, List.of(town.action(1, new Operation.Transfer(2, 1))));
        CertifiedHeader theirs =
                town.order(others, town.action(1, new Operation.Transfer(3, 1))).block();

        assertThatThrownBy(() -> ledger.certify(theirs)).isInstanceOf(DivergenceException.class);
        assertThatThrownBy(() -> ledger.replay(others.blocks(1, 0).getFirst())).isInstanceOf(DivergenceException.class);
        assertThat(ledger.certified()).isEqualTo(Anchor.of(town.genesis));
    }

    @Test
    void aFailedDiskStopsTheWriterAndNothingIsCalledDurable() {
        var full = new AtomicBoolean();
        MemoryStore store = town.founded.copy();
        Ledger ledger = Ledger.open(town.genesis, new FillingStore(store, full));
        full.set(true);
        town.order(ledger);
        full.set(false);

        assertThatThrownBy(() -> town.order(ledger)).hasMessageContaining("no space left");
        assertThatThrownBy(ledger::sync).isInstanceOf(StoreException.class);
        assertThat(ledger.durable().header().height()).isZero();
    }

    @Test
    void checkpointsWithFewActionsDoNotUseTheRingUpNorDoRestarts() {
        MemoryStore store = town.founded.copy();
        var everyBlock = new Cadence(1, 1, 1 << 17, 1 << 20);
        var ids = new ArrayList<Hash>();
        for (int starts = 0; starts < 3; starts++) {
            Ledger ledger = Ledger.open(town.genesis, store, Runnable::run, everyBlock);
            for (int i = 0; i < ReceiptIndex.SEGMENTS / 2; i++) {
                // A segment replaces only the buckets that it uses, so one action a block would seldom show it.
                Receipts block = town.order(
                        ledger,
                        Stream.generate(() -> town.action(1, new Operation.Transfer(1, 1)))
                                .limit(16)
                                .toArray(Action[]::new));
                IntStream.range(0, block.size()).mapToObj(block::actionId).forEach(ids::add);
            }
            assertThat(ids).allMatch(id -> ledger.receipt(id).isPresent());
        }
    }

    @Test
    void receiptsAreFoundForAsManyCheckpointsAsTheRingHolds() {
        MemoryStore store = town.founded.copy();
        Ledger ledger = Ledger.open(town.genesis, store, Runnable::run, new Cadence(1, 1, 1, 1));
        var ids = new ArrayList<Hash>();
        for (int i = 0; i <= ReceiptIndex.SEGMENTS; i++) {
            ids.add(town.order(ledger, town.action(1, new Operation.Transfer(1, 1)))
                    .actionId(0));
        }

        store.scan(
                Table.RECEIPT_INDEX,
                index -> assertThat(index.key(index.size() - 1))
                        .as("the ring wraps")
                        .isLessThan(ReceiptIndex.SEGMENTS * ReceiptIndex.BUCKETS));
        assertThat(ids.subList(1, ids.size())).allMatch(id -> ledger.receipt(id).isPresent());
    }

    @Test
    void aProofAnswersOnlyItsOwnQueryAndNoChangedByteGoesUnnoticed() {
        Ledger ledger = town.open();
        BlockHeader block = ledger.certified().header();
        var query = new Query.OfNewestPost(Town.COMMONS);
        StateProof proof = ledger.read(query).proof();
        StateProof absence = ledger.read(new Query.OfAccount(999)).proof();

        assertThatThrownBy(() -> new Query.OfAccount(1).open(absence, block)).isInstanceOf(UnprovedException.class);
        assertThatThrownBy(() -> ledger.read(new Query.OfAccount(1)).open(new Query.OfAccount(2)))
                .isInstanceOf(UnprovedException.class);
        var out = new Encoder();
        proof.encode(out);
        for (int i = 0; i < out.size(); i++) {
            byte[] changed = out.toBytes();
            changed[i] ^= 1;
            assertThatThrownBy(() -> query.open(Decoder.whole(changed, StateProof::decode), block))
                    .isInstanceOfAny(UnprovedException.class, MalformedException.class);
        }
    }

    private Genesis foundOnDisk() {
        Founding founding = Founding.inFolder(folder.resolve("founding"), Town.FOUNDED_MILLIS);
        founding.setBudget(Town.COOP, RandomHistory.TIGHT);
        return Town.found(founding, 4, Genesis.Discipline.STANDARD);
    }

    private record FillingStore(Store store, AtomicBoolean full) implements Store {
        @Override
        public Optional<byte[]> get(Table table, long key) {
            return store.get(table, key);
        }

        @Override
        public OptionalLong firstKeyFrom(Table table, long key) {
            return store.firstKeyFrom(table, key);
        }

        @Override
        public void scan(Table table, Consumer<Run> visitor) {
            store.scan(table, visitor);
        }

        @Override
        public void write(List<Run> runs) {
            if (full.get()) {
                throw new StoreException("no space left");
            }
            store.write(runs);
        }

        @Override
        public void sync() {}

        @Override
        public View view() {
            return store.view();
        }

        @Override
        public long bytesFrom(Table table, long key) {
            return 0;
        }

        @Override
        public void shred(Table table, long[] keys, Runnable whenDone) {}

        @Override
        public void forgetBelow(Table table, long key) {}

        @Override
        public void close() {}
    }
}
