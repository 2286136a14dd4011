package coop.tidewater.node.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What waits for the replica's thread. Peers take turns, and the node's own threads have every second turn. So neither a backlog of
 * gossip nor one peer's flood stands in front of a sync, a block or another peer. Each source's inputs stay in order.
 */
public final class ReplicaInputs<T> {
    /** The source of what no peer has sent. */
    public static final int OWN = -1;

    private record Posted<T>(int source, T input) {}

    private final Queue<Posted<T>> posted = new ConcurrentLinkedQueue<>();
    private final AtomicInteger size = new AtomicInteger();
    private final AtomicReference<@Nullable Thread> sleeper = new AtomicReference<>();

    // The rest is for the replica's thread alone.
    private final Queue<T> own = new ArrayDeque<>();
    private final List<Queue<T>> byPeer = new ArrayList<>();

    /** The peers' queues that are not empty. */
    private final Queue<Queue<T>> turns = new ArrayDeque<>();

    private boolean wasOwn;

    /** Any thread may add. */
    public void add(int source, T input) {
        addQuietly(source, input);
        if (sleeper.get() != null) {
            LockSupport.unpark(sleeper.getAndSet(null));
        }
    }

    /** For what can wait until the thread wakes for something else. */
    public void addQuietly(int source, T input) {
        size.incrementAndGet();
        posted.add(new Posted<>(source, input));
    }

    /** Any thread may ask. */
    public int size() {
        return size.get();
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /** Returns once there is an input, or after that time. It may return sooner. */
    public void await(long millis) throws InterruptedException {
        sleeper.set(Thread.currentThread());
        if (isEmpty()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        }
        sleeper.set(null);
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    public @Nullable T poll() {
        while (posted.poll() instanceof Posted<T> next) {
            sort(next);
        }
        wasOwn = !own.isEmpty() && (!wasOwn || turns.isEmpty());
        Queue<T> next = wasOwn ? own : turns.poll();
        if (next == null) {
            return null;
        }
        if (!wasOwn && next.size() > 1) {
            turns.add(next);
        }
        size.decrementAndGet();
        return next.remove();
    }

    private void sort(Posted<T> next) {
        while (byPeer.size() <= next.source) {
            byPeer.add(new ArrayDeque<>());
        }
        Queue<T> queue = next.source == OWN ? own : byPeer.get(next.source);
        if (next.source != OWN && queue.isEmpty()) {
            turns.add(queue);
        }
        queue.add(next.input);
    }
}
