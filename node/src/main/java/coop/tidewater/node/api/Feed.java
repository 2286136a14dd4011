package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.Problem;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One follower's server-sent events. It pulls from the ledger at the follower's own pace, so a slow one holds nothing
 * up and piles nothing up. The event loop and the usher take turns with it, and never touch it at the same time.
 */
final class Feed {
    private static final int POLL_MILLIS = 100;
    private static final int POLLS_PER_HEARTBEAT = 100;

    private final Channel channel;
    private final Ledger ledger;
    private final Host host;
    private final Usher usher;
    private final OptionalLong account;
    private long position;
    private @Nullable OpenBlock block;
    private boolean hasBegun;
    private int quietPolls;

    Feed(Channel channel, Ledger ledger, Host host, Usher usher, long after, OptionalLong account) {
        this.channel = channel;
        this.ledger = ledger;
        this.host = host;
        this.usher = usher;
        this.position = after;
        this.account = account;
    }

    void proceed() {
        if (!channel.isActive() || !host.status().isServing()) {
            channel.close();
            return;
        }
        boolean hasNews = ledger.certified().header().position() > position;
        if (hasNews && channel.isWritable() && usher.offer(channel, this::takeTurn)) {
            return;
        }
        if (!hasNews && quietPolls++ % POLLS_PER_HEARTBEAT == 0) {
            send(": alive\n\n".getBytes(UTF_8));
        }
        var _ = channel.eventLoop().schedule(this::proceed, POLL_MILLIS, MILLISECONDS);
    }

    private int takeTurn() {
        try {
            if (block == null || block.header().position() <= position) {
                block = ledger.blockAt(position + 1).map(OpenBlock::new).orElse(null);
            }
            if (block == null) {
                return fail(OpenBlock.notKept(position + 1));
            }
            byte[] events = nextEvents(block).getBytes(UTF_8);
            Caller.onEventLoop(channel, () -> {
                send(events);
                proceed();
            });
            return events.length;
        } catch (RuntimeException e) {
            return fail(Reads.failed(e));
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
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(events)));
    }

    /** A feed never skips. Once it has begun it can only hang up, and the follower hears why on reconnecting. */
    private int fail(Problem problem) {
        channel.writeAndFlush(hasBegun ? Unpooled.EMPTY_BUFFER : Http.problem(problem))
                .addListener(ChannelFutureListener.CLOSE);
        return 0;
    }
}
