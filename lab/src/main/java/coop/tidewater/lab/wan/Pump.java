package coop.tidewater.lab.wan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * One thread's share of the connections. It polls once a tick and never waits on a socket: waking for each of tens of
 * thousands of messages a second would cost more than carrying them, and the senders would pay for the wake-ups.
 */
final class Pump implements Runnable {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_PIECE_BYTES = 256 << 10;
    private static final System.Logger LOG = System.getLogger(Pump.class.getName());

    private final Selector selector = Selector.open();
    private final ByteBuffer scratch = ByteBuffer.allocateDirect(MAX_PIECE_BYTES);
    private final List<ProxiedConnection> connections = new ArrayList<>();
    private final Supplier<NetworkState> newestConditions;
    private final RandomGenerator random;
    private final Histogram tickMicros;
    private NetworkState conditions;
    private volatile boolean isStopping;

    Pump(Supplier<NetworkState> newestConditions, RandomGenerator random, Histogram tickMicros) throws IOException {
        this.newestConditions = newestConditions;
        this.conditions = newestConditions.get();
        this.random = random;
        this.tickMicros = tickMicros;
    }

    void serve(Door door) throws IOException {
        door.listener().register(selector, SelectionKey.OP_ACCEPT, door);
    }

    void stop() {
        isStopping = true;
    }

    @Override
    public void run() {
        try (selector) {
            for (long began = System.nanoTime(); !isStopping; ) {
                tick(began);
                LockSupport.parkNanos(began + TICK_NANOS - System.nanoTime());
                long now = System.nanoTime();
                tickMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(now - began));
                began = now;
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } finally {
            connections.forEach(ProxiedConnection::close);
        }
    }

    private void tick(long nowNanos) throws IOException {
        NetworkState newest = newestConditions.get();
        if (!newest.equals(conditions)) {
            conditions = newest;
            connections.forEach(connection -> connection.follow(newest));
        }
        selector.selectNow(key -> {
            if (key.attachment() instanceof Pipe pipe) {
                pipe.take(nowNanos, scratch, random);
            } else {
                accept((Door) key.attachment());
            }
        });
        connections.removeIf(connection -> connection.advance(nowNanos, selector));
    }

    private void accept(Door door) {
        try {
            SocketChannel caller = door.listener().accept();
            if (caller != null) {
                connections.add(new ProxiedConnection(door, caller, conditions));
            }
        } catch (IOException failure) {
            LOG.log(System.Logger.Level.WARNING, "the proxy could not take a connection: " + failure);
        }
    }
}
