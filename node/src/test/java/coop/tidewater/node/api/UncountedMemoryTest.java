package coop.tidewater.node.api;

import static coop.tidewater.node.api.RawClient.frame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.http.NettyThread;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ways in which a client without a key could make a node hold many times what it counted against its budget. */
@Timeout(120)
class UncountedMemoryTest {
    private static final long MEMORY_BYTES = 8 << 20;
    private static final ApiBudget BUDGET = new ApiBudget(MEMORY_BYTES, 512, Long.MAX_VALUE, () -> 0, () -> false);
    private static final long IDLE_NANOS = 15_000_000;
    private static final int FIRST_FRAGMENT = 0x02;
    private static final int NEXT_FRAGMENT = 0x00;
    private static final int LAST_FRAGMENT = 0x80;
    private static final int MESSAGE = 0x82;
    private static final int PING = 0x89;

    private final List<RawClient> hostile = new ArrayList<>();
    private ScriptedNode node;
    private Optional<SSLContext> device = Optional.empty();

    private interface Attack {
        void on(RawClient client) throws IOException;
    }

    @AfterEach
    void stop() throws IOException {
        for (RawClient client : hostile) {
            client.socket().setSoLinger(true, 0);
            client.close();
        }
        if (node != null) {
            node.close();
        }
    }

    @Test
    void pingsWhosePongsAreNeverRead() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        String pings = (frame(PING, "").repeat(500) + frame(MESSAGE, "")).repeat(300);
        assertWithinTheBudget(6, client -> {
            client.socket().setReceiveBufferSize(1_024);
            client.socket().setSendBufferSize(2 << 20);
            client.openStream().send(pings);
        });
    }

    @Test
    void emptyHeaders() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        assertWithinTheBudget(200, client -> client.send("GET / HTTP/1.1\r\n" + "a:\r\n".repeat(2_700)));
    }

    @Test
    void chunksOfOneByte() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        String body = "POST /v1/batch HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(1_000);
        assertWithinTheBudget(300, client -> client.send(body));
    }

    @Test
    void fragmentsOfOneByte() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        String fragments =
                frame(FIRST_FRAGMENT, "x") + frame(NEXT_FRAGMENT, "x").repeat(1_000);
        assertWithinTheBudget(300, client -> client.openStream().send(fragments));
    }

    @Test
    void tlsRecordsOfOneByte(@TempDir Path folder) throws Exception {
        var certificate = new TestCertificate(folder);
        node = new ScriptedNode(8, Optional.of(certificate.files), BUDGET);
        device = Optional.of(certificate.newDevice("TLSv1.3"));
        assertWithinTheBudget(10, client -> {
            client.openStream().send(frame(MESSAGE, "x".repeat(200_000)).substring(0, 14));
            for (int record = 0; record < 20_000; record++) {
                client.send("x");
            }
        });
    }

    @Test
    void idleConnectionsThatOnceHadLongAnswers() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        node.order(List.of(node.sign(0, Operation.Publish.unsalted(ScriptedNode.SQUARE, new byte[16_000]))));
        byte[] reads = RawClient.batch(Collections.nCopies(5, new Request.Read(new Query.OfPost(1), 0)));
        assertWithinTheBudget(300, client -> {
            client.openStream().send(frame(MESSAGE, new String(reads, ISO_8859_1)));
            client.socket().getInputStream().skipNBytes(5 * 16_000);
        });
    }

    @Test
    void aMessageThatIsDecodedAfterTheCloseDoesNotKeepItsConnection() throws IOException {
        node = new ScriptedNode(8, Optional.empty(), BUDGET);
        String status = new String(RawClient.batch(List.of(new Request.Status())), ISO_8859_1);
        for (int call = 0; call < 20; call++) {
            RawClient client = connect().openStream();
            client.send(frame(FIRST_FRAGMENT, "x".repeat(Request.MAX_MESSAGE_BYTES - 1)));
            client.send(frame(PING, "")).socket().getInputStream().skipNBytes(2);
            assertThat(client.send(frame(LAST_FRAGMENT, "xx") + frame(MESSAGE, status))
                            .status())
                    .isZero();
        }

        var metrics = URI.create("http://127.0.0.1:" + node.api.address().getPort() + "/metrics")
                .toURL();
        try (var text = metrics.openStream()) {
            assertThat(new String(text.readAllBytes(), ISO_8859_1)).contains("commons_api_connections 1.0");
        }
    }

    @Test
    void aJobIsLetGoWhenItsConnectionClosesThoughItsTurnIsFarOff() throws Exception {
        var loop = new DefaultEventLoop();
        var scheduler = new FairScheduler(System::nanoTime, _ -> {}, 0);
        WeakReference<Source> closed = loop.submit(() -> {
                    var source = new Source(
                            new Source.Home(InetAddress.getLoopbackAddress(), System::nanoTime),
                            new NettyThread(loop, System::nanoTime));
                    scheduler.schedule(source, source.path(), () -> 0, () -> {});
                    source.cancelJobs();
                    return new WeakReference<>(source);
                })
                .get();
        loop.submit(System::gc).get();
        loop.shutdownGracefully();

        assertThat(closed.get()).isNull();
        Reference.reachabilityFence(scheduler);
    }

    private void assertWithinTheBudget(int clients, Attack attack) throws IOException {
        assertThat(connect().get("/v1/status").status()).isEqualTo(200);
        long bytesBefore = heapInUse();
        for (int client = 0; client < clients; client++) {
            try {
                attack.on(connect());
            } catch (IOException hungUpOn) {
                // That is one way to keep within it.
            }
        }
        awaitIdleIoThread();
        assertThat(connect().get("/v1/status").status()).isEqualTo(200);

        assertThat(heapInUse() - bytesBefore).isLessThan(2 * MEMORY_BYTES);
    }

    /** By then it has decoded all that it will. */
    private static void awaitIdleIoThread() {
        for (long before = -IDLE_NANOS; ioThreadNanos() - before >= IDLE_NANOS; ) {
            before = ioThreadNanos();
            LockSupport.parkNanos(10 * IDLE_NANOS);
        }
    }

    private static long ioThreadNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("api-io"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private RawClient connect() throws IOException {
        RawClient plain = RawClient.from(hostile.size(), 0, node.api.address());
        hostile.add(device.isPresent() ? TestCertificate.secure(plain, device.get()) : plain);
        return hostile.getLast();
    }

    private static long heapInUse() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
