package coop.tidewater.node.api.submit;

import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.protocol.action.Action;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Runs connections' turns together, and checks their signatures in one batch: alone, each would cost five times as much. A turn waits
 * only while requests come densely, so nothing waits on a quiet node.
 */
public final class PooledSignatures implements Executor {
    /** The longest that turns gather in a small network. */
    static final long GATHERING_NANOS = 5_000_000;

    /** 15 ms among 300 nodes, where an action then waits six times as long for an event. */
    static final long GATHERING_NANOS_PER_SEAT = 50_000;

    /** Requests that come further apart do not gather: one by one they take a fortieth of a core. Among 300 nodes most have so few. */
    static final long SPARSE_NANOS = 2_000_000;

    /** That is judged over several batches, since each is counted only when the next begins. */
    private static final double KEPT_SHARE = 7 / 8.0;

    /** @param nanos the turn's share of the time that its batch took */
    record Verdicts(boolean[] isGood, long nanos) {}

    private record Turn(List<Action> actions, CompletableFuture<Verdicts> verdicts) {}

    private final IoThread loop;
    private final Executor threads;
    private final ActionVerifier verifier;
    private final IntSupplier seats;

    private final List<Runnable> gathered = new ArrayList<>();
    private long begunNanos;
    private long gatheringNanos;
    private double recentNanos;
    private double recentRequests;

    private final List<Turn> waiting = new ArrayList<>();
    private int waitingActions;

    private final AtomicInteger requestsSinceBegun = new AtomicInteger();
    private volatile long cleanNanosEach;

    /** @param loop keeps the time. It must take tasks from every thread that gives this one turns */
    public PooledSignatures(IoThread loop, Executor threads, ActionVerifier verifier, IntSupplier seats) {
        this.seats = seats;
        this.loop = loop;
        this.threads = threads;
        this.verifier = verifier;
        this.begunNanos = loop.clock().nowNanos();
    }

    @Override
    public void execute(Runnable turn) {
        if (verifier.goodBatchSize() == 1) {
            threads.execute(() -> run(List.of(turn)));
            return;
        }
        gather(turn);
    }

    private synchronized void gather(Runnable turn) {
        gathered.add(turn);
        if (gathered.size() == 1) {
            loop.postAfter(
                    Math.max(0, begunNanos + gatheringNanos - loop.clock().nowNanos()), this::begin);
        }
    }

    private void begin() {
        List<Runnable> turns = takeGathered();
        threads.execute(() -> run(turns));
    }

    private synchronized List<Runnable> takeGathered() {
        long nowNanos = loop.clock().nowNanos();
        // As long as a good batch has lately taken to come, so that a busy node's slots are not left idle.
        int requests = Math.max(1, requestsSinceBegun.getAndSet(0));
        double nanosEach = (double) (nowNanos - begunNanos) / requests;
        recentNanos = KEPT_SHARE * recentNanos + (nowNanos - begunNanos);
        recentRequests = KEPT_SHARE * recentRequests + requests;
        long longestNanos = Math.max(GATHERING_NANOS, GATHERING_NANOS_PER_SEAT * seats.getAsInt());
        gatheringNanos = recentNanos >= recentRequests * SPARSE_NANOS
                ? 0
                : (long) Math.min((double) longestNanos, nanosEach * verifier.goodBatchSize());
        begunNanos = nowNanos;
        List<Runnable> turns = List.copyOf(gathered);
        gathered.clear();
        return turns;
    }

    /** Once there is a good batch, or a turn has failed, the rest is left to whichever thread is free. */
    private void run(List<Runnable> turns) {
        int next = 0;
        try {
            do {
                turns.get(next++).run();
            } while (next < turns.size() && !hasAGoodBatch());
        } finally {
            List<Turn> due = takeWaiting();
            List<Runnable> rest = turns.subList(next, turns.size());
            if (!rest.isEmpty()) {
                threads.execute(() -> run(rest));
            }
            checkAll(due);
        }
    }

    private synchronized boolean hasAGoodBatch() {
        return waitingActions >= verifier.goodBatchSize();
    }

    private synchronized List<Turn> takeWaiting() {
        List<Turn> due = List.copyOf(waiting);
        waiting.clear();
        waitingActions = 0;
        return due;
    }

    /** Those of a turn, whether or not they come to be checked: a request that is refused takes a slot too. */
    public void noteRequests(int count) {
        requestsSinceBegun.addAndGet(count);
    }

    /** Only for a turn that this executor runs. */
    synchronized CompletableFuture<Verdicts> check(List<Action> actions) {
        var turn = new Turn(actions, new CompletableFuture<>());
        waiting.add(turn);
        waitingActions += actions.size();
        return turn.verdicts;
    }

    /** Without waiting for a batch. */
    boolean verifies(Action action) {
        return verifier.verifies(action);
    }

    /** A forgery slows its whole batch. Its sender is fined, and the others pay no more than in the last batch that had none, or nothing before one. */
    private long priceOf(boolean[] isGood, long batchNanos) {
        if (isGood.length == 0) {
            return 0;
        }
        long nanosEach = batchNanos / isGood.length;
        for (boolean good : isGood) {
            if (!good) {
                return Math.min(nanosEach, cleanNanosEach);
            }
        }
        cleanNanosEach = nanosEach;
        return nanosEach;
    }

    private void checkAll(List<Turn> turns) {
        long startNanos = loop.clock().nowNanos();
        var actions = new ArrayList<Action>();
        turns.forEach(turn -> actions.addAll(turn.actions));
        boolean[] isGood = verifier.verifyAll(actions);
        long nanosEach = priceOf(isGood, loop.clock().nowNanos() - startNanos);
        int first = 0;
        for (Turn turn : turns) {
            int count = turn.actions.size();
            turn.verdicts.complete(new Verdicts(Arrays.copyOfRange(isGood, first, first + count), count * nanosEach));
            first += count;
        }
    }
}
