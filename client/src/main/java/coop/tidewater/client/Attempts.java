package coop.tidewater.client;

import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.roster.Roster;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node after another until one proves an answer. Earlier attempts stay open, so a slow node can still win.
 *
 * <p>One node's "no" is never believed, since it may lie or lag. A lasting "no" ends the attempts only once more than two
 * thirds of the nodes have given it.
 */
final class Attempts<T> {
    record Success<T>(T value, int node) {}

    private final List<NodeClient> nodes;
    private final Function<NodeClient, CompletableFuture<T>> ask;
    private final boolean changesState;
    private final Patience patience;
    private final ScheduledExecutorService timer;
    private final CompletableFuture<Success<T>> result = new CompletableFuture<>();
    private final BitSet waitingFor = new BitSet();
    private final Map<Code, BitSet> naysayers = new EnumMap<>(Code.class);

    private int nextNode;
    private int failures;
    private boolean mayHaveBeenTaken;
    private boolean reachedAnyNode;
    private LedgerException telling = new LedgerException(Code.UNREACHABLE, "no node answered in time");
    private @Nullable Future<?> nextAttempt;

    /** @param changesState whether the request can take effect even though no answer comes back */
    Attempts(
            List<NodeClient> nodes,
            Function<NodeClient, CompletableFuture<T>> ask,
            boolean changesState,
            Patience patience,
            ScheduledExecutorService timer) {
        this.nodes = nodes;
        this.ask = ask;
        this.changesState = changesState;
        this.patience = patience;
        this.timer = timer;
    }

    synchronized CompletableFuture<Success<T>> startAt(int node) {
        nextNode = node;
        Future<?> deadline = timer.schedule(this::giveUp, patience.giveUpAfter().toNanos(), TimeUnit.NANOSECONDS);
        attempt();
        return result.whenComplete((_, _) -> stop(deadline));
    }

    private synchronized void attempt() {
        if (result.isDone()) {
            return;
        }
        attemptAgainAfter(patience.askAnotherAfter());
        int ahead = waitingFor.nextClearBit(nextNode);
        int node = ahead < nodes.size() ? ahead : waitingFor.nextClearBit(0);
        if (node < nodes.size()) {
            nextNode = node + 1;
            waitingFor.set(node);
            ask.apply(nodes.get(node)).whenComplete((value, failure) -> {
                if (failure == null) {
                    result.complete(new Success<>(value, node));
                } else {
                    failed(node, (LedgerException) failure);
                }
            });
        }
    }

    private synchronized void failed(int node, LedgerException failure) {
        waitingFor.clear(node);
        reachedAnyNode |= failure.code() != Code.UNREACHABLE;
        mayHaveBeenTaken |= changesState && !failure.code().isRefusal();
        if (weight(failure) >= weight(telling)) {
            telling = failure;
        }
        if (isFinal(node, failure)) {
            result.completeExceptionally(telling instanceof ActionClosedException ? telling : failure);
        } else if (!result.isDone()) {
            boolean triedAll = ++failures % nodes.size() == 0;
            attemptAgainAfter(triedAll ? patience.askAnotherAfter().dividedBy(2) : Duration.ZERO);
        }
    }

    private boolean isFinal(int node, LedgerException failure) {
        if (failure instanceof ActionClosedException closed && closed.standing() == Standing.EXPIRED) {
            return true;
        }
        if (failure.code().isPassing()) {
            return false;
        }
        // Even a proof that the number is used is not the last word: that node may be keeping the receipt back.
        BitSet agreeing = naysayers.computeIfAbsent(failure.code(), _ -> new BitSet());
        agreeing.set(node);
        boolean contradicted = changesState && (mayHaveBeenTaken || !waitingFor.isEmpty());
        return agreeing.cardinality() >= Roster.supermajority(nodes.size())
                && (telling instanceof ActionClosedException || !contradicted);
    }

    /** Which failure says the most, if none is final. */
    private static int weight(LedgerException failure) {
        if (failure instanceof ActionClosedException closed) {
            return closed.standing() == Standing.EXPIRED ? 3 : 2;
        }
        return failure.code() == Code.UNREACHABLE ? 0 : 1;
    }

    /** A node that was reached may have the action whatever it said, so only "unreachable" counts as refused here. */
    private synchronized void giveUp() {
        boolean unknown = changesState && (reachedAnyNode || !waitingFor.isEmpty());
        if (unknown && !(telling instanceof ActionClosedException)) {
            String last = reachedAnyNode ? " (" + telling.getMessage() + ")" : "";
            telling = new LedgerException(Code.OUTCOME_UNKNOWN, "no node gave a receipt in time" + last);
        }
        result.completeExceptionally(telling);
    }

    private void attemptAgainAfter(Duration delay) {
        if (nextAttempt != null) {
            nextAttempt.cancel(false);
        }
        nextAttempt = timer.schedule(this::attempt, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    private synchronized void stop(Future<?> deadline) {
        deadline.cancel(false);
        if (nextAttempt != null) {
            nextAttempt.cancel(false);
        }
    }
}
