package coop.tidewater.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.LongAdder;

/** Counts what passes over all of a node's links. Bytes are counted encrypted, as they go on the wire. */
@Sharable
public final class PeerTraffic extends ChannelDuplexHandler {
    public final LongAdder sentBytes = new LongAdder();
    public final LongAdder receivedBytes = new LongAdder();
    public final LongAdder receivedMessages = new LongAdder();
    public final LongAdder linksOpened = new LongAdder();
    public final LongAdder linksResumed = new LongAdder();
    public final LongAdder linksRefused = new LongAdder();
    public final LongAdder linksOverflowed = new LongAdder();
    public final LongAdder malformedMessages = new LongAdder();
    public final LongAdder unknownKeys = new LongAdder();

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        receivedBytes.add(((ByteBuf) bytes).readableBytes());
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        sentBytes.add(((ByteBuf) bytes).readableBytes());
        context.write(bytes, promise);
    }
}
