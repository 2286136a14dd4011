package coop.tidewater.node.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import coop.tidewater.node.runtime.Priority;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The links' one thread and their sockets, on epoll where there is one. */
final class PeerSockets implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    /** The rest waits in the link's {@link FrameQueue}, where it can still be overtaken or dropped. */
    private static final long MAX_UNSENT_BYTES_IN_KERNEL = 32 << 10;

    /** Three milliseconds at 300 nodes. A small network's hops are too short to spare any. */
    private static final Duration GATHERING_PER_SEAT = Duration.ofNanos(10_000);

    private static final int UNACKNOWLEDGED_MILLIS = 3_000;

    /** TCP gets this far after 6 s at the earliest, when the peer has ended the session anyway. */
    private static final int RETRANSMISSIONS_IN_VAIN = 5;

    /** With its headers, such a segment fits every path that can carry IPv6. */
    private static final int SMALL_SEGMENT_BYTES = 1_024;

    /** Linux's default takes each lost packet for congestion, and so leaves most of a long link unused. */
    private static final byte[] BBR = "bbr".getBytes(US_ASCII);

    private static final int IPPROTO_TCP = 6;
    private static final ChannelOption<Integer> TCP_MAXSEG = new IntegerUnixChannelOption("TCP_MAXSEG", IPPROTO_TCP, 2);
    private static final int NAME_BYTES = 16;
    static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, NAME_BYTES);

    private final Gathering gathering = new Gathering(Duration.ZERO);
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1,
            Priority.GRAPH.of(new DefaultThreadFactory("links", true)),
            Epoll.isAvailable()
                    ? EpollIoHandler.newFactory(0, () -> gathering)
                    : NioIoHandler.newFactory(SelectorProvider.provider(), () -> gathering));
    final EventLoop loop = group.next();

    static void loadLibrary() {
        var _ = Epoll.isAvailable();
    }

    /** A paused program's kernel goes on acknowledging, and a machine that is off or cut off does not. False if that cannot be told. */
    static boolean reachesItsHost(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.lastAckRecv() < UNACKNOWLEDGED_MILLIS || (info.retransmits() == 0 && info.probes() <= 1);
    }

    /** Whether TCP sends one segment again and again without an acknowledgement. False if that cannot be told. */
    static boolean resendsInVain(Channel channel) {
        return channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && socket.tcpInfo().retransmits() >= RETRANSMISSIONS_IN_VAIN;
    }

    /** In both directions, since the call tells the other side. Only a caller can choose this. */
    static void useSmallPackets(Bootstrap call) {
        if (Epoll.isAvailable()) {
            call.option(TCP_MAXSEG, SMALL_SEGMENT_BYTES);
        }
    }

    /** It waits for the connection, or the route's own choice would replace this one. */
    private static final class CongestionControl extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            try {
                context.channel().config().setOption(TCP_CONGESTION, ByteBuffer.wrap(Arrays.copyOf(BBR, NAME_BYTES)));
            } catch (ChannelException notOffered) {
                // The host's default stays, and the doctor says so.
            }
            context.fireChannelActive();
            context.pipeline().remove(this);
        }
    }

    void gatherFor(int seats) {
        gathering.setPeriod(GATHERING_PER_SEAT.multipliedBy(seats));
    }

    void stopGathering() {
        gathering.hurry();
    }

    Bootstrap calls(Consumer<Channel> equip) {
        return new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(initializer(equip));
    }

    ChannelFuture listen(InetSocketAddress address, Consumer<Channel> equip) {
        return new ServerBootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(initializer(equip))
                .bind(address);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> equip) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                if (channel instanceof EpollSocketChannel) {
                    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES_IN_KERNEL);
                    channel.pipeline().addLast(new CongestionControl());
                }
                equip.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
