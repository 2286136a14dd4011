package coop.tidewater.lab.wan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Is the proxy the limit? 64 ends all-to-all, 20 small messages a second each way, timed against the sites' delay. */
final class ProxyBenchmark {
    private static final int NODES = 64;
    private static final int THREADS = 4;
    private static final int MESSAGE_BYTES = 256;
    private static final long GAP_NANOS = 50_000_000;
    private static final long WARM_UP_NANOS = 3_000_000_000L;
    private static final long MEASURED_NANOS = 10_000_000_000L;

    private record End(SocketChannel socket, long delayNanos, ByteBuffer received) {}

    private ProxyBenchmark() {}

    static void main() throws IOException {
        Histogram excessMicros = new ConcurrentHistogram(3);
        try (Proxy proxy = new Proxy(NODES, NetworkState.calm(true), new SplittableRandom(1))) {
            List<End> ends = connect(proxy);
            long began = System.nanoTime();
            try (var threads = Executors.newFixedThreadPool(THREADS)) {
                IntStream.range(0, THREADS)
                        .forEach(part -> threads.execute(() -> chatter(
                                ends.subList(part * ends.size() / THREADS, (part + 1) * ends.size() / THREADS),
                                began,
                                excessMicros)));
            }
            long proxyNanos = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().startsWith("proxy-"))
                    .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                    .sum();
            System.out.printf(
                    "%.0f messages/s on %.2f cores; beyond the sites' delay: p50 %.1f ms, p99 %.1f ms; tick p99 %.1f ms%n",
                    excessMicros.getTotalCount() * 1e9 / MEASURED_NANOS,
                    (double) proxyNanos / (System.nanoTime() - began),
                    excessMicros.getValueAtPercentile(50) / 1e3,
                    excessMicros.getValueAtPercentile(99) / 1e3,
                    proxy.tickP99Millis());
        }
    }

    private static List<End> connect(Proxy proxy) throws IOException {
        List<End> ends = new ArrayList<>();
        try (var server = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            for (int from = 0; from < NODES; from++) {
                for (int to = 0; to < from; to++) {
                    var caller = SocketChannel.open(proxy.open(from, to, (InetSocketAddress) server.getLocalAddress()));
                    for (SocketChannel socket : List.of(caller, server.accept())) {
                        socket.setOption(StandardSocketOptions.TCP_NODELAY, true)
                                .configureBlocking(false);
                        ends.add(new End(
                                socket,
                                Sites.roundTripMillis(from, to) * 500_000L,
                                ByteBuffer.allocate(MESSAGE_BYTES)));
                    }
                }
            }
        }
        return ends;
    }

    private static void chatter(List<End> ends, long began, Histogram excessMicros) {
        try (Selector selector = Selector.open()) {
            for (End end : ends) {
                end.socket().register(selector, SelectionKey.OP_READ, end);
            }
            ByteBuffer message = ByteBuffer.allocateDirect(MESSAGE_BYTES);
            for (long sent = 0;
                    System.nanoTime() < began + WARM_UP_NANOS + MEASURED_NANOS;
                    LockSupport.parkNanos(200_000)) {
                for (; began + sent * GAP_NANOS / ends.size() < System.nanoTime(); sent++) {
                    ends.get((int) (sent % ends.size()))
                            .socket()
                            .write(message.clear().putLong(0, System.nanoTime()));
                }
                selector.selectNow();
                for (SelectionKey key : selector.selectedKeys()) {
                    End end = (End) key.attachment();
                    end.socket().read(end.received());
                    if (!end.received().hasRemaining()) {
                        long excessNanos =
                                System.nanoTime() - end.received().clear().getLong(0) - end.delayNanos();
                        if (System.nanoTime() > began + WARM_UP_NANOS) {
                            excessMicros.recordValue(Math.max(0, excessNanos / 1000));
                        }
                    }
                }
                selector.selectedKeys().clear();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
