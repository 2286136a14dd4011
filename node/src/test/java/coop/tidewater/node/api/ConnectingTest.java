package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.client.transport.HttpGet;
import coop.tidewater.protocol.api.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What lies between a client and a node: names, ports and proxies. */
@Timeout(120)
class ConnectingTest extends OverHttp {
    private Response.Status statusAt(String address) {
        try (var own = new Transport(1)) {
            return own.connect(Endpoint.parse(address), new Verifier(node.network))
                    .status()
                    .join();
        }
    }

    @Test
    void aNodeIsFoundAtTheSecondAddressOfItsName() throws IOException {
        String address = "twice.test:" + node.api.address().getPort();

        assertThat(statusAt(address).node().isServing()).isTrue();
        assertThat(HttpGet.from(Endpoint.parse(address), "/health", 1_000, Duration.ofMinutes(1)))
                .isPresent();
    }

    @Test
    void tlsToAPlainPortIsExplained() {
        assertThatThrownBy(
                        () -> statusAt("https://127.0.0.1:" + node.api.address().getPort()))
                .hasMessageEndingWith("that port does not speak TLS; name it without https://");
    }

    @ParameterizedTest
    @CsvSource({"400, pass WebSockets on", "502, cannot reach the node behind it"})
    void aProxysRefusalIsExplained(int status, String advice) throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var proxy = HttpServer.create(anyPort, 0, "/", HttpHandlers.of(status, new Headers(), "no"));
        proxy.start();
        try {
            assertThatThrownBy(() -> statusAt("127.0.0.1:" + proxy.getAddress().getPort()))
                    .hasMessageContaining(advice);
        } finally {
            proxy.stop(0);
        }
    }
}
