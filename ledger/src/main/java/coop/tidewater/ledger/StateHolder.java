package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.SkippedBlocks;
import coop.tidewater.ledger.blocks.SkippedLines;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.Manifest;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Restoration;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.snapshot.Staging;
import coop.tidewater.ledger.state.KeptCells;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.state.Salt;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds a ledger's state, if it has one. It loads it at a start, and replaces it by a snapshot. */
final class StateHolder {
    private record Target(Anchor block, List<EpochChange> changes, Restoration restoration) {}

    final SkippedBlocks skipped;
    final SkippedLines skippedLines;

    private final Genesis genesis;
    private final Storage vault;
    private final Cadence cadence;
    private volatile @Nullable LoadedState books;
    private volatile Anchor lastSeen;
    private @Nullable Target target;
    private Optional<KeptCells> kept = Optional.empty();

    /** Readers cannot stop the node, so they leave what they find for the writer. */
    private volatile @Nullable StoreException damage;

    StateHolder(Genesis genesis, Storage vault, Cadence cadence) {
        Checkpoint checkpoint = Checkpoint.read(vault.store(), genesis);
        this.genesis = genesis;
        this.vault = vault;
        this.cadence = cadence;
        this.lastSeen = checkpoint.anchor();
        this.skipped = new SkippedBlocks(vault, checkpoint.anchor().header().height());
        this.skippedLines = new SkippedLines(vault);
    }

    /** Where {@link #load} will end, by the headers alone. Empty if the disk is in the middle of a snapshot, or of rules that are not run here. */
    Optional<Head> foresee() {
        History history = vault.history();
        if (vault.staging().isOverwriting()
                || vault.staging().committed().isPresent()
                || history.lineageAfter(lastSeen.header()).newest().roster().version() < Version.oldest()) {
            return Optional.empty();
        }
        long accounts = vault.store().endOf(Table.ACCOUNTS);
        if (accounts == 0) {
            return Optional.empty();
        }
        lastSeen = history.lastInARowAfter(lastSeen);
        // A replica takes the block that it starts from for durable, and a kill may have come before its sync.
        vault.disk().sync(() -> {});
        vault.disk().drain();
        return Optional.of(new Head(lastSeen, history.lineageAfter(lastSeen.header()), OptionalLong.of(accounts)));
    }

    /** Cells that are in memory already, and should be the checkpoint's. */
    void keepForLoading(KeptCells cells) {
        kept = Optional.of(cells);
    }

    /** The caller must close them. */
    Optional<KeptCells> takeKept() {
        Optional<KeptCells> cells = kept;
        kept = Optional.empty();
        return cells;
    }

    void loadCheckpoint() {
        books = atCheckpoint().orElse(null);
    }

    private Optional<LoadedState> atCheckpoint() {
        Checkpoint checkpoint = Checkpoint.read(vault.store(), genesis);
        Lineage lineage = vault.history().lineageAfter(checkpoint.anchor().header());
        Optional<LoadedState> loaded =
                vault.staging().isOverwriting() ? Optional.empty() : stateAt(checkpoint, lineage, takeKept());
        if (loaded.isEmpty()) {
            lastSeen = checkpoint.anchor();
        }
        return loaded;
    }

    /** From those cells if they are its, and otherwise from the disk. */
    private Optional<LoadedState> stateAt(Checkpoint checkpoint, Lineage lineage, Optional<KeptCells> cells) {
        return cells.flatMap(held -> LoadedState.around(held, genesis, vault, checkpoint, cadence, lineage))
                .or(() -> LoadedState.open(genesis, vault, checkpoint, cadence, lineage));
    }

    /** Readers see no state until it has reached the newest block. */
    void load() {
        Optional<Staging.Whole> staged = vault.staging().committed();
        LoadedState loaded = atCheckpoint().orElse(null);
        try {
            if (loaded != null && staged.isEmpty()) {
                vault.pruner().opened(loaded.state(), () -> loaded.replayOwnBlocks(vault.history()));
            }
        } catch (RuntimeException e) {
            // A start that fails may be tried again at once, and two states may not fit in memory.
            Objects.requireNonNull(loaded).state().close();
            throw e;
        }
        books = loaded;
        try {
            staged.ifPresent(snapshot -> install(snapshot, Optional.empty()));
        } catch (RuntimeException e) {
            dropState();
            throw e;
        }
    }

    private void dropState() {
        LoadedState old = books;
        books = null;
        if (old != null) {
            old.state().close();
        }
    }

    @Nullable
    LoadedState loaded() {
        return books;
    }

    private boolean hasState() {
        return books != null;
    }

    LoadedState books() {
        LoadedState held = books;
        if (held == null) {
            throw new NotHeldException("its state");
        }
        return held;
    }

    Anchor certified() {
        LoadedState held = books;
        return held == null ? lastSeen : held.state().anchor();
    }

    /** Where the ledger stands while it has no state. */
    Anchor lastSeen() {
        return lastSeen;
    }

