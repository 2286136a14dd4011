package coop.tidewater.client.transport;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gathers the sending of all the connections of one thread, which is then woken once for all of them. */
public final class Linger {
    public final EventLoop loop;
    private final long nanos;
    private final Queue<Runnable> sendings = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDue = new AtomicBoolean();

    public Linger(EventLoop loop, Duration length) {
        this.loop = loop;
        this.nanos = length.toNanos();
    }

    public void execute(Runnable sending) {
        if (loop.isShutdown()) {
            throw new RejectedExecutionException("the transport is closed");
        }
        sendings.add(sending);
        if (!isDue.get() && !isDue.getAndSet(true)) {
            loop.schedule(this::sendAll, nanos, TimeUnit.NANOSECONDS);
        }
    }

    private void sendAll() {
        isDue.set(false);
        for (Runnable next = sendings.poll(); next != null; next = sendings.poll()) {
            loop.execute(next);
        }
    }
}
