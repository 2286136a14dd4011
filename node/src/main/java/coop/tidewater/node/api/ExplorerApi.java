package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What onlookers ask for: statements, the feed and the graph. Nothing is prepared for them, and no action or block
 * passes through here, so they cost nothing while there are none. While there are, an {@link Usher} rations them.
 */
final class ExplorerApi implements AutoCloseable {
    private final Usher statements = new Usher(Limits.STATEMENTS);
    private final Usher liveViews = new Usher(Limits.LIVE_VIEWS);
    private final Semaphore feeds = new Semaphore(Limits.MAX_FEEDS);
    private final Ledger ledger;
    private final Host host;
    private final GraphPicture picture;

    ExplorerApi(Ledger ledger, Host host, ApiMetrics metrics) {
        this.ledger = ledger;
        this.host = host;
        this.picture = new GraphPicture(host, metrics);
    }

    void statement(Channel channel, long account, Target target, Consumer<FullHttpResponse> reply) {
        long after = target.parameter("after", 0);
        long through = target.parameter("through", ledger.certified().header().position());
        answer(statements, channel, reply, () -> new Statement(ledger, account).page(after, through));
    }

    void graph(Channel channel, Target target, Consumer<FullHttpResponse> reply) {
        long firstSeat = target.parameter("first_seat", 0);
        answer(liveViews, channel, reply, () -> Http.json(picture.from(firstSeat)));
    }

    /** The connection is the feed's from now on, unless it is refused. */
    void feed(Channel channel, long after, OptionalLong account, Consumer<FullHttpResponse> refuse) {
        NodeStatus status = host.status();
        if (!status.isServing()) {
            refuse.accept(Http.problem(Reads.notReady(status)));
        } else if (!feeds.tryAcquire()) {
            refuse.accept(Http.problem(new Problem(Code.OVERLOADED, "it serves as many feeds as it may")));
        } else {
            channel.closeFuture().addListener(_ -> feeds.release());
            new Feed(channel, ledger, host, liveViews, after, account).proceed();
        }
    }

    private void answer(
            Usher usher, Channel channel, Consumer<FullHttpResponse> reply, Supplier<FullHttpResponse> work) {
        boolean isQueued = usher.offer(channel, () -> {
            FullHttpResponse response = attempt(work);
            int bytes = response.content().readableBytes();
            Caller.onEventLoop(channel, () -> reply.accept(response));
            return bytes;
        });
        if (!isQueued) {
            reply.accept(Http.problem(new Problem(Code.OVERLOADED, "too many onlookers are waiting")));
        }
    }

    private FullHttpResponse attempt(Supplier<FullHttpResponse> work) {
        NodeStatus status = host.status();
        try {
            return status.isServing() ? work.get() : Http.problem(Reads.notReady(status));
        } catch (RuntimeException e) {
            return Http.problem(Reads.failed(e));
        }
    }

    @Override
    public void close() {
        statements.close();
        liveViews.close();
    }
}
