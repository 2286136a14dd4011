package coop.tidewater.node.api.explorer;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.json.Http;
import coop.tidewater.node.api.json.Target;
import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.ApiMetrics;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.protocol.api.NodeStatus;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What onlookers ask for: the feed and the graph. Nothing is prepared for them, and no action or block
 * passes through here, so they cost nothing while there are none. While there are, they take turns on one
 * thread, which rests as long as it works. Only a feed of archived blocks takes them elsewhere.
 */
public final class ExplorerApi {
    private final Ledger ledger;
    private final Host host;
    private final FairScheduler scheduler;
    private final GraphPicture picture;
    private final Queue<Feed> restingFeeds = new ConcurrentLinkedQueue<>();
    private final FeedLane kept;
    private final FeedLane archived;

    public ExplorerApi(Ledger ledger, Host host, FairScheduler scheduler, FeedLane archived, ApiMetrics metrics) {
        this.ledger = ledger;
        this.host = host;
        this.scheduler = scheduler;
        this.kept = new FeedLane(ledger, ArchiveSource.NONE, scheduler);
        this.archived = archived;
        this.picture = new GraphPicture(host, metrics);
    }

    /** For blocks that this node keeps. */
    FeedLane kept() {
        return kept;
    }

    public FeedLane archived() {
        return archived;
    }

    public void findSpaces(Caller caller, Visitor visitor, Target target, Consumer<FullHttpResponse> reply) {
        String name = target.text("name");
        long from = target.parameter("from", 0);
        caller.run(
                scheduler,
                () -> attempt(
                        visitor, Audience.Everyone.MEMBERS, () -> Http.json(SpaceFinder.find(ledger, name, from))),
                reply);
    }

    public void graph(Caller caller, Visitor visitor, Target target, Consumer<FullHttpResponse> reply) {
        long firstSeat = target.parameter("first_seat", 0);
        caller.run(
                scheduler,
                () -> attempt(visitor, Audience.Everyone.ANYONE, () -> Http.json(picture.from(firstSeat))),
                reply);
    }

    /** The connection is the feed's from now on, unless it is refused. */
    public void feed(
            Channel channel,
            Caller caller,
            Visitor visitor,
            long after,
            long[] subjects,
            Consumer<FullHttpResponse> refuse) {
        NodeStatus status = host.status();
        if (status.isServing()) {
            new Feed(channel, caller, visitor, this, after, subjects).begin(refuse);
        } else {
            refuse.accept(Http.problem(Reads.notReady(status)));
        }
    }

    void follow(Feed feed) {
        if (!host.status().isServing()) {
            feed.close();
        } else if (!feed.proceed(newestPosition())) {
            restingFeeds.add(feed);
        }
    }

    /** A few times a second, by one thread. */
    public void review() {
        for (int count = restingFeeds.size(); count > 0; count--) {
            restingFeeds.remove().resume();
        }
    }

    long nowMillis() {
        return host.clock().nowMillis();
    }

    private long newestPosition() {
        return ledger.certified().header().position();
    }

    private FullHttpResponse attempt(Visitor visitor, Audience audience, Supplier<FullHttpResponse> work) {
        NodeStatus status = host.status();
        try {
            return status.isServing()
                    ? visitor.refusal(audience).map(Http::problem).orElseGet(work)
                    : Http.problem(Reads.notReady(status));
        } catch (RuntimeException e) {
            return Http.problem(Reads.failed(e));
        }
    }
}
