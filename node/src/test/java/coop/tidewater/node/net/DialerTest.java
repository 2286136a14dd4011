package coop.tidewater.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.roster.Seat;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The first three attempts each fail in a way that the dialer does not expect. */
class DialerTest {
    private final PeerSockets sockets = new PeerSockets();
    private final ServerSocket peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Address address = new Address("127.0.0.1", peer.getLocalPort());
    private final AtomicInteger failuresLeft = new AtomicInteger(3);
    private final List<String> complaints = new CopyOnWriteArrayList<>();

    DialerTest() throws IOException {
        peer.setSoTimeout(30_000);
    }

    @AfterEach
    void close() throws IOException {
        sockets.close();
        peer.close();
    }

    @Test
    void aPeerIsCalledAgainAfterNoSocketCouldBeMade() throws IOException {
        assumeTrue(Epoll.isAvailable());
        ChannelFactory<Channel> scarce = () -> {
            if (failuresLeft.getAndDecrement() > 0) {
                throw new ChannelException("Too many open files");
            }
            return new EpollSocketChannel();
        };

        keepCalling(
                new Bootstrap().group(sockets.loop).channelFactory(scarce).handler(new ChannelInboundHandlerAdapter()),
                Runnable::run);

        peer.accept().close();
        assertThat(complaints).hasSize(3).allMatch(line -> line.matches("cannot call node 0: .*Too many open files"));
    }

    @Test
    void aPeerIsCalledAgainAfterNoThreadCouldBeStarted() throws IOException {
        keepCalling(sockets.calls(_ -> {}), lookup -> {
            if (failuresLeft.getAndDecrement() > 0) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            lookup.run();
        });

        peer.accept().close();
        assertThat(complaints).anyMatch(line -> line.contains("unable to create native thread"));
    }

    @Test
    void smallPacketsAreKeptOnlyIfTheCallRightAfterAStallSucceeds() {
        var packets = new PacketSizes();
        packets.stalled(1, 0);
        packets.stalled(2, 0);
        for (int time = 0; time < PacketSizes.STALLS_FOR_A_TRIAL; time++) {
            packets.callFailed(3, true);
            packets.stalled(4, PacketSizes.NEW_LINK_MILLIS);
        }
        assertThat(List.of(1, 2, 3, 4)).allMatch(packets::areSmallTo);

        packets.linked(1, true);
        packets.callFailed(1, false);
        packets.callFailed(2, false);
        packets.linked(2, true);

        assertThat(packets.areSmallTo(1)).as("though it has been down since").isTrue();
        assertThat(packets.areSmallTo(2)).as("after an outage").isFalse();
    }

    @Test
    void aPeerThatWasOnlyPausedOrBusyKeepsItsLargePackets() {
        var packets = new PacketSizes();
        for (int time = 1; time < PacketSizes.STALLS_FOR_A_TRIAL; time++) {
            packets.stalled(1, PacketSizes.NEW_LINK_MILLIS);
            packets.callFailed(2, true);
            assertThat(List.of(1, 2)).noneMatch(packets::areSmallTo);
            packets.linked(1, true);
            packets.linked(2, true);
        }
    }

    private void keepCalling(Bootstrap calls, Executor lookups) {
        NodeKeys keys = NodeKeys.generate();
        List<Seat> seats = List.of(keys.seat(0, keys.nodeKey().publicKey(), address));
        Path none = Path.of("");
        var config = new NodeConfig(
                1,
                none,
                Optional.empty(),
                none,
                none,
                address,
                Optional.empty(),
                Privacy.OPEN,
                address,
                List.of(),
                Optional.empty(),
                Map.of(),
                1,
                true,
                0,
                0,
                0,
                1);
        var dialer = new Dialer(
                calls,
                sockets.loop,
                lookups,
                config,
                _ -> Optional.of(address.toString()),
                _ -> true,
                _ -> false,
                new Strangers(),
                complaints::add);
        sockets.loop.execute(() -> dialer.consider(0));
        sockets.loop.scheduleWithFixedDelay(() -> dialer.sweep(seats), 20, 20, MILLISECONDS);
    }
}
