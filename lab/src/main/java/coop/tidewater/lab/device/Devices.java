package coop.tidewater.lab.device;

import coop.tidewater.client.Verifier;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.protocol.crypto.SigningKey;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** All of a share's devices, spread over a few threads, with as many sockets between them as this process can spare. */
public final class Devices implements AutoCloseable {
    private static final int MAX_THREADS = 16;

    private final EventLoopGroup threads;
    private final List<DevicePool> pools;
    private final boolean signForVisits;

    /** @param keys the members', if each device is to sign for its visit */
    private final Verifier verifier;

    public Devices(Verifier verifier, Optional<IntFunction<SigningKey>> keys, Traffic traffic, int sockets) {
        this.verifier = verifier;
        int count = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        threads = new MultiThreadIoEventLoopGroup(
                count, new DefaultThreadFactory("device", true), NioIoHandler.newFactory());
        signForVisits = keys.isPresent();
        SslContext tls = BenchTls.nativeContext();
        pools = Stream.generate(() -> new DevicePool(threads.next(), tls, verifier, keys, traffic, sockets / count))
                .limit(count)
                .toList();
    }

    public Verifier verifier() {
        return verifier;
    }

    public boolean signForVisits() {
        return signForVisits;
    }

    /** From any thread. */
    public void send(DeviceRequest request) {
        pools.get(request.member() % pools.size()).send(request);
    }

    public long connectionsOpened() {
        return pools.stream().mapToLong(DevicePool::opened).sum();
    }

    /** Where the runner had too few sockets, and so made the waits worse. */
    public Map<String, Long> counts() {
        return Map.of(
                Tally.NO_SOCKET,
                pools.stream().mapToLong(DevicePool::unsent).sum(),
                Tally.REOPENED,
                pools.stream().mapToLong(DevicePool::reopened).sum());
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
