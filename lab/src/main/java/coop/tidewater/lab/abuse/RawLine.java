package coop.tidewater.lab.abuse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Sends some bytes, which need not be a whole request, and then only keeps the connection. */
final class RawLine extends Line {
    private static final Duration TRICKLE_PERIOD = Duration.ofSeconds(2);
    private static final Duration DEAF_LIFETIME = Duration.ofSeconds(30);

    enum Then {
        FALLS_SILENT,
        /** Adds a byte now and then, so as never to seem idle. */
        TRICKLES,
        /** Never reads. So it cannot tell whether the node has closed it, and is replaced after a while. */
        STAYS_DEAF
    }

    private final ByteBuf opening;
    private final int requests;
    private final Then then;
    private boolean hasOpened;

    /** @param requests how many whole ones {@code opening} holds */
    RawLine(Siege siege, ByteBuf opening, int requests, Then then) {
        super(siege);
        this.opening = opening;
        this.requests = requests;
        this.then = then;
    }

    static ByteBuf text(String ascii) {
        return Unpooled.wrappedBuffer(ascii.getBytes(StandardCharsets.US_ASCII));
    }

    static String batchHeader(Siege siege, int bodyBytes) {
        return "POST /v1/batch HTTP/1.1\r\nHost: " + siege.authority()
                + "\r\nContent-Type: application/octet-stream\r\nContent-Length: " + bodyBytes + "\r\n\r\n";
    }

    @Override
    void addCodecsTo(ChannelPipeline pipeline) {}

    @Override
    boolean listens() {
        return then != Then.STAYS_DEAF;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        askForTurn(context.channel());
    }

    @Override
    void takeTurn(Channel channel) {
        siege.count(Deed.REQUESTS, requests);
        channel.writeAndFlush(hasOpened ? text("a") : opening);
        hasOpened = true;
        switch (then) {
            case FALLS_SILENT -> {}
            case TRICKLES -> after(TRICKLE_PERIOD, channel, () -> askForTurn(channel));
            case STAYS_DEAF -> after(DEAF_LIFETIME, channel, () -> hangUp(channel));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    private static void after(Duration delay, Channel channel, Runnable task) {
        var _ = channel.eventLoop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}
