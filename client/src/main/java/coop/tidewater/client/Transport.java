package coop.tidewater.client;

import coop.tidewater.client.transport.Connection;
import coop.tidewater.client.transport.Linger;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The threads that any number of {@link NodeClient}s share. Answers are verified, and futures completed, on them. */
public final class Transport implements AutoCloseable {
    private final EventLoopGroup threads;
    private final Map<EventLoop, Linger> lingers = new ConcurrentHashMap<>();
    private final Duration linger;
    private final int maxOpenCalls;

    public Transport(int threadCount) {
        this(threadCount, Duration.ZERO);
    }

    public Transport(int threadCount, Duration linger) {
        this(threadCount, linger, Connection.MAX_OPEN_CALLS);
    }

    /**
     * @param linger the longest that a request waits for others to share its message, which saves both ends system calls
     * @param maxOpenCalls on one connection. A proxy needs many: what it refuses loses its place in an overloaded node's queue.
     */
    public Transport(int threadCount, Duration linger, int maxOpenCalls) {
        this.maxOpenCalls = maxOpenCalls;
        this.threads = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("client", true), NioIoHandler.newFactory());
        this.linger = linger;
    }

    /** Returns at once: the connection is made when it is first needed, and again whenever it has been lost. */
    public NodeClient connect(Endpoint endpoint, Verifier verifier) {
        return connect(endpoint, verifier, new ReadingKeys());
    }

    public NodeClient connect(Endpoint endpoint, Verifier verifier, ReadingKeys keys) {
        return new NodeClient(endpoint, verifier, keys, nextThread(), maxOpenCalls, false);
    }

    /** The same, and the node is asked to acknowledge each action that it takes. */
    public NodeClient connectAcknowledged(Endpoint endpoint, Verifier verifier, ReadingKeys keys) {
        return new NodeClient(endpoint, verifier, keys, nextThread(), maxOpenCalls, true);
    }

    /** Without TLS. */
    public NodeClient connect(InetSocketAddress address, Verifier verifier) {
        return connect(Endpoint.plain(address), verifier);
    }

    private Linger nextThread() {
        return lingers.computeIfAbsent(threads.next(), loop -> new Linger(loop, linger));
    }

    ScheduledExecutorService timer() {
        return threads.next();
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
