package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ClosingTest {
    @Test
    void aRequestThatBeginsWhileTheClientClosesDoesNotStayOpen() throws Exception {
        var requests = new ArrayList<CompletableFuture<?>>();
        try (var silentNode = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            var address = new InetSocketAddress(silentNode.getInetAddress(), silentNode.getLocalPort());
            for (int race = 0; race < 10; race++) {
                var client = new LedgerClient(Hash.ZERO, List.of(address));
                requests.add(client.receipt(Hash.ZERO));
                Thread closer = Thread.ofPlatform().start(client::close);
                for (int more = 0; more < 500 && closer.isAlive(); more++) {
                    requests.add(client.receipt(Hash.ZERO));
                    LockSupport.parkNanos(20_000);
                }
                closer.join();
            }

            assertThat(CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                            .handle((_, _) -> true))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
