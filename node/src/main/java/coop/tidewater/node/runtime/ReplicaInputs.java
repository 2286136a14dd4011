package coop.tidewater.node.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What waits for the replica's thread. Peers take turns, and the node's own threads have every second turn. So neither a backlog of
 * gossip nor one peer's flood stands in front of a sync, a block or another peer. Each source's inputs stay in order.
 */
public final class ReplicaInputs<T> {
    /** The source of what no peer has sent. */
    public static final int OWN = -1;

    private record Posted<T>(int source, T input) {}

    private final BlockingQueue<Posted<T>> posted = new LinkedBlockingQueue<>();

    // The rest is for the replica's thread alone.
    private final List<Posted<T>> drained = new ArrayList<>();
    private final Queue<T> own = new ArrayDeque<>();
    private final List<Queue<T>> byPeer = new ArrayList<>();

    /** The peers' queues that are not empty. */
    private final Queue<Queue<T>> turns = new ArrayDeque<>();

    private boolean wasOwn;
    private int sorted;
    private volatile int sortedLately;

    /** Any thread may add. */
    public void add(int source, T input) {
        posted.add(new Posted<>(source, input));
    }

    /** Any thread may ask. */
    public int size() {
        return posted.size() + sortedLately;
    }

    public boolean isEmpty() {
        sortedLately = sorted;
        return sorted == 0 && posted.isEmpty();
    }

    /** Returns once there is an input, or after that time. */
    public void await(long millis) throws InterruptedException {
        if (sorted == 0 && posted.poll(millis, TimeUnit.MILLISECONDS) instanceof Posted<T> first) {
            sort(first);
        }
    }

    public @Nullable T poll() {
        if (!posted.isEmpty()) {
            posted.drainTo(drained);
            drained.forEach(this::sort);
            drained.clear();
        }
        wasOwn = !own.isEmpty() && (!wasOwn || turns.isEmpty());
        Queue<T> next = wasOwn ? own : turns.poll();
        if (next == null) {
            return null;
        }
        if (!wasOwn && next.size() > 1) {
            turns.add(next);
        }
        sorted--;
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
        sorted++;
    }
}
