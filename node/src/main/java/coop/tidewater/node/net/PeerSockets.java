package coop.tidewater.node.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The links' one thread and their sockets, on epoll where there is one. */
final class PeerSockets implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    /** The rest waits in the link's {@link FrameQueue}, from which it can still be dropped. */
    private static final long MAX_UNSENT_BYTES_IN_KERNEL = 256 << 10;

    /** Three milliseconds at 300 nodes. A small network's hops are too short to spare any. */
    private static final Duration GATHERING_PER_SEAT = Duration.ofNanos(10_000);

    private static final int UNACKNOWLEDGED_MILLIS = 3_000;

    private final Gathering gathering = new Gathering(Duration.ZERO);
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("links", true),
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

    void gatherFor(int seats) {
        gathering.setPeriod(GATHERING_PER_SEAT.multipliedBy(seats));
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
