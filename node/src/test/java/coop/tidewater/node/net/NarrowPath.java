package coop.tidewater.node.net;

import coop.tidewater.node.config.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Passes calls on. Unless the caller has asked for segments that fit a tunnel, its stream ends for good at the first long message. */
final class NarrowPath implements AutoCloseable {
    private static final int MAX_SEGMENT_BYTES = 1_380;

    /** More than a handshake has. */
    private static final int SHORT_MESSAGES_BYTES = 8_000;

    private final PeerSockets sockets = new PeerSockets();
    private volatile boolean hasLostAPacket;

    NarrowPath(Address from, Address to) throws UnknownHostException {
        InetSocketAddress target = to.resolve();
        sockets.listen(from.resolve(), caller -> passOn(caller, target)).syncUninterruptibly();
    }

    private void passOn(Channel caller, InetSocketAddress target) {
        boolean fits = ((EpollSocketChannel) caller).tcpInfo().sndMss() <= MAX_SEGMENT_BYTES;
        caller.config().setAutoRead(false);
        var call = sockets.calls(called -> called.pipeline().addLast(new Pump(caller, fits)))
                .connect(target);
        caller.pipeline().addLast(new Pump(call.channel(), fits));
        call.addListener(_ -> caller.config().setAutoRead(true));
    }

    boolean hasLostAPacket() {
        return hasLostAPacket;
    }

    private final class Pump extends ChannelInboundHandlerAdapter {
        private final Channel other;
        private long passableBytes;

        Pump(Channel other, boolean fits) {
            this.other = other;
            this.passableBytes = fits ? Long.MAX_VALUE : SHORT_MESSAGES_BYTES;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var bytes = (ByteBuf) message;
            passableBytes -= bytes.readableBytes();
            if (passableBytes >= 0) {
                other.writeAndFlush(bytes);
            } else {
                bytes.release();
                hasLostAPacket = true;
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            other.close();
        }
    }

    @Override
    public void close() {
        sockets.close();
    }
}
