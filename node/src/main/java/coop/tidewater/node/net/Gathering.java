package coop.tidewater.node.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop's inputs gather for a moment. To wake for one message costs about as much as to handle it, and so
 * does each thread that is woken in turn. A loop that was idle, or has no time to spare, does not wait at all.
 */
public final class Gathering implements SelectStrategy {
    private volatile long periodNanos;
    private volatile @Nullable Thread loop;
    private long lastTurnNanos = System.nanoTime();

    public Gathering(Duration period) {
        setPeriod(period);
    }

    public void setPeriod(Duration period) {
        periodNanos = period.toNanos();
    }

    /** Ends the present wait, or the next, for a task that was just given to the loop. */
    void hurry() {
        LockSupport.unpark(loop);
    }

    @Override
    public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
        if (!hasTasks) {
            loop = Thread.currentThread();
            LockSupport.parkNanos(lastTurnNanos + periodNanos - System.nanoTime());
            lastTurnNanos = System.nanoTime();
        }
        int ready = readyNow.get();
        return hasTasks || ready > 0 ? ready : SELECT;
    }
}
