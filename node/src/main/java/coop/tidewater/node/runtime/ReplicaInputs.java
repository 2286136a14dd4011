package coop.tidewater.node.runtime;

import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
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
 * What waits for the replica's thread. Peers take turns, and the node's own threads have every second input. So neither a backlog of
 * gossip nor one peer's flood stands in front of a sync, a block or another peer. Each source's inputs stay in order.
 *
 * <p>A peer's turn is one round of its messages. Near peers send more in a round than far ones. With one message a turn, a backlog would
 * all be theirs, and the others' events would be read only to wait for them.
 */
public final class ReplicaInputs<T> {
    /** The source of what no peer has sent. */
    public static final int OWN = -1;

    /** An event, a share, and a few inventories and repairs. */
    private static final int MAX_INPUTS_PER_TURN = 5;

    private record Posted<T>(int source, T input, @Nullable Message message) {}

    private static final class Source<T> {
        final Queue<Posted<T>> waiting = new ArrayDeque<>();

        /** Of the last event that was taken. */
        long round = -1;

        T take() {
            Posted<T> next = waiting.remove();
            round = next.message instanceof CompactEvent event ? event.ref().round() : round;
            return next.input;
        }

        boolean isAtATurnsStart() {
            Message next = waiting.element().message;
            return next == null
                    || (next instanceof CompactEvent event && event.ref().round() > round);
        }
    }

    private final Queue<Posted<T>> posted = new ConcurrentLinkedQueue<>();
    private final AtomicInteger size = new AtomicInteger();
    private final AtomicReference<@Nullable Thread> sleeper = new AtomicReference<>();

    // The rest is for the replica's thread alone.
    private final Source<T> own = new Source<>();
    private final List<Source<T>> byPeer = new ArrayList<>();

    /** The peers that have something waiting. */
    private final Queue<Source<T>> turns = new ArrayDeque<>();

    private int takenInTurn;
    private boolean wasOwn;

    /** Any thread may add. */
    public void add(int source, T input) {
        add(source, input, null);
    }

    /** @param message the one that the input delivers */
    public void add(int source, T input, @Nullable Message message) {
        post(new Posted<>(source, input, message));
        if (sleeper.get() != null) {
            LockSupport.unpark(sleeper.getAndSet(null));
        }
    }

    /** For an own input that can wait until the thread wakes for something else. */
    public void addQuietly(T input) {
        post(new Posted<>(OWN, input, null));
    }

    private void post(Posted<T> next) {
        size.incrementAndGet();
        posted.add(next);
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
        wasOwn = !own.waiting.isEmpty() && (!wasOwn || turns.isEmpty());
        if (!wasOwn && turns.isEmpty()) {
            return null;
        }
        size.decrementAndGet();
        return wasOwn ? own.take() : takeAPeers();
    }

    private T takeAPeers() {
        Source<T> peer = turns.element();
        T input = peer.take();
        if (peer.waiting.isEmpty() || ++takenInTurn == MAX_INPUTS_PER_TURN || peer.isAtATurnsStart()) {
            takenInTurn = 0;
            turns.remove();
            if (!peer.waiting.isEmpty()) {
                turns.add(peer);
            }
        }
        return input;
    }

    private void sort(Posted<T> next) {
        while (byPeer.size() <= next.source) {
            byPeer.add(new Source<>());
        }
        Source<T> source = next.source == OWN ? own : byPeer.get(next.source);
        if (next.source != OWN && source.waiting.isEmpty()) {
            turns.add(source);
        }
        source.waiting.add(next);
    }
}
