package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.SealedHistory;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.Lifecycle;
import coop.tidewater.node.Platform;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.FolderStore;
import coop.tidewater.node.archive.ListedArchives;
import coop.tidewater.node.cleanup.DiskPruning;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.history.HistoryEffects;
import coop.tidewater.replica.history.HistoryHealth;
import coop.tidewater.replica.history.PostedSeats;
import coop.tidewater.replica.history.Reconciler;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Gives the {@link Reconciler} its threads and its folder. They all yield to the rest of the node, and none of their failures halts it. */
public final class HistoryKeeper implements HistoryEffects {
    /** Its tasks wait for peers and archives. */
    public static final String IMPORT_THREAD = "history-import";

    private static final System.Logger LOG = System.getLogger(HistoryKeeper.class.getName());
    private static final int DECODING_THREADS = 2;
    private static final Duration SEATS_PATIENCE = Duration.ofSeconds(20);

    private final Threads threads;
    private final ArchivePasses passes;
    private final ReplicaLoop loop;
    private final SealingView state;
    private final Executor own;
    private final Executor coder;
    private final Executor importer;
    private final Executor server;
    private final Stripes forReaders;
    private final ArchiveSource archives;
    private final Reconciler reconciler;
    private final Clock clock;
    private final CodingPace pace;
    private long tickBeganMillis;
    private volatile long tickMillis;
    private volatile HistoryHealth health = HistoryHealth.UNKNOWN;

    public HistoryKeeper(
            int self,
            Ledger ledger,
            ArchivePasses passes,
            Path folder,
            SignatureChecks signatures,
            ReplicaLoop loop,
            Platform platform,
            Threads threads) {
        this.threads = threads;
        this.passes = passes;
        this.loop = loop;
        this.state = new LedgerView(ledger);
        this.clock = platform.clock();
        this.pace = new CodingPace(platform);
        this.own = guarded(threads.pool("history", 1));
        this.coder = guarded(threads.humblePool("history-coder", 1));
        this.importer = guarded(threads.humblePool(IMPORT_THREAD, 1));
        this.server = guarded(threads.pool("history-server", 1));
        var shelf = new ShardShelf(new FolderStore(folder));
        this.forReaders = new Stripes(
                self,
                shelf,
                seatsFor(threads.pool("history-reads", DECODING_THREADS)),
                Seats.Urgency.READ,
                state,
                Reconciler.certifying(signatures, state));
        this.archives = before(new ListedArchives(ledger, passes), _ -> {});
        this.reconciler = new Reconciler(
                self, state, shelf, signatures, this, clock, platform.random().nextLong());
    }

    ArchivePasses passes() {
        return passes;
    }

    /** Before the replica's loop begins. */
    public void start(Replica replica) {
        replica.awaitsShards(health.awaited());
        loop.visitOften(this::tickIfDue);
    }

    private void tickIfDue(Replica replica) {
        pace.yields(replica.isShortOfTime());
        if (clock.nowMillis() < tickMillis) {
            if (tickMillis == Long.MAX_VALUE
                    && clock.nowMillis() - tickBeganMillis > Lifecycle.STALLED_AFTER.toMillis()) {
                replica.awaitsShards(Optional.of("its folder of shards to answer"));
            }
            return;
        }
        tickBeganMillis = clock.nowMillis();
        tickMillis = Long.MAX_VALUE;
        boolean isCurrent = replica.mayKeepHistory();
        boolean isFillingIn = replica.isFillingIn();
        own.execute(() -> {
            HistoryHealth now = HistoryHealth.UNKNOWN;
            try {
                reconciler.putOffCoding(isCurrent && mayCodingWait());
                now = reconciler.tick(isCurrent, isFillingIn);
                if (!health.failingSeats().containsAll(now.failingSeats())) {
                    LOG.log(INFO, "the seats " + now.failingSeats() + " do not give their shards of history just now");
                }
            } finally {
                health = now;
                loop.post(core -> core.awaitsShards(health.awaited()));
                tickMillis = clock.nowMillis() + Reconciler.TICK_MILLIS;
            }
        });
    }

    private boolean mayCodingWait() {
        try {
            return pace.mayWait(
                    state.certified().position(),
                    state.periods().sealing().open().size());
        } catch (NotHeldException beingRestored) {
            return false;
        }
    }

    public HistoryHealth health() {
        return health;
    }

    /** What readers of old history ask: the seats, and then those archives. */
    ArchiveSource before(ArchiveSource listed, LongConsumer onRead) {
        return new SealedHistory(
                        forReaders, onRead, Thread::startVirtualThread, answer -> threads.await(answer, SEATS_PATIENCE))
                .before(listed);
    }

    void answer(ShardQuestion question, Consumer<byte[]> send) {
        if (question instanceof ShardQuestion.Rebuilt wanted) {
            own.execute(() -> reconciler.rebuild(wanted).thenAccept(send));
        } else {
            server.execute(() -> answerAlways(() -> reconciler.answerFromShelf(question), send));
        }
    }

    /** A question takes up a turn of its lane until it is answered, so one that fails is answered with no bytes. */
    public static void answerAlways(Supplier<byte[]> answer, Consumer<byte[]> send) {
        byte[] bytes = new byte[0];
        try {
            bytes = answer.get();
        } finally {
            send.accept(bytes);
        }
    }

    @Override
    public Seats seats() {
        return seatsFor(own);
    }

    private Seats seatsFor(Executor thread) {
        return new PostedSeats(call -> loop.post(replica -> call.accept(replica.seats())), thread::execute);
    }

    @Override
    public void say(Hold hold) {
        loop.post(replica -> replica.say(hold));
    }

    @Override
    public <T> CompletableFuture<T> work(boolean readsArchives, Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, readsArchives ? importer : coder)
                .whenCompleteAsync((_, _) -> {}, own);
    }

    @Override
    public void rest() {
        pace.rest(threads::isStopped);
        if (threads.isStopped()) {
            throw new NotHeldException("its state");
        }
    }

    @Override
    public ArchiveSource archives() {
        return archives;
    }

    @Override
    public void note(Happening what, long period, String detail) {
        String name = "period " + period + " of history";
        switch (what) {
            case DAMAGE_FOUND ->
                LOG.log(
                        WARNING,
                        detail + " of " + name + " are damaged or gone, and are fetched again. Check the disk");
            case TEXTS_LOST ->
                LOG.log(
                        WARNING,
                        "no peer gives some posts' texts in " + name
                                + ". If no seat has them, they will count as erased");
            case PRUNING_HELD_BACK -> LOG.log(WARNING, DiskPruning.ADVICE);
            case FAILING -> LOG.log(INFO, "it cannot get its shards of " + name + " yet, and keeps trying: " + detail);
            case CODED, IMPORTED, RECODED, SHARD_REBUILT, SHARD_REBUILT_BY_A_PEER, FORGOTTEN_EDITION -> {}
        }
    }

    private Executor guarded(Executor pool) {
        Executor gated = threads.ledgerGate().before(pool);
        return task -> gated.execute(() -> {
            try {
                if (!threads.isStopped()) {
                    task.run();
                }
            } catch (RuntimeException e) {
                LOG.log(ERROR, "the care of history failed, and goes on", e);
            }
        });
    }
}
