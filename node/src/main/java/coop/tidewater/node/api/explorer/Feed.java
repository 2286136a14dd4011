package coop.tidewater.node.api.explorer;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.node.api.json.Http;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.read.OpenBlock;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Inclusion;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * One follower's server-sent events. It pulls from the ledger at the follower's own pace, so a slow one holds nothing
 * up and piles nothing up. The I/O thread and the explorer's take turns with it, and never touch it at the same time.
 */
final class Feed {
    private static final int HEARTBEAT_MILLIS = 10_000;

    private final Channel channel;
    private final Caller caller;
    private final Visitor visitor;
    private final ExplorerApi gallery;
    /** As {@link OpenBlock} numbers them; none for everything. */
    private final long[] subjects;

    private long position;
    private boolean hasBegun;
    private long sentMillis;

    Feed(Channel channel, Caller caller, Visitor visitor, ExplorerApi gallery, long after, long[] subjects) {
        this.channel = channel;
        this.caller = caller;
        this.visitor = visitor;
        this.gallery = gallery;
        this.position = after;
        this.subjects = subjects;
    }

    void begin(Consumer<FullHttpResponse> refuse) {
        caller.run(
                gallery.kept().scheduler(),
                this::refusal,
                refusal -> refusal.map(Http::problem).ifPresentOrElse(refuse, () -> gallery.follow(this)));
    }

    /** It is asked again for each block, so a feed ends with the right to it. */
    private Optional<Problem> refusal() {
        try {
            return subjects.length == 0
                    ? visitor.refusal(Audience.Everyone.OPERATORS)
                    : Arrays.stream(subjects)
                            .mapToObj(OpenBlock::audienceOf)
                            .flatMap(audience -> visitor.refusal(audience).stream())
                            .findFirst();
        } catch (RuntimeException e) {
            return Optional.of(Reads.failed(e));
        }
    }

    /** False if it has nothing to do for now, and is to be asked again. It never has more than one turn's events unsent. */
    boolean proceed(long newestPosition) {
        if (caller.isClosed()) {
            return true;
        }
        if (newestPosition > position) {
            askForTurn(gallery.kept());
            return true;
        }
        if (!hasBegun || gallery.nowMillis() - sentMillis > HEARTBEAT_MILLIS) {
            // With the id, or a follower who is cut off before its first entry would resume at the newest.
            send((": alive\nid: " + position + "\n\n").getBytes(UTF_8)).addListener(_ -> gallery.follow(this));
            return true;
        }
        return false;
    }

    void resume() {
        caller.thread().post(() -> gallery.follow(this));
    }

    void close() {
        caller.close();
    }

    private void askForTurn(FeedLane lane) {
        caller.run(lane.scheduler(), () -> takeTurn(lane), Runnable::run);
    }

    /** Returns what the I/O thread is to do. */
    private Runnable takeTurn(FeedLane lane) {
        try {
            Optional<Problem> refusal = refusal();
            if (refusal.isPresent()) {
                return () -> fail(refusal.get());
            }
            byte[] events = nextEvents(lane.blockAt(position + 1)).getBytes(UTF_8);
            // It goes on as soon as these are out, and not at the next review.
            return () -> send(events).addListener(_ -> gallery.follow(this));
        } catch (RuntimeException e) {
            boolean isForArchives = e instanceof ArchivedException && !lane.readsArchives();
            return isForArchives ? () -> askForTurn(gallery.archived()) : () -> fail(Reads.failed(e));
        }
    }

    /** The block, and then entries whose paths leave out what they share with the one before. */
    private String nextEvents(OpenBlock from) {
        var events = new StringBuilder();
        List<Hash> lastPath = List.of();
        PrimitiveIterator.OfLong positions =
                from.positionsAfter(position, subjects).iterator();
        events.append("event: block\ndata: ").append(Json.of(from.certified())).append("\n\n");
        while (positions.hasNext() && events.length() < Limits.FEED_TURN_BYTES) {
            position = positions.nextLong();
            Response.Entry entry = from.entry(position);
            events.append("id: ")
                    .append(position)
                    .append("\ndata: ")
                    .append(show(entry, lastPath))
                    .append("\n\n");
            lastPath = entry.receipt().inclusion().path();
        }
        if (!positions.hasNext() && position < from.header().position()) {
            position = from.header().position();
            events.append(
                    "id: " + position + "\n\n"); // That is no event, but a follower who reconnects resumes from it.
        }
        return events.toString();
    }

    private static JsonNode show(Response.Entry entry, List<Hash> lastPath) {
        Inclusion inclusion = entry.receipt().inclusion();
        List<Hash> path = inclusion.path();
        int shared = sharedEnd(path, lastPath);
        return Json.of(entry.transaction(), inclusion).put("path", Json.hex(out -> {
            inclusion.outcome().encode(out);
            out.list(path.subList(0, path.size() - shared), Hash::encode).varint(shared);
        }));
    }

    private static int sharedEnd(List<Hash> one, List<Hash> other) {
        int count = 0;
        while (count < Math.min(one.size(), other.size())
                && one.get(one.size() - 1 - count).equals(other.get(other.size() - 1 - count))) {
            count++;
        }
        return count;
    }

    private ChannelFuture send(byte[] events) {
        if (!hasBegun) {
            channel.write(Http.chunked(Http.EVENT_STREAM));
            hasBegun = true;
        }
        sentMillis = gallery.nowMillis();
        return channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(events)));
    }

    /** A feed never skips. Once it has begun it can only hang up, and the follower hears why on reconnecting. */
    private void fail(Problem problem) {
        channel.writeAndFlush(hasBegun ? Unpooled.EMPTY_BUFFER : Http.problem(problem))
                .addListener(ChannelFutureListener.CLOSE);
    }
}
