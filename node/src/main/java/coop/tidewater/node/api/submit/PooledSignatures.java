package coop.tidewater.node.api.submit;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Runs connections' turns, and checks the signatures of those that come together in one batch. It never waits for more: a batch is
 * checked as soon as no turn is left to begin.
 */
public final class PooledSignatures implements Executor {
    /** @param nanos the turn's share of the time that its batch took */
    record Verdicts(boolean[] isGood, long nanos) {}

    private record Turn(List<Action> actions, CompletableFuture<Verdicts> verdicts) {}

    private final Executor threads;
    private final Hash network;
    private final Ed25519Verifier verifier;
    private final LongSupplier nowNanos;
    private final AtomicInteger notBegun = new AtomicInteger();
    private final List<Turn> waiting = new ArrayList<>();
    private int waitingActions;
    private volatile long cleanNanosEach = Long.MAX_VALUE;

    public PooledSignatures(Executor threads, Hash network, Ed25519Verifier verifier, LongSupplier nowNanos) {
        this.nowNanos = nowNanos;
        this.threads = threads;
        this.network = network;
        this.verifier = verifier;
    }

    @Override
    public void execute(Runnable turn) {
        notBegun.incrementAndGet();
        threads.execute(() -> {
            notBegun.decrementAndGet();
            try {
                turn.run();
            } finally {
                checkAll(takeIfDue());
            }
        });
    }

    /** Only for a turn that this executor runs. */
    synchronized CompletableFuture<Verdicts> check(List<Action> actions) {
        var turn = new Turn(actions, new CompletableFuture<>());
        waiting.add(turn);
        waitingActions += Math.max(1, actions.size());
        return turn.verdicts;
    }

    private synchronized List<Turn> takeIfDue() {
        if (notBegun.get() > 0 && waitingActions < verifier.goodBatchSize()) {
            return List.of();
        }
        List<Turn> due = List.copyOf(waiting);
        waiting.clear();
        waitingActions = 0;
        return due;
    }

    /** A forgery slows its whole batch. Its sender is fined, and the others pay no more than in the last batch that had none. */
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
        long startNanos = nowNanos.getAsLong();
        var actions = new ArrayList<Action>();
        turns.forEach(turn -> actions.addAll(turn.actions));
        boolean[] isGood = Action.verifyAll(actions, network, verifier);
        long nanosEach = priceOf(isGood, nowNanos.getAsLong() - startNanos);
        int first = 0;
        for (Turn turn : turns) {
            int count = turn.actions.size();
            turn.verdicts.complete(new Verdicts(Arrays.copyOfRange(isGood, first, first + count), count * nanosEach));
            first += count;
        }
    }
}
