package coop.tidewater.node;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.node.startup.StrandedException;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.NodeStatus.Phase;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.Submission;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one place that says what state a node is in. The API, {@code /ready}, the metrics and the log go by its {@link #status}, and the
 * {@link Supervisor} by its {@link #state}. The replica's thread tells it what it sees, and any thread may ask.
 */
public final class Lifecycle {
    /** Even an idle network makes a block every few seconds. Clients take an answer of this age for out of date. */
    public static final Duration STALLED_AFTER = Duration.ofSeconds(30);

    enum State {
        STARTING(Phase.STARTING, "its event log"),
        CATCHING_UP(Phase.CATCHING_UP, "its ledger"),
        /** All that it knows of its peers is old, so it cannot tell how far behind it is. */
        SWAMPED(Phase.CATCHING_UP, "its processor to work off the peers' messages"),
        FILLING_IN(Phase.FILLING_IN, "its copy of history"),
        /** It votes, and would serve if its client API were not so slow still. */
        WARMING_UP(Phase.STARTING, "its client API to warm up"),
        SERVING(Phase.SERVING, ""),
        /** It answers reads from its last block, but gets no action ordered. */
        STALLED(Phase.STALLED, "a supermajority to make blocks with it"),
        /** It has stopped with nothing wrong, only to start again. */
        RESTARTING(Phase.STARTING, ""),
        /** It has stopped, and the supervisor has yet to look at why. */
        FAILED(Phase.HALTED, ""),
        AWAITING_DISK(Phase.HALTED, ""),
        /** Until a person has looked. */
        HALTED(Phase.HALTED, "");

        private final Phase phase;

        /** Unless the replica, or a halt, says more. */
        private final String awaited;

        State(Phase phase, String awaited) {
            this.phase = phase;
            this.awaited = awaited;
        }
    }

    /** @param standing {@code CATCHING_UP}, {@code FILLING_IN} or {@code SERVING}, as it last stood among its peers */
    private record Sighting(Progress progress, Submission admission, State standing, long millis, long blockMillis) {}

    private final int id;
    private final Threads threads;
    private final Clock clock;

    private volatile @Nullable Sighting last;
    private volatile boolean areMostPeersUnread;
    private volatile @Nullable State verdict;
    private volatile BooleanSupplier isWarm = () -> true;

    // Both are the replica's thread's.
    private final BitSet unreadPeers = new BitSet();
    private long caughtUpHeight = Long.MAX_VALUE;

    public Lifecycle(int id, Threads threads, Clock clock) {
        this.id = id;
        this.threads = threads;
        this.clock = clock;
    }

    void serveOnlyOnce(BooleanSupplier hasWarmedUp) {
        isWarm = hasWarmedUp;
    }

    /** The replica has come to a message that had waited so long. */
    public void heard(int peer, long waitedMillis) {
        unreadPeers.set(peer, waitedMillis > STALL_MILLIS);
    }

    /** @param readableHeight readers see a block only once the ledger's thread has taken its certificate, well after the replica did */
    public void observe(Progress now, Submission admission, long readableHeight) {
        Sighting before = last;
        State standing = before == null ? State.STARTING : before.standing;
        // A node that has merely lost its peers goes on as it was: each read says what position it reflects.
        // One that has lost its seat too will never get them back.
        if (now.isCurrent() || now.networkHeight() >= 0 || !now.isSeated()) {
            caughtUpHeight = now.isCurrent() ? Math.min(caughtUpHeight, now.certifiedHeight()) : Long.MAX_VALUE;
            State answering = now.isBack() ? State.SERVING : State.FILLING_IN;
            standing = readableHeight >= caughtUpHeight ? answering : State.CATCHING_UP;
        }
        long millis = clock.nowMillis();
        long blockMillis = before != null && before.progress.certifiedHeight() == now.certifiedHeight()
                ? before.blockMillis
                : millis;
        // Liars can lengthen only their own queues.
        areMostPeersUnread = 2 * unreadPeers.cardinality() > now.peersConnected();
        last = new Sighting(now, admission, standing, millis, blockMillis);
    }

    /** What the supervisor has made of a node that has stopped. */
    void settle(State stopped) {
        verdict = stopped;
    }

    State state() {
        return stateOf(last, threads.haltReason().isPresent());
    }

    private State stateOf(@Nullable Sighting seen, boolean hasStopped) {
        if (hasStopped) {
            return Optional.ofNullable(verdict)
                    .orElse(
                            threads.cause().filter(Lifecycle::isHarmless).isPresent()
                                    ? State.RESTARTING
                                    : State.FAILED);
        }
        if (seen == null || seen.standing == State.STARTING) {
            return State.STARTING;
        }
        long millis = clock.nowMillis();
        if (areMostPeersUnread || millis - seen.millis > STALL_MILLIS) {
            return State.SWAMPED;
        }
        // A node whose seat was removed while it was silent is never told so, and seems to itself to be cut off.
        boolean isStalled = seen.admission != Submission.TAKEN || millis - seen.blockMillis > STALLED_AFTER.toMillis();
        if (seen.standing == State.CATCHING_UP) {
            return State.CATCHING_UP;
        }
        return isStalled ? State.STALLED : isWarm.getAsBoolean() ? seen.standing : State.WARMING_UP;
    }

    private static boolean isHarmless(Throwable cause) {
        return cause instanceof StrandedException
                || (cause instanceof DivergenceException divergence && divergence.isByARescue());
    }

    public NodeStatus status() {
        Sighting seen = last;
        Optional<String> halt = threads.haltReason();
        State state = stateOf(seen, halt.isPresent());
        Optional<Progress> progress = Optional.ofNullable(seen).map(Sighting::progress);
        String awaited = progress.filter(_ -> state != State.SWAMPED)
                .flatMap(Progress::waitingFor)
                .orElse(state.awaited);
        // A node that halts closes its links, and its progress is the last from before.
        Optional<Progress> linked = progress.filter(_ -> halt.isEmpty());
        return new NodeStatus(
                id,
                state.phase,
                halt.orElse(awaited.isEmpty() ? "" : "waiting for " + awaited),
                linked.map(Progress::peersConnected).orElse(0),
                linked.map(Progress::signers).orElse(0),
                progress.map(Progress::round).orElse(0L),
                progress.map(Progress::eventsHeld).orElse(0));
    }
}
