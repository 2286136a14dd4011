package coop.tidewater.replica.history;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.protocol.history.Hold;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** All that a {@link Reconciler} asks of the world. No call waits, and every future is completed on the reconciler's thread. */
public interface HistoryEffects {
    Seats seats();

    /** Has it put in this seat's next event. It may get lost. */
    void say(Hold hold);

    /**
     * Runs long work on another thread, in the order given.
     *
     * @param readsArchives such work has a thread of its own, since an archive may take any time
     */
    <T> CompletableFuture<T> work(boolean readsArchives, Supplier<T> work);

    /** Long work calls it now and then. It waits while the processor is needed for receipts. */
    void rest();

    /** Only for work that reads them. */
    ArchiveSource archives();

    /** Tells the operator. */
    void note(Happening what, long period, String detail);

    enum Happening {
        CODED,
        IMPORTED,
        RECODED,
        SHARD_REBUILT,
        SHARD_REBUILT_BY_A_PEER,
        /** What it had stored was damaged or gone. */
        DAMAGE_FOUND,
        TEXTS_LOST,
        /** An edition that a rescue made the state forget is offered again. */
        FORGOTTEN_EDITION,
        /** For an hour now, the ledger has had to keep released history whole. */
        PRUNING_HELD_BACK,
        /** Again and again. */
        FAILING
    }
}
