package coop.tidewater.node.api.http;

import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.DoorLoop;
import coop.tidewater.node.net.Gathering;
import coop.tidewater.node.runtime.Priority;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory.EventExecutorChooser;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;

/** The I/O threads. The first accepts all connections, and deals them out in turn. */
public final class IoLoops implements AutoCloseable {
    private static final int MOST_THREADS = 4;

    /** A client that waits for each answer before it asks again gets one in each period. */
    private static final Duration CALM_PERIOD = Duration.ofMillis(2);

    /** More requests then share each wake, each packet and each batch of signatures. */
    private static final Duration BUSY_PERIOD = Duration.ofMillis(5);

    /** Twice what one such client can ask. */
    private static final int BUSY_REQUESTS_PER_SECOND = 1_000;

    /** Nothing counts a connection until its thread has come to it, so a thread that is this far behind is dealt none. */
    private static final int MOST_TASKS_BEHIND = 256;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    private final List<Gathering> gatherings = new ArrayList<>();
    private final List<DoorLoop> served = new ArrayList<>();
    private final EventLoopGroup group;
    private final List<NettyThread> threads;

    public IoLoops(int cores, DoorClock clock) {
        IoHandlerFactory handlers = Epoll.isAvailable()
                ? EpollIoHandler.newFactory(0, this::newGathering)
                : NioIoHandler.newFactory(SelectorProvider.provider(), this::newGathering);
        group = new MultiThreadIoEventLoopGroup(
                Math.clamp(cores / 2, 1, MOST_THREADS),
                new ThreadPerTaskExecutor(Priority.PROMPT.of(new DefaultThreadFactory("api-io", true))),
                IoLoops::dealer,
                handlers);
        threads = StreamSupport.stream(group.spliterator(), false)
                .map(loop -> new NettyThread((EventLoop) loop, clock))
                .toList();
    }

    private SelectStrategy newGathering() {
        gatherings.add(new Gathering(CALM_PERIOD));
        return gatherings.getLast();
    }

    private static EventExecutorChooser dealer(EventExecutor[] loops) {
        var dealt = new AtomicInteger();
        return () -> {
            var next = (SingleThreadEventExecutor) loops[Math.floorMod(dealt.getAndIncrement(), loops.length)];
            return next.pendingTasks() < MOST_TASKS_BEHIND ? next : loops[0];
        };
    }

    public NettyThread first() {
        return threads.getFirst();
    }

    public EventLoopGroup all() {
        return group;
    }

    /** Before the first connection. */
    public void serve(ClientDoor door) {
        served.add(door.firstLoop());
        threads.stream().skip(1).map(door::newLoop).forEach(served::add);
    }

    /** On an I/O thread. */
    public DoorLoop current() {
        return served.stream()
                .filter(loop -> loop.thread().isCurrent())
                .findFirst()
                .orElseThrow();
    }

    /** Once in each {@link ClientDoor#REVIEW_INTERVAL}. */
    public void review() {
        long busyRequests = BUSY_REQUESTS_PER_SECOND * ClientDoor.REVIEW_INTERVAL.toMillis() / 1_000;
        for (int index = 0; index < served.size(); index++) {
            DoorLoop loop = served.get(index);
            Gathering gathering = gatherings.get(index);
            loop.thread()
                    .post(() ->
                            gathering.setPeriod(loop.takeRequestCount() > busyRequests ? BUSY_PERIOD : CALM_PERIOD));
        }
    }

    /** A thread that is stopping complains of each connection that it was dealt. So they first take up all that has been accepted. */
    public void stopAccepting(Channel listener) {
        if (!group.isShuttingDown()) {
            listener.close().awaitUninterruptibly(STOP_TIMEOUT.toMillis());
            group.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly(STOP_TIMEOUT.toMillis()));
        }
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .syncUninterruptibly();
    }
}
