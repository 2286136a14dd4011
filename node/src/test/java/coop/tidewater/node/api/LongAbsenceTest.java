package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The only node that gives a feed takes longer than the client's patience to come to the space's next action. */
@Timeout(300)
class LongAbsenceTest {
    private static final int BLOCKS = 700;

    @Test
    void theFeedOfASpaceGetsThere() throws Exception {
        try (var node = new ScriptedNode()) {
            node.timeMillis = System.currentTimeMillis();
            long space = node.order(List.of(node.sign(0, new Operation.CreateSpace("Garden", true))))
                    .receipt(0)
                    .outcome()
                    .created()
                    .orElseThrow();
            for (int block = 0; block < BLOCKS; block++) {
                node.order(List.of(node.payment(2)));
            }
            node.timeMillis = System.currentTimeMillis();
            long joined = node.order(List.of(node.sign(3, new Operation.Join(space))))
                    .receipt(0)
                    .position();
            try (ServerSocket link = slowLinkTo(node.api.address());
                    var client =
                            new LedgerClient(node.network, List.of((InetSocketAddress) link.getLocalSocketAddress()));
                    var feed =
                            LedgerFeed.about(client, FeedCursor.after(client, 1), Set.of(), Set.of(space), _ -> {})) {
                var positions = new ArrayList<Long>();
                // A starved machine may be too slow for the first tries.
                for (int failures = 0; positions.isEmpty() && failures < 5; ) {
                    try {
                        feed.next().entries().forEach(entry -> positions.add(entry.position()));
                    } catch (CompletionException _) {
                        failures++;
                    }
                }

                assertThat(positions).containsExactly(joined);
            }
        }
    }

    private static ServerSocket slowLinkTo(InetSocketAddress node) throws IOException {
        var link = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> serve(link, node));
        return link;
    }

    private static void serve(ServerSocket link, InetSocketAddress node) {
        try {
            while (!link.isClosed()) {
                Socket near = link.accept();
                var far = new Socket(node.getAddress(), node.getPort());
                Thread.startVirtualThread(() -> pass(near, far));
                Thread.startVirtualThread(() -> pass(far, near));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    /** A line of the feed takes a while. */
    private static void pass(Socket from, Socket to) {
        try (from;
                to) {
            var bytes = new byte[512];
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                to.getOutputStream().write(bytes, 0, count);
                if (new String(bytes, 0, count, UTF_8).contains("id: ")) {
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                }
            }
        } catch (IOException _) {
            // One end has hung up.
        }
    }
}
