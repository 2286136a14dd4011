package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.node.api.PageBundle;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node that is asked first must neither end a client, nor keep it from the honest ones. */
@Timeout(300)
class HostileNodeTest {
    private static final int FALSE_HEADERS = 100_000;
    private static final int PING_BYTES = 16 << 20;

    private static SmallNetwork network;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        network = new SmallNetwork(folder);
    }

    @AfterAll
    static void stop() {
        network.close();
    }

    @Test
    void aSearchThatOneNodeDrawsOutGoesToAnother() throws IOException {
        var pages = new AtomicInteger();
        HttpServer liar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        liar.createContext("/v1/spaces", exchange -> {
            LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            byte[] page = ("{\"spaces\":[],\"next\":" + pages.incrementAndGet() + "}").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
            exchange.close();
        });
        liar.start();
        try {
            assertThat(network.succeeds("space find square"
                            + network.after("127.0.0.1:" + liar.getAddress().getPort())))
                    .contains("Town square");
        } finally {
            liar.stop(0);
        }
    }

    /** A limit in the guarantees: a host can tell a check from a visitor. */
    @Test
    void aHostThatGivesOnlyBrowsersAnotherPagePassesWithAWarning() throws IOException {
        HttpServer liar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        liar.createContext("/v1", exchange -> exchange.sendResponseHeaders(404, -1));
        for (PageBundle.Part part : PageBundle.Part.values()) {
            liar.createContext("/" + part.path().replaceFirst("\\?.*", ""), exchange -> {
                boolean isVisitor = String.valueOf(exchange.getRequestHeaders().getFirst("User-Agent"))
                        .startsWith("Mozilla");
                byte[] file = isVisitor ? "<script>steal()</script>".getBytes(US_ASCII) : part.contents();
                exchange.sendResponseHeaders(200, file.length);
                exchange.getResponseBody().write(file);
                exchange.close();
            });
        }
        liar.start();
        try {
            String said = new Terminal(network.folder)
                    .run(
                            "net",
                            "page check http://127.0.0.1:" + liar.getAddress().getPort())
                    .output();
            assertThat(said).contains("is the published one", "can still serve another to somebody else");
        } finally {
            liar.stop(0);
        }
    }

    @Test
    void anArchiveOutlivesANodeThatPingsAndNeverReads() throws Exception {
        try (var liar = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String line = "archive --listen " + Terminal.freePorts(1).api().getFirst()
                    + network.after("127.0.0.1:" + liar.getLocalPort());
            Process archive = network.process(line, "-Xmx256m", "-XX:+ExitOnOutOfMemoryError")
                    .start();
            try {
                ping(liar);
                assertThat(archive.waitFor(1, TimeUnit.SECONDS))
                        .as("the archive has ended")
                        .isFalse();
            } finally {
                archive.destroyForcibly().waitFor();
            }
        }
    }

    private static void ping(ServerSocket server) {
        try (Socket client = server.accept()) {
            var request = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII));
            String key = request.lines()
                    .filter(header -> header.toLowerCase(Locale.ROOT).startsWith("sec-websocket-key:"))
                    .findFirst()
                    .orElseThrow()
                    .split(": ", 2)[1];
            byte[] accept = MessageDigest.getInstance("SHA-1")
                    .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII));
            client.getOutputStream()
                    .write(("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                                    + "Sec-WebSocket-Accept: "
                                    + Base64.getEncoder().encodeToString(accept) + "\r\n\r\n")
                            .getBytes(US_ASCII));
            var pings = new byte[1 << 16];
            for (int at = 0; at < pings.length; at += 2) {
                pings[at] = (byte) 0x89;
            }
            for (int sent = 0; sent < PING_BYTES; sent += pings.length) {
                client.getOutputStream().write(pings);
            }
            // The client hangs up when it comes to this, or ends before it does.
            client.getOutputStream().write(new byte[] {(byte) 0x82, 1, 99});
            while (true) {
                client.getOutputStream().write(pings);
            }
        } catch (IOException | NoSuchAlgorithmException hungUp) {
            // As the client should.
        }
    }

    @Test
    void falseHeadersDoNotHoldUpTheCommand() {
        network.succeeds("pay carol 25 --as steward");
        byte[] flood = falseHeaders(network.wallet().network());
        try (var liar = new FalseNode(_ -> flood)) {
            var command = CompletableFuture.supplyAsync(
                    () -> network.succeeds("balance carol" + network.after(liar.listen())));
            assertThat(command).succeedsWithin(60, TimeUnit.SECONDS).asString().contains("has 1,025 credits");
        }
    }

    /** A true certificate under a header that it does not sign, again and again: about 25 MB. */
    private static byte[] falseHeaders(Wallet.Network network) {
        try (var client = LedgerClient.of(network.id(), network.nodes(), Patience.STANDARD)) {
            Anchor real = client.answer(new Query.OfAccount(1)).join().anchor();
            BlockHeader h = real.header();
            var forged = new BlockHeader(
                    h.height() + 1,
                    h.epoch(),
                    h.round(),
                    h.position(),
                    h.actionCount(),
                    h.timeMillis(),
                    h.previous(),
                    h.actionsRoot(),
                    h.bodyHash(),
                    h.stateRoot(),
                    h.eventsHash(),
                    h.nextRoster());
            var frames = new Encoder();
            new Frame.Founding(client.verifier().genesis().orElseThrow()).encode(frames);
            for (int i = 0; i < FALSE_HEADERS; i++) {
                new Frame.At(new Anchor(forged, real.certificate())).encode(frames);
            }
            return frames.toBytes();
        }
    }

    @Test
    void aStatementComesThoughTheFirstNodeDripsIt() throws Exception {
        Files.writeString(network.folder.resolve("rows.csv"), "account,credits\n" + "1-95,1\n".repeat(1000));
        network.succeeds("pay @rows.csv --as alice --node " + network.config().api());
        LinePage whole = linesOfBob();
        var pages = new AtomicInteger();
        try (var liar = new FalseNode(asked -> {
                    if (!(asked.request() instanceof Request.Lines lines)) {
                        return network.ask(asked);
                    }
                    pages.incrementAndGet();
                    var reply = new Encoder();
                    new Frame.Reply(asked.tag(), new Response.Lines(lastLineOf(whole, lines))).encode(reply);
                    return reply.toBytes();
                });
                var client = LedgerClient.of(
                        network.wallet().network().id(),
                        List.of(
                                Endpoint.parse(liar.listen()),
                                network.wallet().network().nodes().getFirst()),
                        // So that it is never left for being slow.
                        new Patience(Duration.ofSeconds(60), Duration.ofSeconds(120)))) {
            assertThat(Statement.of(client, 1, Statement.Period.ALL).entries()).hasSize(1000);
            assertThat(pages.get()).isLessThan(10);
        }
    }

    private static LinePage linesOfBob() throws Exception {
        byte[] frames = network.ask(new Request.Tagged(0, new Request.Lines(1, LineChain.EMPTY, 0, 1000)));
        return ((Response.Lines) ((Frame.Reply) Frame.decode(new Decoder(frames), null)).response()).page();
    }

    private static LinePage lastLineOf(LinePage whole, Request.Lines asked) {
        LinePage before = whole.through(asked.end().position() - 1);
        byte[] upTo = whole.through(asked.end().position()).lines();
        return new LinePage(before.walk(_ -> {}), Arrays.copyOfRange(upTo, before.lines().length, upTo.length));
    }
}
