package coop.tidewater.lab.wan;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * A network between processes on one machine, made of TCP relays on loopback: delay, caps on each node's bandwidth,
 * partitions, and loss as the stall that TCP turns it into. It does not model congestion windows.
 */
public final class Proxy implements AutoCloseable {
    private static final int NODES_PER_PUMP = 12;

    private final List<Pump> pumps = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final List<Door> doors = new ArrayList<>();
    private final Map<Integer, Door.End> ends = new HashMap<>();
    private final Histogram tickMicros = new ConcurrentHistogram(2);
    private volatile NetworkState conditions;

    public Proxy(int nodes, NetworkState initial, SplittableRandom random) throws IOException {
        conditions = initial;
        for (int index = 0; index < Math.ceilDiv(nodes, NODES_PER_PUMP); index++) {
            pumps.add(new Pump(() -> conditions, random.split(), tickMicros));
            threads.add(Thread.ofPlatform().name("proxy-" + index).daemon().start(pumps.getLast()));
        }
    }

    /** An address at which {@code from}, a node or {@link NetworkState#CLIENTS}, reaches {@code to}'s {@code target}. */
    public InetSocketAddress open(int from, int to, InetSocketAddress target) throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open();
        Door door = new Door(
                listener, ends.computeIfAbsent(from, Door.End::new), ends.computeIfAbsent(to, Door.End::new), target);
        doors.add(door);
        listener.setOption(StandardSocketOptions.SO_RCVBUF, ProxiedConnection.RECEIVE_BUFFER_BYTES)
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .configureBlocking(false);
        pumps.get(doors.size() % pumps.size()).serve(door);
        return (InetSocketAddress) listener.getLocalAddress();
    }

    public NodeLink linkOf(int node) {
        return new NodeLink(ends.computeIfAbsent(node, Door.End::new), () -> conditions);
    }

    public void impose(NetworkState newConditions) {
        conditions = newConditions;
    }

    /** The time from one poll to the next. Well over a millisecond means that the proxy itself added delay. */
    public double tickP99Millis() {
        return tickMicros.copy().getValueAtPercentile(99) / 1e3;
    }

    @Override
    public void close() {
        pumps.forEach(Pump::stop);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
        doors.forEach(door -> closeQuietly(door.listener()));
    }

    static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // Nothing is left to save.
        }
    }
}
