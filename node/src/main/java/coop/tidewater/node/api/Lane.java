package coop.tidewater.node.api;

import coop.tidewater.replica.host.FairShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** One connection's requests for one pool of threads, which serves them a short turn at a time. Only the I/O thread uses it. */
final class Lane {
    /** @param work returns the nanoseconds that its client is fined */
    record Destination(FairScheduler scheduler, int requestsPerTurn, ToLongFunction<List<Ticket>> work) {}

    private final Source source;
    private final Supplier<List<FairShare>> path;
    private final Destination destination;
    private final Runnable afterTurn;
    private final Queue<Ticket> queue = new ArrayDeque<>(1);
    private boolean hasTurn;

    Lane(Source source, Supplier<List<FairShare>> path, Destination destination, Runnable afterTurn) {
        this.source = source;
        this.path = path;
        this.destination = destination;
        this.afterTurn = afterTurn;
    }

    int size() {
        return queue.size();
    }

    void add(Ticket ticket) {
        queue.add(ticket);
    }

    void askForTurn() {
        if (hasTurn || queue.isEmpty()) {
            return;
        }
        var turn = new ArrayList<Ticket>();
        while (!queue.isEmpty() && turn.size() < destination.requestsPerTurn()) {
            turn.add(queue.remove());
        }
        hasTurn = true;
        destination
                .scheduler()
                .schedule(source, path.get(), () -> destination.work().applyAsLong(turn), () -> {
                    hasTurn = false;
                    afterTurn.run();
                });
    }

    void clear() {
        queue.clear();
    }
}
