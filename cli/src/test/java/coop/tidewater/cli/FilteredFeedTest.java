package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.wire.Encoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FilteredFeedTest {
    @Test
    void aNodeThatLeavesOutAPaymentIsNoticedAndPassedOver(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            var tables = new MirroredTables(
                    network.wallet().path().resolve("mirror.db").toString());
            network.succeeds("mirror --account bob --once");
            List.of(
                            "pay bob 1 --as alice",
                            "pay bob 2 --reference hidden --as alice",
                            "pay carol 3 --as alice",
                            "pay bob 4 --as alice")
                    .forEach(network::succeeds);
            var liar = HttpServer.create(
                    new InetSocketAddress("127.0.0.1", 0),
                    0,
                    "/v1/feed",
                    call -> relay(call, network, "\"amount\":2,"));
            liar.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            liar.start();
            try {
                String address = "127.0.0.1:" + liar.getAddress().getPort();
                assertThat(network.succeeds("mirror --account bob --once" + network.after(address)))
                        .contains(address, "left out an entry");
            } finally {
                liar.stop(0);
            }
            assertThat(tables.rows("select amount from lines order by position"))
                    .containsExactly("1", "2", "4");
            tables.requireProvedStatements(network);
        }
    }

    @Test
    void norCanOneLeaveOutAnyActionOfASpace(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder)) {
            List.of(
                            "space post 0 one --as carol",
                            "space post 0 two --as carol",
                            "pay bob 1 --as alice",
                            "space erase 0 --as carol",
                            "pay bob 2 --as alice")
                    .forEach(network::succeeds);

            for (long dropped : List.of(1L, 2L, 4L)) {
                var liar = HttpServer.create(
                        new InetSocketAddress("127.0.0.1", 0),
                        0,
                        "/v1/feed",
                        call -> relay(call, network, "{\"position\":" + dropped + ","));
                liar.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
                liar.start();
                var nodes = new ArrayList<>(network.wallet().network().nodes());
                nodes.addFirst(Endpoint.plain(liar.getAddress()));
                var faults = new ArrayList<LedgerException>();
                var positions = new ArrayList<Long>();
                try (var client = LedgerClient.of(network.wallet().network().id(), nodes, Patience.STANDARD);
                        var feed = LedgerFeed.about(
                                client, FeedCursor.after(client, 0), Set.of(1L), Set.of(0L), faults::add)) {
                    while (!positions.contains(5L)) {
                        feed.next().entries().forEach(entry -> positions.add(entry.position()));
                    }
                } finally {
                    liar.stop(0);
                }

                assertThat(positions).containsExactly(1L, 2L, 3L, 4L, 5L);
                assertThat(faults.getFirst()).hasMessageContaining("left out an entry");
            }
        }
    }

    @Test
    void aNodeWhoseAnswerIsNoHttpIsPassedOver(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder);
                var liar = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> answerAll(liar, "HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n"));
            network.succeeds("mirror --account bob --once --to @books.db");
            network.succeeds("pay bob 1 --as alice");
            network.succeeds(
                    "mirror --account bob --once --to @books.db" + network.after("127.0.0.1:" + liar.getLocalPort()));
            assertThat(new MirroredTables(folder.resolve("books.db").toString()).rows("select amount from lines"))
                    .containsExactly("1");
        }
    }

    private static void answerAll(ServerSocket server, String answer) {
        while (!server.isClosed()) {
            try (Socket client = server.accept()) {
                var _ = client.getInputStream().read(new byte[4096]);
                client.getOutputStream().write(answer.getBytes(UTF_8));
            } catch (IOException _) {
                // The test or the client has hung up.
            }
        }
    }

    @Test
    void aNodeThatGivesOneBlockAtATimeIsLeft(@TempDir Path folder) throws Exception {
        var dripped = new AtomicInteger();
        try (var network = new SmallNetwork(folder);
                var honest = network.wallet().clientOf(network.wallet().network(), Patience.STANDARD);
                var liar = new FalseNode(asked -> {
                    if (!(asked.request() instanceof Request.Blocks(long from))) {
                        return network.ask(asked);
                    }
                    dripped.incrementAndGet();
                    var reply = new Encoder();
                    new Frame.Reply(
                                    asked.tag(),
                                    new Response.Blocks(
                                            honest.blocks(from).join().subList(0, 1)))
                            .encode(reply);
                    return reply.toBytes();
                })) {
            network.succeeds("mirror --coop 0 --once");
            IntStream.rangeClosed(1, 30).forEach(amount -> network.succeeds("pay bob " + amount + " --as alice"));
            network.succeeds("mirror --coop 0 --once" + network.after(liar.listen()));
            assertThat(dripped).hasValueLessThan(10);
        }
    }

    private static void relay(HttpExchange call, SmallNetwork network, String dropped) throws IOException {
        URI feed = URI.create("http://" + network.config().api() + call.getRequestURI());
        try (call;
                var events =
                        new BufferedReader(new InputStreamReader(feed.toURL().openStream(), UTF_8))) {
            call.sendResponseHeaders(200, 0);
            for (String line; (line = events.readLine()) != null; ) {
                call.getResponseBody().write((line.contains(dropped) ? "" : line + "\n").getBytes(UTF_8));
                call.getResponseBody().flush();
            }
        }
    }

    @Test
    void aMemberOfAPrivateNetworkFollowsWhatIsTheirs(@TempDir Path folder) throws Exception {
        try (var network = new SmallNetwork(folder, true);
                var client = LedgerClient.of(
                        network.wallet().network().id(),
                        network.wallet().network().nodes(),
                        Patience.STANDARD)) {
            client.readAs(1, network.wallet().key("bob").secret());
            List.of("pay bob 1 --as alice", "pay carol 2 --as alice", "space post 0 hello --as carol")
                    .forEach(network::succeeds);
            FeedCursor start = FeedCursor.after(client, 0);
            var positions = new ArrayList<Long>();
            try (var feed = LedgerFeed.about(client, start, Set.of(1L), Set.of(0L), _ -> {})) {
                while (!positions.contains(3L)) {
                    feed.next().entries().forEach(entry -> positions.add(entry.position()));
                }
                network.stopFirst();
                network.succeeds("pay bob 4 --as alice");
                while (!positions.contains(4L)) {
                    feed.next().entries().forEach(entry -> positions.add(entry.position()));
                }
            }
            assertThat(positions).containsExactly(1L, 3L, 4L);
            try (var all = LedgerFeed.ofAll(client, start)) {
                assertThatThrownBy(all::next).matches(LedgerException::isDenial);
            }
        }
    }
}
