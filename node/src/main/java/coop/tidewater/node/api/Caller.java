package coop.tidewater.node.api;

import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One client's connection: its requests go out to the pools, and their answers come back to its event loop. */
final class Caller extends ChannelInboundHandlerAdapter {
    private static final System.Logger LOG = System.getLogger(Caller.class.getName());

    /** @param response null for an acknowledgement */
    private record Answered(Ticket ticket, @Nullable Response response) {}

    private final Channel channel;
    private final Host host;
    private final ApiMetrics metrics;
    private final Lane actions;
    private final Lane quickReads;
    private final Lane reads;
    private final Queue<Answered> answered = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean wakePending = new AtomicBoolean();

    private @Nullable Responder responder;
    private volatile int openCount;
    private volatile boolean wantsAcknowledgements;

    Caller(
            Channel channel,
            Lane.Destination actions,
            Lane.Destination quickReads,
            Lane.Destination reads,
            Host host,
            ApiMetrics metrics) {
        this.host = host;
        this.channel = channel;
        this.metrics = metrics;
        this.actions = new Lane(channel, actions, this::proceed);
        this.quickReads = new Lane(channel, quickReads, this::proceed);
        this.reads = new Lane(channel, reads, this::proceed);
    }

    /** Whether it has few requests open. Any thread may ask. */
    boolean isModest() {
        return openCount <= Limits.MODEST_PER_CONNECTION;
    }

    void wantAcknowledgements(boolean wants) {
        wantsAcknowledgements = wants;
    }

    void respondWith(Responder responder) {
        this.responder = responder;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes the count.
    void ask(List<Request.Tagged> requests) {
        long nowNanos = System.nanoTime();
        int count = openCount;
        openCount += requests.size();
        for (var tagged : requests) {
            var ticket = new Ticket(this, tagged.tag(), tagged.request(), nowNanos);
            if (++count > Limits.MAX_OPEN_PER_CONNECTION) {
                ticket.answer(Code.TOO_MANY, "this connection has too many requests open");
            } else {
                laneFor(ticket.request()).add(ticket);
            }
        }
        proceed();
    }

    private Lane laneFor(Request request) {
        return switch (request) {
            case Request.Submit _ -> actions;
            case Request.Read read
            when read.query() instanceof Query.OfAccount || read.query() instanceof Query.OfSpace -> quickReads;
            default -> reads;
        };
    }

    /** Any thread may call this. */
    void answer(Ticket ticket, Response response) {
        post(new Answered(ticket, response));
    }

    /** Any thread may call this, before the ticket is answered. */
    void acknowledge(Ticket ticket) {
        if (wantsAcknowledgements) {
            post(new Answered(ticket, null));
        }
    }

    private void post(Answered news) {
        answered.add(news);
        if (!wakePending.get() && !wakePending.getAndSet(true)) {
            onEventLoop(channel, () -> {
                wakePending.set(false);
                proceed();
            });
        }
    }

    /** Serves again a read that was held back. Any thread may call this. */
    void readAgain(Ticket ticket) {
        onEventLoop(channel, () -> {
            if (channel.isActive()) {
                reads.add(ticket);
                reads.takeTurn();
            }
        });
    }

    private void proceed() {
        if (!channel.isActive()) {
            answered.clear();
            return;
        }
        writeAnswers();
        actions.takeTurn();
        quickReads.takeTurn();
        reads.takeTurn();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes the count.
    private void writeAnswers() {
        if (responder == null || answered.isEmpty()) {
            return;
        }
        long nowNanos = System.nanoTime();
        for (Answered next; channel.isWritable() && (next = answered.poll()) != null; ) {
            if (next.response() == null) {
                responder.acknowledge(next.ticket());
                continue;
            }
            openCount--;
            metrics.answered(next.ticket(), next.response(), nowNanos);
            Optional<Response> released = host.release(next.response());
            if (released.isPresent()) {
                responder.write(next.ticket(), released.get());
            }
        }
        responder.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
        if (channel.isWritable()) {
            // Later, since this event can fire from inside the responder's own flush.
            onEventLoop(channel, this::proceed);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        actions.clear();
        quickReads.clear();
        reads.clear();
        answered.clear();
        context.fireChannelInactive();
    }

    /** Idle means that nothing was written: a client cannot keep its place by sending a byte now and then. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.log(System.Logger.Level.DEBUG, "dropping the client at " + channel.remoteAddress(), cause);
        channel.close();
    }

    static void onEventLoop(Channel channel, Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException e) {
            // The server has stopped, and the connection with it.
        }
    }
}
