package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.http.ApiTls;
import coop.tidewater.node.api.http.TlsHandshake;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.api.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real handshakes in memory, on a pool with room for one at a time. Each of its turns is charged the same. */
class HandshakeOrderTest {
    private static final int CROWD = 100;

    private final ScriptedNode node = new ScriptedNode();
    private final OneThreadDoor door = new OneThreadDoor(node);
    private final AtomicLong ticks = new AtomicLong();
    private final List<Device> devices = new ArrayList<>();
    private final List<Device> turns = new ArrayList<>();
    private final FairScheduler pool = new FairScheduler(ticks::incrementAndGet, door::post, 1);
    private final SslContext trusting = SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    private final ApiTls tls;

    HandshakeOrderTest(@TempDir Path folder) throws Exception {
        tls = new ApiTls(new TestCertificate(folder).files);
    }

    @AfterEach
    void close() {
        devices.forEach(Device::close);
        node.close();
    }

    @Test
    void oneThatHasBeenAnsweredDoesNotWaitBehindACrowdOfNewcomers() throws Exception {
        var begun = new Device(0, 1);
        begun.sendFlight();
        door.runUntilIdle();
        turns.clear();
        for (int prefix = 1; prefix <= CROWD; prefix++) {
            new Device(prefix, 1).sendFlight();
        }

        begun.sendFlight();
        door.runUntil(() -> begun.atTheNode.pipeline().get(SslHandler.class) != null);

        assertThat(turns).as("newcomers that were answered first").hasSizeLessThan(4);
        door.runUntilIdle();
        assertThat(turns).containsAll(devices.subList(1, CROWD + 1));
    }

    @Test
    void aNewcomerDoesNotWaitBehindAnotherPrefixsFlood() throws Exception {
        for (int host = 1; host <= CROWD; host++) {
            new Device(1, host).sendFlight();
        }
        var newcomer = new Device(2, 1);

        newcomer.sendFlight();
        door.runUntilIdle();

        assertThat(turns.indexOf(newcomer)).isBetween(0, 3);
    }

    private final class Device extends OneThreadDoor.Wire {
        private final EmbeddedChannel own = new EmbeddedChannel(trusting.newHandler(ByteBufAllocator.DEFAULT));
        private final EmbeddedChannel atTheNode;

        Device(int prefix, int host) throws UnknownHostException {
            var address = InetAddress.getByAddress(new byte[] {10, 0, (byte) prefix, (byte) host});
            atTheNode = new EmbeddedChannel(new TlsHandshake(door.connect(address, this), pool, tls)) {
                @Override
                protected void handleOutboundMessage(Object flight) {
                    if (!turns.contains(Device.this)) {
                        turns.add(Device.this);
                    }
                    super.handleOutboundMessage(flight);
                }
            };
            devices.add(this);
        }

        void sendFlight() {
            for (Object answer; (answer = atTheNode.readOutbound()) != null; ) {
                own.writeInbound(answer);
            }
            atTheNode.writeInbound(Unpooled.wrappedBuffer(own.outboundMessages().toArray(ByteBuf[]::new)));
            own.outboundMessages().clear();
        }

        @Override
        public void write(Ticket ticket, Response response) {}

        void close() {
            own.finishAndReleaseAll();
            atTheNode.finishAndReleaseAll();
        }
    }
}
