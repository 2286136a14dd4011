package coop.tidewater.migrate;

import coop.tidewater.ledger.Audit;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.v1.hashgraph.OfflineOrder;
import coop.tidewater.migrate.v1.hashgraph.OrderedRound;
import coop.tidewater.migrate.v1.ledger.Applied;
import coop.tidewater.migrate.v1.ledger.BlockMaker;
import coop.tidewater.migrate.v1.ledger.CheckedEvent;
import coop.tidewater.migrate.v1.ledger.Checkpoint;
import coop.tidewater.migrate.v1.ledger.History;
import coop.tidewater.migrate.v1.ledger.Ledger;
import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Store;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A node's ledger under version 1's rules. When it is closed, its newest certified block is its checkpoint, so the live ledger can open
 * the folder without running a block of version 1. For one thread.
 */
public final class V1Ledger implements AutoCloseable {
    private final Hash network;
    private final Store store;
    private final History history;
    private final Checkpoint opened;
    private final Optional<Ledger> loaded;

    private V1Ledger(Genesis genesis, Store store) {
        var frozen = Recode.frozenGenesis(genesis::encode);
        this.network = genesis.hash();
        this.store = store;
        this.history = new History(store);
        this.opened = Checkpoint.read(store, frozen);
        this.loaded = Ledger.load(frozen, store, opened);
        loaded.ifPresent(ledger -> ledger.replayOwnBlocks(history));
        dropStagedSnapshot();
    }

    /** Whether that folder has a ledger which the live one cannot open until this has. */
    public static boolean isIn(Path folder) {
        return Store.awaitsHandover(folder);
    }

    /**
     * Opens it at its newest certified block, whose root the blocks since the checkpoint must lead to.
     *
     * @throws StoreException if they do not
     */
    public static V1Ledger open(Genesis genesis, Path folder) {
        var store = new Store(folder);
        try {
            return new V1Ledger(genesis, store);
        } catch (RuntimeException e) {
            store.close();
            throw e instanceof MalformedException unknown ? StoreException.unreadable(unknown) : e;
        }
    }

    /** Lets the live ledger open a copy at its checkpoint, as it is, for an audit. */
    public static void handOverUnchecked(Path copy) {
        try (var store = new Store(copy)) {
            store.handOver();
        }
    }

    /** Its pieces came from peers, which now serve another. */
    private void dropStagedSnapshot() {
        var batch = new Batch();
        for (Table table : List.of(Table.STAGED_SNAPSHOT, Table.STAGED_PIECES)) {
            store.scan(table, staged -> batch.add(staged.deletions()));
        }
        store.write(batch);
    }

    /** Whether it has a whole state. Without one it can only be read. */
    public boolean canApply() {
        return loaded.filter(Ledger::canApply).isPresent();
    }

    public Anchor certified() {
        return Recode.as(loaded.map(Ledger::certified).orElse(opened.anchor())::encode, Anchor::decode);
    }

    /** The newest block that it has computed. */
    public BlockHeader applied() {
        return headerOf(ledger().chain().newest());
    }

    /** The roster that orders the block after {@link #applied()}. */
    public Roster roster() {
        return Recode.as(ledger().chain().newest().nextRoster()::encode, Roster::decode);
    }

    /** As of the newest block that it has computed. Empty without a whole state. */
    public Optional<Governance> governance() {
        return loaded.map(ledger -> Recode.as(ledger.governance()::encode, Governance::decode));
    }

    public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
        return Stream.iterate(fromEpoch, epoch -> epoch + 1)
                .limit(maxCount)
                .map(history::endOf)
                .takeWhile(Optional::isPresent)
                .map(change -> Recode.as(change.orElseThrow()::encode, EpochChange::decode))
                .toList();
    }

    public Optional<Block> block(long height) {
        return history.block(height).map(block -> Recode.as(block::encode, Block::decode));
    }

    /**
     * Applies the rounds of the present epoch that the events decide, and gives their blocks, which are then to be certified.
     *
     * @param events each {@linkplain V1Event#isValidIn valid} in its epoch. Those of other epochs are passed over
     * @param stopsAfter asked about the newest block before each further one
     */
    public List<BlockHeader> applyDecided(Collection<V1Event> events, Predicate<BlockHeader> stopsAfter) {
        Applied newest = ledger().chain().newest();
        var roster = newest.nextRoster();
        var ofEpoch = events.stream()
                .filter(event -> event.epoch() == roster.epoch())
                .map(V1Event::frozen)
                .toList();
        var blocks = new ArrayList<BlockHeader>();
        for (OrderedRound round :
                OfflineOrder.of(ofEpoch, network, roster, newest.header().nextRound())) {
            if (applied().nextEpoch() > roster.epoch() || stopsAfter.test(applied())) {
                break;
            }
            List<CheckedEvent> checked = round.events().parallelStream()
                    .map(event -> CheckedEvent.of(event, network, roster))
                    .toList();
            rules().apply(roster.epoch(), round.round(), round.timeMillis(), checked)
                    .ifPresent(block -> blocks.add(headerOf(block)));
        }
        return blocks;
    }

    public byte[] uncertifiedBody(long height) {
        return ledger().chain().uncertifiedBody(height);
    }

    /** Applies the next block, whose certificate the caller has checked. One that is applied but not yet certified is only compared. */
    public void replay(Block block) {
        BlockMaker chain = block.header().height() > applied().height() ? rules() : ledger().chain();
        chain.replay(Recode.frozenBlock(block::encode));
    }

    /** Applies a restart that leads to version 2, with the same seats. Its body is that of any restart of version 1. */
    public BlockHeader restart(Hash eventsHash) {
        return headerOf(rules().restart(eventsHash, Version.SECOND));
    }

    /** Takes the checked certificate of the oldest uncertified block. */
    public void certify(CertifiedHeader block) {
        ledger().certify(Recode.frozenHeader(block::encode));
    }

    /** Runs the next block for an audit, and goes on from it if it comes out as certified. */
    Audit.Rerun rerun(Block block) {
        var frozen = Recode.frozenBlock(block::encode);
        BlockMaker.Link own = rules().rerun(frozen);
        if (own.applied().header().equals(frozen.header())) {
            ledger().certifyWithoutHistory(frozen.certified());
        }
        return new Audit.Rerun(headerOf(own.applied()), own.outcomes()::leaf);
    }

    private Ledger ledger() {
        return loaded.orElseThrow(() -> new IllegalStateException("the ledger has no whole state"));
    }

    private BlockMaker rules() {
        BlockMaker chain = ledger().chain();
        if (chain.newest().nextRoster().version() != Version.FIRST) {
            throw new IllegalStateException(
                    "version 1 has ended with block " + applied().height());
        }
        return chain;
    }

    private static BlockHeader headerOf(Applied block) {
        return Recode.as(block.header()::encode, BlockHeader::decode);
    }

    /** Blocks that are not certified are forgotten. */
    @Override
    public void close() {
        try (store) {
            loaded.ifPresent(Ledger::checkpoint);
            store.handOver();
        }
    }
}
