package coop.tidewater.node.runtime;

import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;

import coop.tidewater.node.Lifecycle;
import coop.tidewater.node.Node;
import coop.tidewater.node.Tap;
import coop.tidewater.node.metrics.EpochChangeTimer;
import coop.tidewater.node.metrics.ReturnLog;
import coop.tidewater.node.metrics.SeatWatch;
import coop.tidewater.node.metrics.StageMetrics;
import coop.tidewater.node.metrics.StageTimer;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.Spans.Span;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The one thread that touches the {@link Replica}. Each source of inputs bounds how many of its own are waiting. */
public final class ReplicaLoop implements Mesh.Listener {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    /** After this many inputs, timers get their turn and messages go out. */
    private static final int MAX_INPUTS_PER_TICK = 64;

    /** Unless inputs have not yet had this many times as long as the last tick. Or slow timers would keep out the very inputs that end their work. */
    private static final int INPUT_TIMES_TICK = 3;

    /** Fewer are soon dealt with, however long they have waited. To drop the few that a pause caught here would leave holes under all the rest. */
    private static final int SHED_FROM_INPUTS = 5_000;

    /** The process may have been paused in that tick. */
    private static final int MAX_INPUT_MILLIS = 1_000;

    private static final int PROGRESS_MILLIS = 20;
    /** While inputs keep coming they are gathered for this long, since waking for each costs as much as handling it. */
    private static final long GATHER_NANOS = 1_000_000;

    /** So many in one turn have been gathered already, by the links. */
    private static final int GATHERED_INPUTS = 8;

    private final ReplicaInputs<Consumer<Replica>> inputs = new ReplicaInputs<>();
    private final Threads threads;
    private final Clock clock;
    private final SteppedClock replicaClock;
    private final Tap tap;
    private final Runnable posted;
    private final StageTimer stages;
    private final EpochChangeTimer epochChanges;
    private final SeatWatch seats;
    private final Lifecycle lifecycle;
    private final StageMetrics stageMetrics = new StageMetrics();
    private final ReturnLog returns = new ReturnLog(line -> LOG.log(INFO, line));
    private final Strain strain = new Strain();
    private volatile @Nullable Progress progress;
    private volatile AdmissionPolicy admission = AdmissionPolicy.OPEN;
    private long progressDueMillis;
    private Consumer<Replica> visitor = _ -> {};
    private long gatherUntilNanos = System.nanoTime();

    public ReplicaLoop(int self, Threads threads, Clock clock, Tap tap, Runnable posted) {
        this.posted = posted;
        this.tap = tap;
        this.threads = threads;
        this.clock = clock;
        this.lifecycle = new Lifecycle(self, threads, clock);
        this.replicaClock = new SteppedClock(clock);
        this.stages = new StageTimer(replicaClock);
        this.epochChanges = new EpochChangeTimer(replicaClock);
        this.seats = new SeatWatch(self, replicaClock::nowMillis);
    }

    /** Before the loop begins. It is then called on the loop's thread, many times a second. */
    public void visitOften(Consumer<Replica> often) {
        visitor = visitor.andThen(often);
    }

    public SeatWatch seats() {
        return seats;
    }

    /** The clock to make the replica with, just before the loop is started. */
    public Clock replicaClock() {
        replicaClock.step();
        return replicaClock;
    }

    public void post(Consumer<Replica> input) {
        post(ReplicaInputs.OWN, input);
    }

    /** For news that matters only to a later tick, and is not worth a waking. */
    void postQuietly(Consumer<Replica> input) {
        if (!threads.isStopped()) {
            inputs.addQuietly(input);
            posted.run();
        }
    }

    private void post(int source, Consumer<Replica> input) {
        post(source, null, input);
    }

    private void post(int source, @Nullable Message message, Consumer<Replica> input) {
        if (!threads.isStopped()) {
            inputs.add(source, input, message);
            posted.run();
        }
    }

    /** As of a moment ago, or empty until the loop has begun. */
    public Optional<Progress> progress() {
        return Optional.ofNullable(progress);
    }

    public Lifecycle lifecycle() {
        return lifecycle;
    }

    /** As of a moment ago. */
    AdmissionPolicy admission() {
        return admission;
    }

    /** For the loop's own thread only. */
    StageTimer stages() {
        return stages;
    }

    EpochChangeTimer epochChanges() {
        return epochChanges;
    }

    public StageMetrics stageMetrics() {
        return stageMetrics;
    }

    public int backlog() {
        return inputs.size();
    }

