package coop.tidewater.lab.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.lab.wan.NetworkState.Slowdown;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Times are only ever bounded from below here: a slow machine can make bytes later, never earlier. */
@Timeout(60)
class ProxyTest {
    private final Proxy proxy = new Proxy(8, NetworkState.calm(true), new SplittableRandom(1));
    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

    ProxyTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        proxy.close();
        server.close();
    }

    @Test
    void aRoundTripTakesTheSitesTime() throws IOException {
        try (Socket caller = call(0, 7);
                Socket callee = server.accept()) {
            long began = System.nanoTime();
            caller.getOutputStream().write(1);
            callee.getOutputStream().write(callee.getInputStream().read());
            assertThat(caller.getInputStream().read()).isEqualTo(1);
            assertThat(since(began)).isGreaterThan(Duration.ofMillis(150));
        }
    }

    @Test
    void aSlowLossyLinkDeliversEveryByteInOrderNoFasterThanItsCap() throws Exception {
        proxy.impose(new NetworkState(false, Map.of(0, new Slowdown(5, 0.02, 16)), List.of()));
        byte[] sent = new byte[1_000_000];
        new SplittableRandom(2).nextBytes(sent);
        try (Socket caller = call(0, 1);
                Socket callee = server.accept();
                var writer = Executors.newSingleThreadExecutor()) {
            long began = System.nanoTime();
            var written = writer.submit(() -> {
                caller.getOutputStream().write(sent);
                caller.shutdownOutput();
                return sent.length;
            });
            assertThat(callee.getInputStream().readAllBytes())
                    .hasSize(written.get())
                    .isEqualTo(sent);
            assertThat(since(began)).isGreaterThan(Duration.ofMillis(450));
        }
    }

    @Test
    void aPartitionPassesNothingUntilItHeals() throws IOException {
        proxy.impose(new NetworkState(false, Map.of(), List.of(Set.of(0))));
        try (Socket caller = call(0, 1)) {
            caller.getOutputStream().write(7);
            server.setSoTimeout(200);
            assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
            proxy.impose(NetworkState.calm(false));
            server.setSoTimeout(0);
            try (Socket callee = server.accept()) {
                assertThat(callee.getInputStream().read()).isEqualTo(7);
            }
        }
    }

    @Test
    void clientsReachBothSidesOfAPartition() {
        NetworkState split = new NetworkState(true, Map.of(), List.of(Set.of(0, 1, 2)));
        assertThat(split.isCut(NetworkState.CLIENTS, 0)).isFalse();
        assertThat(split.largestConnected(7, Set.of())).isEqualTo(4);
        assertThat(split.largestConnected(7, Set.of(5, 6))).isEqualTo(3);
    }

    private Socket call(int from, int to) throws IOException {
        InetSocketAddress door = proxy.open(from, to, (InetSocketAddress) server.getLocalSocketAddress());
        return new Socket(door.getAddress(), door.getPort());
    }

    private static Duration since(long beganNanos) {
        return Duration.ofNanos(System.nanoTime() - beganNanos);
    }
}
