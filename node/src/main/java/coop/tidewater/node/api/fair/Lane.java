package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.replica.host.FairShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** One connection's requests for one pool of threads, which serves them a short turn at a time. Only the I/O thread uses it. */
public final class Lane {
    /**
     * @param turnsAtOnce how many full turns a hub's lane may have asked for, so that it still waits in the scheduler while it is served
     * @param work ends with the nanoseconds that its client is charged beyond those of the call
     */
    public record Destination(
            FairScheduler scheduler,
            int requestsPerTurn,
            int turnsAtOnce,
            Function<List<Ticket>, CompletableFuture<Long>> work) {}

    private final Source source;
    private final Supplier<List<FairShare>> path;
    private final Destination destination;
    private final Runnable afterTurn;
    private final Queue<Ticket> queue = new ArrayDeque<>(1);

    /** They have had their wait already, outside the lane. */
    private final Queue<Ticket> overdue = new ArrayDeque<>(0);

    private int turns;
    private int inTurns;

    public Lane(Source source, Supplier<List<FairShare>> path, Destination destination, Runnable afterTurn) {
        this.source = source;
        this.path = path;
        this.destination = destination;
        this.afterTurn = afterTurn;
    }

    public int size() {
        return overdue.size() + queue.size();
    }

    /** How long the oldest has waited for its turn. */
    public long waitedMillis() {
        return queue.isEmpty()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(
                        source.home.clock.nowNanos() - queue.element().arrivalNanos());
    }

    /** Those too whose turn has been asked for, and has not ended. */
    public int unserved() {
        return size() + inTurns;
    }

    public void add(Ticket ticket) {
        (ticket.isOverdue() ? overdue : queue).add(ticket);
    }

    /** @param atOnce more than one for work that mostly waits */
    public void askForTurns(int atOnce) {
        while (size() > 0 && turns < Math.max(atOnce, isBusyHub() ? destination.turnsAtOnce() : 1)) {
            var turn = new ArrayList<Ticket>();
            while (size() > 0 && turn.size() < destination.requestsPerTurn()) {
                turn.add((overdue.isEmpty() ? queue : overdue).remove());
            }
            turns++;
            inTurns += turn.size();
            destination
                    .scheduler()
                    .schedule(
                            source,
                            path.get(),
                            turn.size(),
                            () -> destination.work().apply(turn),
                            () -> {
                                turns--;
                                inTurns -= turn.size();
                                afterTurn.run();
                            });
        }
    }

    /** Turns are charged when they end, so a stranger with several would have had them all before it owed anything. */
    private boolean isBusyHub() {
        return size() >= destination.requestsPerTurn() && source.rank() == Source.Rank.HUB;
    }

    public void clear() {
        overdue.clear();
        queue.clear();
    }
}
