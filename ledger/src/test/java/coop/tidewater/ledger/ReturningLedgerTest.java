package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger that was away is sent only what has changed of the accounts. */
class ReturningLedgerTest {
    private static final Cadence EACH_BLOCK = new Cadence(1, 1, 1, 1);
    private static final Cadence SELDOM = new Cadence(1, 7, 1 << 20, 1 << 30);
    private static final int MEMBERS = 3_000;

    private final Town town = new Town();
    private final MemoryStore founded = new MemoryStore();
    private final Genesis genesis = found();
    private final MemoryStore donorsDisk = founded.copy();
    private Ledger donor = open(donorsDisk);

    @Test
    void anUnchangedAccountTakesOneByteAndAChangedOneLeavesItsKeyOut() {
        pay(300);
        Ledger ledger = open(founded.copy());
        assertThat(accountBytesToRestore(ledger)).isBetween(300 * 50, MEMBERS + 300 * 85);

        pay(30);
        assertThat(accountBytesToRestore(ledger)).isBetween(30 * 50, MEMBERS + 30 * 85);
    }

    @Test
    void aDonorThatHasStartedSinceSendsAll() {
        pay(30);
        donor = open(donorsDisk);
        pay(30);

        assertThat(accountBytesToRestore(open(founded.copy()))).isGreaterThan(MEMBERS * 60);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fromAnyBlockOfARandomHistoryThePatchesLeadToTheState(long seed) {
        var history = new RandomHistory(seed, 80);
        MemoryStore disk = history.town.founded.copy();
        donor = Ledger.open(history.town.genesis, disk, Runnable::run, EACH_BLOCK);
        var earlier = new ArrayList<MemoryStore>();
        while (donor.applied().height() < history.blocks()) {
            earlier.add(disk.copy());
            donor.certify(Town.certified(history.applyNext(donor)));
        }

        earlier.forEach(
                old -> accountBytesToRestore(Ledger.open(history.town.genesis, old, Runnable::run, EACH_BLOCK)));
    }

    /** Memory is then ahead of the disk. Both must arrive at the state, and the disk is not read for that. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void soTheyDoBetweenCheckpointsAndWithBlocksThatAreNotCertified(long seed) {
        var history = new RandomHistory(seed, 80);
        donor = Ledger.open(history.town.genesis, history.town.founded.copy(), Runnable::run, EACH_BLOCK);
        while (donor.applied().height() < history.blocks()) {
            donor.certify(Town.certified(history.applyNext(donor)));
        }
        List<Block> blocks = donor.blocks(1, Long.MAX_VALUE);

        for (int certified = 1; certified + 2 < blocks.size(); certified += 3) {
            MemoryStore disk = history.town.founded.copy();
            Ledger ledger = Ledger.open(history.town.genesis, disk, Runnable::run, SELDOM);
            blocks.subList(0, certified + 2).forEach(ledger::replay);
            blocks.subList(0, certified).forEach(block -> ledger.certify(block.certified()));
            accountBytesToRestore(ledger);

            Ledger restarted = Ledger.open(history.town.genesis, disk);
            assertThat(restarted.hasState()).isTrue();
            assertThat(restarted.certified()).isEqualTo(donor.certified());
        }
    }

    @Test
    void itOverwritesItsCellsAndTheirOldReadersAreTurnedAway() {
        pay(300);
        var scanned = new ArrayList<Object>();
        MemoryStore disk = founded.copy();
        var watched = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("scan")) {
                        scanned.add(arguments[0]);
                    }
                    return method.invoke(disk, arguments);
                });
        Ledger ledger = Ledger.open(genesis, watched, Runnable::run, EACH_BLOCK);
        State old = ledger.books().state();
        scanned.clear();

        accountBytesToRestore(ledger);

        assertThat(scanned).doesNotContain(Table.SPACES, Table.ACCOUNTS);
        assertThatThrownBy(() -> old.certifiedAccount(0)).isInstanceOf(NotHeldException.class);
        assertThat(old.keys().keyThroughout(old.keys().span(), 0)).isNull();
    }

    @Test
    void itThenPatchesOthersRightlyFromBeforeAndAfterItsSnapshot() {
        Ledger early = open(founded.copy());
        Ledger late = open(founded.copy());
        Ledger returned = open(founded.copy());
        pay(300);
        accountBytesToRestore(early);
        pay(70);
        accountBytesToRestore(late);
        accountBytesToRestore(returned);
        donor = returned;
        pay(30);

        assertThat(accountBytesToRestore(early)).isGreaterThan(MEMBERS * 60);
        assertThat(accountBytesToRestore(late)).isBetween(30 * 50, MEMBERS + 30 * 85);
    }

    /** A changed patch may mean the same, so it is enough that the ledger arrives at the state. */
    @Test
    void noPatchWithAChangedByteMisleadsIt() {
        pay(300);
        var random = new Random(1);
        Ledger ledger = open(founded.copy());
        var deliveries = new ArrayList<Delivery>();
        restore(
                ledger,
                (id, genuine) -> IntStream.range(0, 150).forEach(trial -> {
                    byte[] changed =
                            Arrays.copyOf(genuine, trial % 5 == 0 ? random.nextInt(1, genuine.length) : genuine.length);
                    changed[random.nextInt(changed.length)] ^= (byte) random.nextInt(1, 256);
                    deliveries.add(ledger.take(id, changed));
                }));

        assertThat(deliveries).filteredOn(Delivery.FORGED::equals).hasSizeGreaterThan(300);
    }

    private int accountBytesToRestore(Ledger ledger) {
        var bytes = new AtomicInteger();
        restore(ledger, (_, patch) -> bytes.addAndGet(patch.length));
        return bytes.get();
    }

    private void restore(Ledger ledger, BiConsumer<PieceId, byte[]> beforeEachPatch) {
        ledger.restore(
                donor.snapshots().getFirst(),
                donor.epochChanges(ledger.certified().header().nextEpoch(), Integer.MAX_VALUE));
        while (ledger.isRestoring()) {
            List<PieceId> wanted = ledger.takeShortfall().pieces();
            assertThat(wanted).isNotEmpty();
            for (PieceId id : wanted) {
                var request = new Encoder();
                id.encode(request);
                byte[] piece = donor.piece(Decoder.whole(request.toBytes(), PieceId::decode))
                        .orElseThrow();
                if (id.kind() == PieceId.Kind.ACCOUNTS) {
                    beforeEachPatch.accept(id, piece);
                }
                assertThat(ledger.take(id, piece)).isNotEqualTo(Delivery.FORGED);
            }
        }
        assertThat(ledger.certified()).isEqualTo(donor.certified());
    }

    private void pay(int payees) {
        List<Action> payments = IntStream.range(0, payees)
                .mapToObj(payee -> Action.sign(
                        genesis.hash(),
                        0,
                        Town.keyOf(0),
                        donor.applied().position() + payee,
                        new Operation.Transfer(payee * (long) MEMBERS / payees, 1)))
                .toList();
        donor.certify(Town.certified(town.applyUnchecked(donor, payments)));
    }

    private Genesis found() {
        try (Founding founding = Founding.inStore(founded, Town.FOUNDED_MILLIS)) {
            Account member = Account.member(Town.keyOf(0).publicKey(), 0, 1_000);
            IntStream.range(0, MEMBERS).forEach(_ -> founding.addAccount(member));
            return founding.finish("large", town.genesis.roster(), Genesis.Discipline.OFF);
        }
    }

    private Ledger open(MemoryStore disk) {
        return Ledger.open(genesis, disk, Runnable::run, EACH_BLOCK);
    }
}
