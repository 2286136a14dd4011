package coop.tidewater.ledger;

import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Ordered events in; blocks, receipts and proofs out.
 *
 * <p>One thread writes: it {@linkplain #apply applies} each decided round, or {@linkplain #replay replays} a peer's
 * block, and {@linkplain #certify certifies} each block when its certificate comes. Any thread may call the rest. They
 * see only certified blocks, and only those reach the disk, so nothing that was shown or saved is ever taken back.
 */
public final class Ledger implements AutoCloseable {
    private final Genesis genesis;
    private final Store store;
    private final WriteBehind disk;
    private final State state;
    private final Chain chain;
    private final History history;
    private final ReceiptIndex index;
    private final Archivist archivist;

    private Ledger(Genesis genesis, Store store, Executor diskThread, Cadence cadence) {
        Checkpoint checkpoint = Checkpoint.read(store, genesis);
        this.genesis = genesis;
        this.store = store;
        this.disk = new WriteBehind(store, diskThread);
        this.state = new State(store, disk, checkpoint.anchor(), checkpoint.postCount());
        this.chain = new Chain(genesis, state);
        this.history = new History(genesis, disk);
        this.index = new ReceiptIndex(
                disk, checkpoint.ordinal(), checkpoint.anchor().header().height());
        this.archivist = new Archivist(checkpoint, state, disk, index, cadence);
    }

    /** Opens the ledger in {@code folder} at its newest certified block. The founding state is read only the first time. */
    public static Ledger open(Genesis genesis, Path foundingFolder, Path folder) {
        RocksStore store = RocksStore.open(folder);
        try {
            store.foundFrom(new FoundingFiles(foundingFolder));
            return open(genesis, store, newDiskThread(), Cadence.STANDARD);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Opens a ledger that starts no thread, and writes to the store as it goes. */
    public static Ledger open(Genesis genesis, Store store) {
        return open(genesis, store, Runnable::run, Cadence.STANDARD);
    }

    public static Ledger open(Genesis genesis, Store store, Executor diskThread, Cadence cadence) {
        try {
            var ledger = new Ledger(genesis, store, diskThread, cadence);
            ledger.replayOwnBlocks();
            return ledger;
        } catch (MalformedException | DivergenceException e) {
            throw new StoreException("the ledger's store is damaged", e);
        }
    }

    /** The thread ends by itself when idle, so there is nothing to shut down. */
    private static Executor newDiskThread() {
        var threads = Thread.ofPlatform().name("ledger-disk").daemon().factory();
        return new ThreadPoolExecutor(0, 1, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads);
    }

    private void replayOwnBlocks() {
        Optional<Block> next;
        while ((next = history.block(applied().height() + 1)).isPresent()) {
            Chain.Link link = chain.takeCertified(chain.replay(next.get()).header());
            archivist.republish(new Receipts(next.get().certified(), link.outcomes()), link);
        }
        archivist.sync();
    }

    // The writer

    /**
     * Applies the next round. Empty if it is already applied, or if its epoch has ended: then its events are void, and
     * their creators submit the actions again.
     */
    public Optional<Applied> apply(long epoch, long round, long timeMillis, List<CheckedEvent> events) {
        return chain.apply(epoch, round, timeMillis, events);
    }

    /**
     * Applies the next block, whose certificate the caller has checked, without checking its actions' signatures; it
     * is then to be certified like any other. A block that is applied but not yet certified is only compared.
     *
     * @throws DivergenceException if this node computes another block
     */
    public Applied replay(Block block) {
        return chain.replay(block);
    }

    /**
     * Takes the checked certificate of the oldest uncertified block.
     *
     * @throws DivergenceException if this node computed another block
     */
    public Receipts certify(CertifiedHeader block) {
        disk.awaitRoom();
        Chain.Link link = chain.takeCertified(block.header());
        var receipts = new Receipts(block, link.outcomes());
        history.cache(receipts);
        archivist.publish(receipts, link);
        return receipts;
    }

    /** Waits until every certified block would survive power loss. A block that ends an epoch does this by itself. */
    public void sync() {
        archivist.sync();
    }

    @Override
    public void close() {
        try (store) {
            if (!durable().equals(certified())) {
                archivist.startSync();
            }
            disk.drain();
        }
    }

    // Any thread

    public Genesis genesis() {
        return genesis;
    }

    /** The newest block that this node has computed. */
    public BlockHeader applied() {
        return chain.newest().header();
    }

    /** The roster that orders the block after {@link #applied()}. */
    public Roster roster() {
        return chain.newest().nextRoster();
    }

    /** The block that readers see. */
    public Anchor certified() {
        return state.anchor();
    }

    /** The newest certified block that would survive power loss. */
    public Anchor durable() {
        return archivist.durable();
    }

    public Governance governance() {
        return state.certifiedGovernance();
    }

    /** Reads of posts may wait for the disk; the others never do. */
    public Answer read(Query<?> query) {
        return state.read(query);
    }

    /** Whether an action could still take a position, as far as the certified state shows. It checks no signature. */
    public Standing standing(Action action) {
        return state.standing(action);
    }

    /** The receipt of one of the last 33 million actions or so. It may wait for the disk, and read a whole block. */
    public Optional<Receipt> receipt(Hash actionId) {
        return index.search(actionId, height -> history.receipts(height).flatMap(block -> block.find(actionId)));
    }

    /** Consecutive certified blocks whose encodings fit in {@code maxBytes}; but at least one, if there is one. */
    public List<Block> blocks(long fromHeight, long maxBytes) {
        return history.blocks(fromHeight, certified().header().height(), maxBytes);
    }

    /** Empty if that position is not yet certified here. */
    public Optional<Hash> stateHashAt(long position) {
        BlockHeader newest = certified().header();
        return position < 0 || position > newest.position()
                ? Optional.empty()
                : Optional.of(history.stateHashAt(position, newest.height()));
    }

    /** The blocks that ended {@code fromEpoch} and the epochs after it, each with the roster that it named. */
    public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
        return history.epochChanges(fromEpoch, maxCount);
    }
}