    public void start(Replica replica, LongSupplier readableHeight, Runnable afterTick) {
        threads.loop("replica", Priority.GRAPH, isAlive -> {
            while (!threads.isStopped()) {
                isAlive.run();
                replicaClock.step();
                long tickMillis = clock.nowMillis();
                long dueMillis = replica.tick();
                afterTick.run();
                publishProgress(replica, readableHeight);
                strain.reportIfDue(replica);
                takeInputs(replica, dueMillis, clock.nowMillis() - tickMillis);
            }
        });
    }

    private void takeInputs(Replica replica, long dueMillis, long tickTookMillis) {
        if (inputs.isEmpty()) {
            awaitInput(dueMillis);
        }
        long nowNanos = System.nanoTime();
        // A tick that merely crossed into the next millisecond was short.
        int taken = accept(replica, Math.clamp(INPUT_TIMES_TICK * (tickTookMillis - 1), 0, MAX_INPUT_MILLIS));
        gatherUntilNanos = nowNanos + (taken < GATHERED_INPUTS ? GATHER_NANOS : 0);
    }

    private void awaitInput(long dueMillis) {
        long idleSinceNanos = System.nanoTime();
        LockSupport.parkNanos(gatherUntilNanos - idleSinceNanos);
        try {
            inputs.await(Math.max(1, dueMillis - clock.nowMillis()));
        } catch (InterruptedException e) {
            throw new IllegalStateException("the replica was interrupted", e);
        }
        strain.idled(System.nanoTime() - idleSinceNanos);
    }

    /** One pass of the loop, which waits for nothing. Gives the time of the next. */
    public long turn(Replica replica, LongSupplier readableHeight) {
        accept(replica, 0);
        replicaClock.step();
        long dueMillis = threads.isStopped() ? 0 : replica.tick();
        publishProgress(replica, readableHeight);
        return inputs.isEmpty() ? dueMillis : 0;
    }

    /** Returns how many. */
    private int accept(Replica replica, long owedMillis) {
        long untilMillis = clock.nowMillis() + owedMillis;
        Consumer<Replica> input = inputs.poll();
        int taken = 0;
        while (input != null && !threads.isStopped()) {
            taken++;
            replicaClock.step();
            input.accept(replica);
            input = taken < MAX_INPUTS_PER_TICK || clock.nowMillis() < untilMillis ? inputs.poll() : null;
        }
        return taken;
    }

    private void publishProgress(Replica replica, LongSupplier readableHeight) {
        if (clock.nowMillis() >= progressDueMillis) {
            progressDueMillis = clock.nowMillis() + PROGRESS_MILLIS;
            Progress now = replica.progress();
            progress = now;
            admission = replica.admission();
            visitor.accept(replica);
            returns.observe(clock.nowMillis(), now, replica.heldBlocks(), replica.counters());
            lifecycle.observe(now, admission.node(), readableHeight.getAsLong());
        }
    }

    @Override
    public void connected(int peer, PublicKey key) {
        post(peer, replica -> replica.connected(peer, key));
    }

    @Override
    public void disconnected(int peer) {
        post(peer, replica -> {
            lifecycle.heard(peer, 0);
            replica.disconnected(peer);
        });
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        long postedMillis = clock.nowMillis();
        post(peer, message, replica -> {
            if (message instanceof Message.Share share) {
                seats.signed(peer, share.height());
            }
            long waitedMillis = replicaClock.nowMillis() - postedMillis;
            lifecycle.heard(peer, waitedMillis);
            if (message instanceof CompactEvent) {
                replica.counters().spans().add(Span.INPUT_WAIT, waitedMillis);
            }
            if (isStale(message, replicaClock.nowMillis() - postedMillis)) {
                replica.counters().add(Mark.MESSAGES_SHED);
            } else {
                hear(replica, peer, message);
            }
            handled.run();
        });
    }

    /** The replica may be half changed by now, so the node halts all the same. But its operator must learn whose message it was. */
    private void hear(Replica replica, int peer, Message message) {
        try {
            tap.receive(replica, peer, message);
        } catch (RuntimeException failure) {
            LOG.log(
                    ERROR,
                    "node " + peer + " sent the " + message.getClass().getSimpleName() + " on which this node halts");
            throw failure;
        }
    }

    /** The rounds of such gossip are over, and come more cheaply as blocks. If they are not, it is fetched like what a broken link has lost. */
    public boolean isStale(Message message, long waitedMillis) {
        return isStale(message, waitedMillis, inputs.size());
    }

    public static boolean isStale(Message message, long waitedMillis, int backlog) {
        return waitedMillis > STUCK_MILLIS
                && backlog >= SHED_FROM_INPUTS
                && switch (message) {
                    case CompactEvent _, Vouch _, Message.Inventory _, Message.Pull _, Message.ReferredPull _ -> true;
                    default -> false;
                };
    }
}
