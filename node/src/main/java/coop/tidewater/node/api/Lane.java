package coop.tidewater.node.api;

import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One connection's queue for a pool of threads. A lane has at most one short turn in the pool at a time, so a flood
 * from one connection delays another by one turn, not by the flood. Only the connection's event loop touches it.
 */
final class Lane {
    /** What a queued request costs beside its own bytes. */
    private static final int TICKET_BYTES = 128;

    /** @param queuedBytes in all the lanes that lead to this pool */
    record Destination(Executor pool, Consumer<List<Ticket>> work, AtomicLong queuedBytes) {
        Destination(Executor pool, Consumer<List<Ticket>> work) {
            this(pool, work, new AtomicLong());
        }
    }

    private final Channel channel;
    private final Destination destination;
    private final Runnable afterTurn;
    private final Queue<Ticket> queue = new ArrayDeque<>();
    private int queuedBytes;
    private boolean inPool;

    Lane(Channel channel, Destination destination, Runnable afterTurn) {
        this.channel = channel;
        this.destination = destination;
        this.afterTurn = afterTurn;
    }

    void add(Ticket ticket) {
        if (queuedBytes > Limits.MAX_QUEUED_BYTES_PER_LANE) {
            ticket.answer(Code.TOO_MANY, "this connection sends requests faster than they can be served");
        } else if (destination.queuedBytes().get() > Limits.MAX_QUEUED_BYTES && !queue.isEmpty()) {
            ticket.answer(Code.OVERLOADED, "too many requests are queued");
        } else {
            queue.add(ticket);
            count(bytesOf(ticket));
        }
    }

    /** Does nothing for a client that is not reading its answers, which would only pile up. */
    void takeTurn() {
        if (inPool || !channel.isWritable()) {
            return;
        }
        refuseStale();
        if (queue.isEmpty()) {
            return;
        }
        List<Ticket> turn = nextTurn();
        try {
            destination.pool().execute(() -> serve(turn));
            inPool = true;
        } catch (RejectedExecutionException e) {
            turn.forEach(ticket -> ticket.answer(Code.OVERLOADED, "no thread is free"));
        }
    }

    private void refuseStale() {
        long nowNanos = System.nanoTime();
        while (!queue.isEmpty() && isStale(queue.element(), nowNanos)) {
            Ticket stale = queue.remove();
            count(-bytesOf(stale));
            stale.answer(Code.OVERLOADED, "actions arrive faster than they can be looked at");
        }
    }

    private static boolean isStale(Ticket ticket, long nowNanos) {
        return ticket.request() instanceof Request.Submit submit
                && nowNanos - ticket.arrivalNanos()
                        > (submit.isRepeat() ? Limits.MAX_QUEUED_REPEAT : Limits.MAX_QUEUED_ACTION).toNanos();
    }

    private List<Ticket> nextTurn() {
        var turn = new ArrayList<Ticket>();
        int bytes = 0;
        while (!queue.isEmpty() && turn.size() < Limits.REQUESTS_PER_TURN) {
            turn.add(queue.remove());
            bytes += bytesOf(turn.getLast());
            if (turn.getLast().request() instanceof Request.Blocks) {
                break; // Its answer is as large as a whole turn's.
            }
        }
        count(-bytes);
        return turn;
    }

    private void serve(List<Ticket> turn) {
        try {
            destination.work().accept(turn);
        } finally {
            Caller.onEventLoop(channel, () -> {
                inPool = false;
                afterTurn.run();
            });
        }
    }

    void clear() {
        queue.clear();
        count(-queuedBytes);
    }

    private void count(int bytes) {
        queuedBytes += bytes;
        destination.queuedBytes().addAndGet(bytes);
    }

    private static int bytesOf(Ticket ticket) {
        return TICKET_BYTES
                + (ticket.request() instanceof Request.Submit submit
                        ? submit.action().bytes().length
                        : 0);
    }
}