    void restore(Anchor snapshot, List<EpochChange> changes) {
        vault.history()
                .requireAllOf(
                        vault.history().lineageAfter(snapshot.header(), changes),
                        certified().header());
        if (hasState()) {
            vault.lines().closeVolume();
            books().archivist().sync();
        }
        Optional<State> inMemory = toOverwrite();
        if (inMemory.isPresent()) {
            books().chain()
                    .undoUncertified(
                            vault.history().lineageAfter(certified().header()).newest());
        }
        // Nobody has checked the certificate that came with a block which this ledger had already.
        Anchor own = certified();
        Anchor block = snapshot.header().equals(own.header()) ? own : snapshot;
        Restoration.Place place = hasState() ? Restoration.Place.STAGING : Restoration.Place.TABLES;
        var restoration = new Restoration(vault.staging(), place, onDisk(), block.header());
        inMemory.ifPresent(restoration::compareWith);
        target = new Target(block, changes, restoration);
    }

    /** The state whose cells a snapshot can be written into. Version 1's has tables that its conversion empties. */
    private Optional<State> toOverwrite() {
        return Optional.ofNullable(books)
                .map(LoadedState::state)
                .filter(state -> !state.certifiedAccount(0).orElseThrow().salt().equals(Salt.NONE));
    }

    private Optional<Restoration.GoodState> onDisk() {
        return Optional.ofNullable(books)
                .map(held -> new Restoration.GoodState(
                        held.archivist().checkpoint().anchor().header().height(),
                        held.archivist().manifest()));
    }

    boolean isRestoring() {
        return target != null;
    }

    Delivery take(PieceId id, byte[] bytes) {
        Target goal = target;
        Delivery delivery;
        try {
            if (goal == null) {
                return hasState() ? books().backfill().take(id, bytes) : Delivery.SURPLUS;
            }
            delivery = goal.restoration.take(id, bytes);
        } catch (MalformedException notAPiece) {
            return Delivery.FORGED;
        }
        goal.restoration.result().ifPresent(whole -> {
            if (hasState()) {
                var staged = new Staging.Whole(goal.block, goal.changes, whole.bytes());
                vault.staging().commit(staged);
                install(staged, Optional.of(goal.restoration));
            } else {
                arriveAt(goal, whole.summary(), Optional.empty());
            }
        });
        return delivery;
    }

    /** The only moment at which a good state is given up. It needs no peer, and can be done again after a crash. */
    private void install(Staging.Whole staged, Optional<Restoration> stagedBy) {
        BlockHeader header = staged.block().header();
        var inPlace = new Restoration(vault.staging(), Restoration.Place.TABLES, onDisk(), header);
        Optional<State> old = stagedBy.flatMap(_ -> toOverwrite());
        lastSeen = certified();
        if (old.isPresent()) {
            books = null;
        }
        dropState();
        Optional<KeptCells> cells = old.map(State::leaveCells);
        stagedBy.ifPresent(
                earlier -> inPlace.takeOver(earlier, records -> cells.ifPresent(held -> held.overwrite(records))));
        try {
            inPlace.take(PieceId.manifestOf(header), staged.manifest());
            Manifest whole =
                    inPlace.result().orElseThrow(() -> StoreException.damaged("a staged snapshot is not whole"));
            arriveAt(new Target(staged.block(), staged.changes(), inPlace), whole.summary(), cells);
        } catch (RuntimeException e) {
            cells.ifPresent(KeptCells::close);
            throw e;
        }
    }

    /**
     * It checks the state against the certified root once more, and syncs it. Overwritten cells can miss that, if a record has changed
     * since the checkpoint and then back again. The state is then loaded from the disk.
     */
    private void arriveAt(Target goal, StateSummary summary, Optional<KeptCells> cells) {
        Checkpoint last = Checkpoint.read(vault.store(), genesis);
        Checkpoint checkpoint = last.restoredTo(goal.block, summary);
        vault.disk().drain();
        Lineage lineage = vault.history().lineageAfter(goal.block.header(), goal.changes);
        LoadedState loaded = stateAt(checkpoint, lineage, cells)
                .orElseThrow(() -> StoreException.damaged("a snapshot was not read back as it was written"));
        var batch = new Batch();
        History.save(goal.block, goal.changes, batch);
        // The ledger's own blocks since its last checkpoint are in no index that was saved.
        skipped.note(last.anchor().header().height() + 1, goal.block.header().height(), batch);
        LongPredicate mayHaveChanged = account -> cells.isEmpty() || cells.get().hasOverwritten(account);
        skippedLines.note(last.anchor().header(), checkpoint.ordinal(), loaded.state(), mayHaveChanged, batch);
        batch.add(checkpoint.toRun());
        vault.staging().clearWith(batch);
        loaded.replayOwnBlocks(vault.history());
        books = loaded;
        target = null;
    }

    Shortfall takeShortfall() {
        if (target != null) {
            return target.restoration.takeShortfall();
        }
        return hasState() ? books().backfill().takeShortfall() : new Shortfall(false, List.of(), List.of(), 0);
    }

    void requireUndamaged() {
        StoreException found = damage;
        if (found != null) {
            throw found;
        }
    }

    <T> T reading(Supplier<T> read) {
        LoadedState begunIn = books;
        try {
            return read.get();
        } catch (StoreException e) {
            if (e.isDamage()) {
                if (!Objects.equals(books, begunIn)) {
                    // A snapshot has changed the disk under it.
                    throw new NotHeldException("its state");
                }
                damage = e;
            }
            throw e;
        }
    }
}
