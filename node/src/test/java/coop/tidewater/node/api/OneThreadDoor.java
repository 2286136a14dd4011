package coop.tidewater.node.api;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.ClientWire;
import coop.tidewater.node.api.session.Conversation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.wire.Decoder;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A real door whose work is all done by one thread, in simulated time. */
final class OneThreadDoor implements IoThread {
    private final NavigableMap<Long, Queue<Runnable>> tasks = new TreeMap<>();
    private final ClientDoor door;
    long nowNanos;

    OneThreadDoor(ScriptedNode node) {
        this(node, Long.MAX_VALUE);
    }

    OneThreadDoor(ScriptedNode node, long uplinkBytesPerSecond) {
        node.clock = clock();
        Executor thread = this::post;
        door = new ClientDoor(
                node.ledger,
                node,
                Privacy.OPEN,
                new ApiBudget(8L << 30, 1_000_000, uplinkBytesPerSecond, () -> 0, () -> false),
                new ClientDoor.Workers(
                        this, thread, thread, thread, thread, thread, thread, 1, Ed25519Verifier.ONE_BY_ONE),
                _ -> ArchiveSource.NONE,
                new PrometheusRegistry());
    }

    Caller connect(Wire wire) {
        return connect(InetAddress.getLoopbackAddress(), wire);
    }

    Caller connect(InetAddress from, Wire wire) {
        Caller caller = door.newCaller(from, wire);
        caller.begin(new Conversation(wire, false, Visitor.TRUSTED, _ -> Visitor.TRUSTED));
        caller.connected();
        return caller;
    }

    void relay(int peer, List<Request> requests) {
        door.relayedRequests(peer, new Decoder(RawClient.batch(requests)));
    }

    void runUntilIdle() {
        runUntil(tasks::isEmpty);
    }

    void runUntil(BooleanSupplier isDone) {
        while (!isDone.getAsBoolean()) {
            var due = tasks.pollFirstEntry();
            nowNanos = Math.max(nowNanos, due.getKey());
            due.getValue().forEach(Runnable::run);
        }
    }

    @Override
    public void post(Runnable task) {
        postAfter(0, task);
    }

    @Override
    public void postAfter(long delayNanos, Runnable task) {
        tasks.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayDeque<>()).add(task);
    }

    @Override
    public boolean isCurrent() {
        return true;
    }

    @Override
    public DoorClock clock() {
        return () -> nowNanos;
    }

    /** Requests and answers are handed over whole. */
    abstract static class Wire implements ClientWire, Responder {
        long unsentBytes;

        @Override
        public long unsentBytes() {
            return unsentBytes;
        }

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public long partialBytes() {
            return 0;
        }

        @Override
        public void fail(RuntimeException cause) {
            throw cause;
        }

        @Override
        public void decodeNext() {}

        @Override
        public void setReading(boolean reads) {}

        @Override
        public void prepay(long bytes) {}

        @Override
        public void flush() {}

        @Override
        public void abort() {}
    }
}
