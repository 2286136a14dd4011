package coop.tidewater.client.transport;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.OutdatedException;
import coop.tidewater.client.failover.Failover;
import coop.tidewater.client.failover.Itinerary;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.roster.Roster;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes that a {@link Itinerary} names until one proves an answer, and decides when to stop. It runs on the client's
 * one thread.
 *
 * <p>A node's "no" proves nothing, however many say it: the nodes that a client happens to know may all lie. Enough of them
 * end the asking, but an action then has an unknown outcome, never a refusal.
 */
public final class Attempts<T> {
    public interface Ask<T> {
        CompletableFuture<T> at(NodeClient node, boolean isRepeat, Runnable onTaken);
    }

    /** If this many give the same lasting "no", one of them is very likely honest. */
    private static final int ENOUGH_NODES = 5;

    /** How long a current answer is sought once there is an old one. A wrong clock makes every answer seem old. */
    private static final long SEARCH_FOR_CURRENT_MILLIS = 3_000;

    private final List<NodeClient> nodes;
    private final Ask<T> ask;
    private final boolean isAction;
    private final boolean mayBeTrusted;
    private final ScheduledExecutorService thread;
    private final CompletableFuture<T> result;
    private final BitSet waitingFor = new BitSet();
    private final BitSet failed = new BitSet();
    private final Map<Code, BitSet> naysayers = new EnumMap<>(Code.class);
    private final Itinerary failover;

    private long deadlineMillis;
    private boolean mayHaveBeenTaken;
    private LedgerException telling = new LedgerException(Code.UNREACHABLE, "no node answered in time");
    private @Nullable Future<?> timer;

    /**
     * @param begin is given what wakes this request
     * @param mayBeTrusted the first node may show this client what all others rightly refuse it
     */
    public Attempts(
            List<NodeClient> nodes,
            Ask<T> ask,
            Function<Runnable, Itinerary> begin,
            boolean mayBeTrusted,
            long deadlineMillis,
            ScheduledExecutorService thread,
            CompletableFuture<T> result) {
        this.nodes = nodes;
        this.ask = ask;
        this.failover = begin.apply(this::proceed);
        this.mayBeTrusted = mayBeTrusted;
        this.isAction = failover.kind() == Failover.Kind.ACTION;
        this.deadlineMillis = deadlineMillis;
        this.thread = thread;
        this.result = result;
    }

    public static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    public void proceed() {
        cancelTimer();
        long now = nowMillis();
        if (result.isDone() || now >= deadlineMillis) {
            giveUp();
            return;
        }
        List<Integer> chosen = failover.poll(now);
        long wakeMillis = Math.min(failover.dueMillis(), deadlineMillis);
        timer = thread.schedule(this::proceed, wakeMillis - now, TimeUnit.MILLISECONDS);
        chosen.forEach(this::send);
    }

    private void send(int node) {
        boolean isRepeat = failover.sendsRepeat(node, nowMillis());
        waitingFor.set(node);
        ask.at(nodes.get(node), isRepeat, () -> failover.acknowledged(node, nowMillis()))
                .whenComplete((value, failure) -> {
                    if (result.isDone()) {
                        failover.abandoned(nowMillis()); // Its caller may have cancelled it.
                    } else if (failure == null) {
                        cancelTimer();
                        failover.answered(node, nowMillis());
                        result.complete(value);
                    } else {
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        failed(node, (LedgerException) Objects.requireNonNull(cause));
                    }
                });
    }

    private void failed(int node, LedgerException failure) {
        long now = nowMillis();
        waitingFor.clear(node);
        failed.set(node);
        failover.failed(node, failure.retryAfterMillis(), now);
        mayHaveBeenTaken |= isAction && !failure.code().isRefusal();
        if (saysMore(failure, telling)) {
            telling = failure;
        }
        if (failure instanceof OutdatedException) {
            deadlineMillis = Math.min(deadlineMillis, now + SEARCH_FOR_CURRENT_MILLIS);
        }
        if (isLastWord(node, failure)) {
            deadlineMillis = now;
        }
        proceed();
    }

    private boolean isLastWord(int node, LedgerException failure) {
        if (failure instanceof ActionClosedException closed && closed.standing() == Standing.EXPIRED) {
            return true;
        }
        if (telling instanceof OutdatedException) {
            return failed.cardinality() == nodes.size()
                    || (failure instanceof OutdatedException && agreeing(node, failure) >= ENOUGH_NODES);
        }
        if (!failure.isLasting() || (mayBeTrusted && failure.code() == Code.FORBIDDEN && !failed.get(0))) {
            return false;
        }
        // Even a proof that the number is used is not the last word: that node may be keeping the receipt back.
        boolean isContradicted = isAction && (mayHaveBeenTaken || !waitingFor.isEmpty());
        return agreeing(node, failure) >= Math.min(ENOUGH_NODES, Roster.supermajority(nodes.size()))
                && (telling instanceof ActionClosedException || !isContradicted);
    }

    private int agreeing(int node, LedgerException failure) {
        BitSet agreeing = naysayers.computeIfAbsent(failure.code(), _ -> new BitSet());
        agreeing.set(node);
        return agreeing.cardinality();
    }

    private static boolean saysMore(LedgerException failure, LedgerException other) {
        if (failure instanceof OutdatedException one && other instanceof OutdatedException another) {
            return one.block().height() >= another.block().height();
        }
        return weight(failure) >= weight(other);
    }

    /** What is proved says more than what is only said. */
    private static int weight(LedgerException failure) {
        return switch (failure) {
            case ActionClosedException closed -> closed.standing() == Standing.EXPIRED ? 4 : 3;
            case OutdatedException _ -> 3;
            default -> failure.code() == Code.UNREACHABLE ? 0 : failure.isLasting() ? 2 : 1;
        };
    }

    /** Even an action that reached nobody now may have been sent before, by this program or another. */
    private void giveUp() {
        failover.abandoned(nowMillis());
        result.completeExceptionally(
                isAction && !(telling instanceof ActionClosedException)
                        ? LedgerException.unknownAfter(telling)
                        : telling);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
