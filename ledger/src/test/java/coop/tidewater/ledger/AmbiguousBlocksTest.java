package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.SkippedBlocks;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.Arrears.Gap;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rescues in a network that was founded in version 1. Each epoch has three blocks. */
class AmbiguousBlocksTest {
    private final List<Seat> seats = IntStream.range(0, 4)
            .mapToObj(id -> Town.candidate(id, "node").seat())
            .toList();
    private final MemoryStore store = new MemoryStore();
    private final Genesis genesis = found();
    private final List<Block> blocks = new ArrayList<>();
    private final List<EpochChange> changes = new ArrayList<>();

    @Test
    void skippedBlocksFromARescueUnderVersion1UntilTheMoveAreAskedForByTheirHashes() {
        addEpoch(true, Version.FIRST);
        addEpoch(false, Version.FIRST);
        addEpoch(false, Version.oldest());

        assertThat(heightsAskedForByHash()).containsExactly(9L, 8L, 7L, 6L, 5L, 4L);
    }

    @Test
    void noneIsAfterARescueThatMovesOrALaterOne() {
        addEpoch(false, Version.FIRST);
        addEpoch(true, Version.oldest());
        addEpoch(true, Version.oldest());

        assertThat(heightsAskedForByHash()).isEmpty();
    }

    /** Version 1's certificate of the second end holds after either restart. */
    @Test
    void aLineageWithAnAbandonedRestartUnderTheTrueMoveLeadsToAnotherEpoch() {
        addEpoch(true, Version.FIRST);
        EpochChange abandoned = changes.removeLast();
        addEpoch(true, Version.FIRST);
        addEpoch(false, Version.oldest());

        Lineage spliced = Lineage.of(genesis).then(List.of(abandoned, changes.getLast()));

        assertThat(spliced.id()).isNotEqualTo(Lineage.of(genesis).then(changes).id());
    }

    /** A limit in the guarantees: version 1's certificates name only an epoch's number. */
    @Test
    void aBlockAfterAnAbandonedRestartOfVersion1StillVerifiesOffline() {
        addEpoch(true, Version.FIRST);
        addBlock(false, Optional.empty());
        Block abandoned = blocks.getLast();
        blocks.clear();
        Roster next = changes.removeLast().next();
        addBlock(true, Optional.of(next.hash()));
        var trueRestart = new EpochChange(blocks.getLast().certified(), next);

        assertThat(Lineage.of(genesis).then(List.of(trueRestart)).certifies(abandoned.certified()))
                .isTrue();
    }

    @Test
    void aLedgerOnAnAbandonedRestartHasLostAllFromThereAndNotOnlyFromTheTrueOne() {
        addEpoch(true, Version.oldest());
        Lineage own = Lineage.of(genesis).then(List.of(changes.removeLast()));
        addEpoch(true, Version.oldest());
        BlockHeader trueRestart = blocks.getLast().header();
        addBlock(false, Optional.empty());

        assertThat(DivergenceException.abandoned(blocks.getLast().header(), own, trueRestart)
                        .firstGivenUpHeight())
                .hasValue(3);
    }

    private List<Long> heightsAskedForByHash() {
        addBlock(false, Optional.empty());
        Storage storage = Storage.open(genesis, store, Runnable::run, Ledger.KEEP_ALL_HISTORY);
        var skipped = new SkippedBlocks(storage, 0);
        var batch = new Batch();
        History.save(Anchor.of(blocks.getLast().certified()), changes, batch);
        skipped.note(1, blocks.size(), batch);
        storage.disk().submit(batch);

        var heights = new ArrayList<Long>();
        for (Optional<Gap> gap; (gap = skipped.next(0)).isPresent(); ) {
            Block block = blocks.get((int) gap.get().firstHeight() - 1);
            if (gap.get().hash().isPresent()) {
                assertThat(gap.get().hash()).contains(block.header().hash(genesis.hash()));
                heights.add(gap.get().lastHeight());
            }
            skipped.check(block).keep();
            if (block.header().height() == 7) {
                skipped = new SkippedBlocks(storage, 0); // The node starts again.
            }
        }
        assertThat(storage.history().blocks(1, blocks.size(), blocks.size(), Long.MAX_VALUE))
                .hasSameSizeAs(blocks);
        return heights;
    }

    private Genesis found() {
        try (Founding founding = Founding.inStore(store, Town.FOUNDED_MILLIS)) {
            return founding.finish("town", new Roster(0, Version.FIRST, seats), Genesis.Discipline.STANDARD);
        }
    }

    private void addEpoch(boolean endsInARestart, int nextVersion) {
        var next = new Roster(changes.size() + 1, nextVersion, seats);
        addBlock(false, Optional.empty());
        addBlock(false, Optional.empty());
        addBlock(endsInARestart, Optional.of(next.hash()));
        changes.add(new EpochChange(blocks.getLast().certified(), next));
    }

    private void addBlock(boolean isRestart, Optional<Hash> nextRoster) {
        long height = blocks.size() + 1;
        Optional<Ruling> ruling = Optional.of(Ruling.restart(height)).filter(_ -> isRestart);
        Hash none = Hash.ZERO;
        Hash actions =
                ruling.map(restart -> Outcome.DONE.leafHash(restart.id())).orElse(none);
        Hash previous = blocks.isEmpty() ? none : blocks.getLast().header().hash(genesis.hash());
        var header = new BlockHeader(
                height,
                changes.size(),
                0,
                height,
                isRestart ? 1 : 0,
                0,
                previous,
                actions,
                none,
                none,
                none,
                nextRoster);
        byte[] body = new BlockBody(List.of(), List.of(), ruling).bytes();
        blocks.add(new Block(Town.signed(Committee.of(genesis), header), body));
    }
}
