package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.api.Problem;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One follower's server-sent events. It pulls from the ledger at the follower's own pace, so a slow one holds nothing
 * up and piles nothing up. The I/O thread and the explorer's take turns with it, and never touch it at the same time.
 */
final class Feed {
    private static final int HEARTBEAT_MILLIS = 10_000;

    private final Channel channel;
    private final Caller caller;
    private final ExplorerApi gallery;
    private final OptionalLong account;

    private long position;
    private boolean hasBegun;
    private long sentMillis;

    Feed(Channel channel, Caller caller, ExplorerApi gallery, long after, OptionalLong account) {
        this.channel = channel;
        this.caller = caller;
        this.gallery = gallery;
        this.position = after;
        this.account = account;
    }

    /** False if it has nothing to do for now, and is to be asked again. */
    boolean proceed(long newestPosition) {
        if (caller.isClosed()) {
            return true;
        }
        if (caller.isCongested()) {
            return false;
        }
        if (newestPosition > position) {
            caller.run(gallery.scheduler(), this::takeTurn, Runnable::run);
            return true;
        }
        if (!hasBegun || Source.nowMillis() - sentMillis > HEARTBEAT_MILLIS) {
            send(": alive\n\n".getBytes(UTF_8));
        }
        return false;
    }

    void close() {
        caller.close();
    }

    /** Returns what the I/O thread is to do. */
    private Runnable takeTurn() {
        try {
            Optional<OpenBlock> block = gallery.blockAt(position + 1);
            if (block.isEmpty()) {
                return () -> fail(OpenBlock.notKept(position + 1));
            }
            byte[] events = nextEvents(block.get()).getBytes(UTF_8);
            return () -> {
                send(events);
                gallery.follow(this);
            };
        } catch (RuntimeException e) {
            return () -> fail(Reads.failed(e));
        }
    }

    private String nextEvents(OpenBlock from) {
        var events = new StringBuilder();
        while (position < from.header().position() && events.length() < Limits.FEED_TURN_BYTES) {
            position++;
            if (account.isEmpty() || from.concerns(position, account.getAsLong())) {
                events.append("id: " + position + "\ndata: " + from.show(position) + "\n\n");
            }
        }
        // An id alone is no event, but a follower who reconnects resumes from it.
        return account.isEmpty() ? events.toString() : events + "id: " + position + "\n\n";
    }

    private void send(byte[] events) {
        if (!hasBegun) {
            channel.write(Http.chunked(Http.EVENT_STREAM));
            hasBegun = true;
        }
        sentMillis = Source.nowMillis();
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(events)));
    }

    /** A feed never skips. Once it has begun it can only hang up, and the follower hears why on reconnecting. */
    private void fail(Problem problem) {
        channel.writeAndFlush(hasBegun ? Unpooled.EMPTY_BUFFER : Http.problem(problem))
                .addListener(ChannelFutureListener.CLOSE);
    }
}
