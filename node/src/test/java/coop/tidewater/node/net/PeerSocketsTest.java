package coop.tidewater.node.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PeerSocketsTest {
    @Test
    void aLinkUsesBbrWhateverItsSocketBeganWith() throws Exception {
        assumeTrue(Epoll.isAvailable()
                && Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_allowed_congestion_control"))
                        .getFirst()
                        .contains("bbr"));
        try (var sockets = new PeerSockets();
                var peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Channel call = sockets.calls(_ -> {})
                    .option(PeerSockets.TCP_CONGESTION, ByteBuffer.wrap(Arrays.copyOf("reno".getBytes(US_ASCII), 16)))
                    .connect(peer.getLocalSocketAddress())
                    .sync()
                    .channel();

            ByteBuffer name = sockets.loop
                    .submit(() -> call.config().getOption(PeerSockets.TCP_CONGESTION))
                    .get();

            assertThat(US_ASCII.decode(name.clear()).toString().trim()).isEqualTo("bbr");
        }
    }
}
