package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.RawClient;
import coop.tidewater.node.api.TestCertificate;
import coop.tidewater.node.config.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** It needs some 17,000 open files itself. */
@Tag("long")
@Isolated("each visitor waits for several threads in turn, so busy cores slow it many times over")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VisitorsTest {
    private static final int OPEN_FILES = 5_000;
    private static final int VISITORS = 15_000;
    private static final int VISITORS_AT_ONCE = 8;
    private static final int HOSTS_PER_PREFIX = 250;
    private static final int FLOODERS_PREFIX = 1_000;
    private static final int FLOODERS_SOCKETS = 1_500;

    private final Queue<Socket> neverClosed = new ConcurrentLinkedQueue<>();
    private final AtomicLong hellosSent = new AtomicLong();
    private volatile boolean isOver;

    @Test
    void aNodeWithFewOpenFilesServesEveryVisitorDuringAFloodOfHandshakes(@TempDir Path folder) throws Exception {
        var certificate = new TestCertificate(folder);
        try (var network = new TestNetwork(folder.resolve("network"), 4);
                var threads = Executors.newFixedThreadPool(VISITORS_AT_ONCE + 1)) {
            Path config = network.node(0).configFile();
            Files.writeString(
                    config,
                    "tls-certificate = %s%ntls-key = %s%n"
                            .formatted(certificate.files.certificate(), certificate.files.key()),
                    StandardOpenOption.APPEND);
            InetSocketAddress node = NodeConfig.read(config).api().resolve();
            network.startWithOpenFiles(0, OPEN_FILES, 2_000);
            network.start(1, 2, 3);
            while (!isServing(node, certificate)) {
                Thread.sleep(100);
            }

            Future<?> flood = threads.submit(() -> flood(node, certificate));
            var waitsMillis = new ArrayList<Long>();
            try {
                List<Callable<Long>> visits = IntStream.range(0, VISITORS)
                        .<Callable<Long>>mapToObj(visitor -> () -> visit(visitor, node, certificate))
                        .toList();
                for (Future<Long> visit : threads.invokeAll(visits)) {
                    waitsMillis.add(visit.get());
                }
            } finally {
                isOver = true;
                for (Socket socket : neverClosed) {
                    socket.close();
                }
            }
            flood.get();

            waitsMillis.sort(null);
            System.out.printf(
                    "%d visitors beside %d hellos: p50 %d ms, p99 %d ms, longest %d ms%n",
                    VISITORS,
                    hellosSent.get(),
                    waitsMillis.get(VISITORS / 2),
                    waitsMillis.get(VISITORS / 100 * 99),
                    waitsMillis.getLast());
            assertThat(network.outputOf(0)).doesNotContain("open files", "ERROR");
        }
    }

    private static boolean isServing(InetSocketAddress node, TestCertificate certificate) throws Exception {
        try (RawClient probe = TestCertificate.secure(RawClient.from(0, 0, node), certificate.newDevice("TLS"))) {
            return probe.get("/ready").status() == 200;
        } catch (IOException notYetListening) {
            return false;
        }
    }

    /** Returns how long it took. */
    private long visit(int visitor, InetSocketAddress node, TestCertificate certificate) throws Exception {
        long startNanos = System.nanoTime();
        RawClient plain = RawClient.from(visitor / HOSTS_PER_PREFIX, visitor % HOSTS_PER_PREFIX, node);
        neverClosed.add(plain.socket());
        RawClient device = TestCertificate.secure(plain, certificate.newDevice("TLS"));
        assertThat(device.get("/v1/accounts/0").status())
                .as("visitor %d", visitor)
                .isEqualTo(200);
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** One recorded hello costs its sender nothing, and the node a key exchange and a signature each time. */
    private long flood(InetSocketAddress node, TestCertificate certificate) throws Exception {
        SSLEngine engine = certificate.newDevice("TLS").createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), record);
        byte[] hello = Arrays.copyOf(record.array(), record.position());
        var held = new ArrayDeque<RawClient>();
        while (!isOver || !held.isEmpty()) {
            if (isOver || held.size() == FLOODERS_SOCKETS) {
                held.getFirst().socket().setSoLinger(true, 0);
                held.removeFirst().close();
            } else {
                held.add(
                        RawClient.from(FLOODERS_PREFIX, (int) (hellosSent.incrementAndGet() % HOSTS_PER_PREFIX), node));
                try {
                    held.getLast().socket().getOutputStream().write(hello);
                } catch (IOException hungUp) {
                    // The next will do as well.
                }
            }
        }
        return hellosSent.get();
    }
}
