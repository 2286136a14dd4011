package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.state.TreePages;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.TreePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A space whose members fill three levels of pages, through checkpoints and snapshots. */
class LargeTreesTest {
    private static final Cadence OFTEN = new Cadence(1, 2, 1 << 20, 1 << 30);
    private static final int MEMBERS = 6_000;

    private final Town town = new Town();
    private final MemoryStore founded = new MemoryStore();
    private final Genesis genesis = found();
    private final Ledger donor = open(founded.copy());

    @Test
    void aReturningLedgerFetchesOnlyThePagesThatDiffer() {
        Ledger ledger = open(founded.copy());
        act(100, 101, new Operation.Leave(0));
        act(5_000, 5_001, new Operation.Leave(0));

        assertThat(pagesToRestore(ledger)).isBetween(4, 5);
        assertThat(pagesOf(ledger)).hasSizeGreaterThan(40).isEqualTo(pagesOf(donor));
    }

    @Test
    void aPageThatWasStagedForAnEarlierSnapshotIsNotInstalled() {
        act(100, 101, new Operation.Leave(0));
        act(5_000, 5_001, new Operation.Leave(0));
        MemoryStore disk = founded.copy();
        long key = TreePages.keyOf(new Owner(Owner.Kind.SPACE, 0), 20);
        assertThat(disk.get(Table.TREE_PAGES, key)).isPresent();
        disk.write(List.of(Run.of(
                Table.STAGED_TREE_PAGES,
                key,
                disk.get(Table.TREE_PAGES, key + 1).orElseThrow())));
        Ledger ledger = open(disk);

        pagesToRestore(ledger);

        assertThat(pagesOf(ledger)).isEqualTo(pagesOf(donor));
    }

    /** Pages merge and their numbers are used again, so the disk keeps some that are no longer in the tree. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wheneverPowerIsLostALedgerThatHasAStateHasAllItsPages(boolean isEmpty) {
        MemoryStore disk = isEmpty ? new MemoryStore() : founded.copy();
        var moments = new ArrayList<MemoryStore>();
        Executor copying = step -> {
            step.run();
            moments.add(disk.copy());
        };
        Ledger ledger = Ledger.open(genesis, disk, copying, OFTEN);
        pagesToRestore(ledger);
        for (Operation operation : List.of(new Operation.Leave(0), new Operation.Join(0))) {
            act(1_000, 1_300, operation);
            act(1_300, 1_600, operation);
            pagesToRestore(ledger);
        }

        for (MemoryStore moment : moments) {
            Ledger restarted = open(moment);
            if (restarted.hasState()) {
                assertThat(pagesOf(restarted)).isNotEmpty();
            }
            pagesToRestore(restarted);
            assertThat(pagesOf(restarted)).isEqualTo(pagesOf(donor));
        }
    }

    @Test
    @ExpectedToFail(value = "bug-k-70: a snapshot deletes no page", withExceptions = AssertionError.class)
    void pagesThatWereFreedDuringAnAbsenceLeaveTheDisk() {
        MemoryStore disk = founded.copy();
        Ledger ledger = open(disk);
        act(1_000, 1_300, new Operation.Leave(0));
        act(1_300, 1_600, new Operation.Leave(0));

        pagesToRestore(ledger);

        var stored = new AtomicInteger();
        disk.scan(Table.TREE_PAGES, run -> stored.addAndGet(run.size()));
        assertThat(stored).hasValue(pagesOf(ledger).size());
    }

    @Test
    void aReaderWhosePagesAreOverwrittenMeanwhileBeginsAgain() {
        State state = donor.books().state();
        var tries = new AtomicInteger();
        byte[] root = state.certifiedTrees()
                .withPages(
                        () -> state.certifiedSpace(0).flatMap(Space::rootPage).orElseThrow(), (ref, pages) -> {
                            if (tries.incrementAndGet() == 1) {
                                IntStream.range(0, 4)
                                        .forEach(member -> act(member, member + 1, new Operation.Leave(0)));
                            }
                            return pages.get(new Owner(Owner.Kind.SPACE, 0), ref);
                        });

        assertThat(tries).hasValue(2);
        assertThat(pagesOf(donor)).contains(TreePage.hashOf(root));
    }

    @Test
    void aWrongPageIsDamageAndFailsTheAudit() {
        MemoryStore disk = founded.copy();
        disk.write(List.of(Run.of(Table.TREE_PAGES, TreePages.keyOf(new Owner(Owner.Kind.SPACE, 0), 0), new byte[2])));

        assertThatThrownBy(() -> open(disk).read(new Query.OfEntry<>(Sorts.MEMBERS, 0, 0L)))
                .hasMessageContaining("damaged");
        assertThatThrownBy(() -> Audit.of(Ledger.openAtCheckpoint(genesis, disk), Optional.empty(), (_, _) -> true))
                .hasMessageContaining("has a wrong tree");
    }

    private int pagesToRestore(Ledger ledger) {
        ledger.restore(donor.snapshots().getFirst(), List.of());
        int pages = 0;
        while (ledger.isRestoring()) {
            List<PieceId> wanted = ledger.takeShortfall().pieces();
            assertThat(wanted).isNotEmpty();
            for (PieceId id : wanted) {
                assertThat(ledger.take(id, donor.piece(id).orElseThrow())).isEqualTo(Delivery.KEPT);
                pages += id.wanted().size();
            }
        }
        return pages;
    }

    private static List<Hash> pagesOf(Ledger ledger) {
        var hashes = new ArrayList<Hash>();
        ledger.books().state().certifiedTrees().forEachTreePage(page -> hashes.add(TreePage.hashOf(page)));
        return hashes;
    }

    private void act(int firstMember, int endMember, Operation operation) {
        town.pass(1_000);
        long position = donor.applied().position();
        List<Action> actions = IntStream.range(firstMember, endMember)
                .mapToObj(member -> Action.sign(genesis.hash(), member, Town.keyOf(0), position, operation))
                .toList();
        assertThat(donor.certify(Town.certified(town.applyUnchecked(donor, actions)))
                        .size())
                .isEqualTo(actions.size());
    }

    private Genesis found() {
        try (Founding founding = Founding.inStore(founded, Town.FOUNDED_MILLIS)) {
            long space = founding.addSpace("all", true);
            Account member = Account.member(Town.keyOf(0).publicKey(), 0, 1);
            IntStream.range(0, MEMBERS).forEach(_ -> founding.grant(founding.addAccount(member), space, Role.MEMBER));
            return founding.finish("large", town.genesis.roster(), Genesis.Discipline.OFF);
        }
    }

    private Ledger open(MemoryStore disk) {
        return Ledger.open(genesis, disk, Runnable::run, OFTEN);
    }
}
