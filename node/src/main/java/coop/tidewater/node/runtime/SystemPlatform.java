package coop.tidewater.node.runtime;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Connections;
import coop.tidewater.node.Node;
import coop.tidewater.node.Platform;
import coop.tidewater.node.Sockets;
import coop.tidewater.node.api.SystemDoorClock;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.log.EventLog;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.verifier.BatchVerifier;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A real machine. */
public record SystemPlatform(Clock clock) implements Platform {
    @Override
    public DoorClock doorClock() {
        return SystemDoorClock.INSTANCE;
    }

    @Override
    public RandomGenerator random() {
        return new SecureRandom();
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public ExecutorService pool(String name, int threads, Priority priority) {
        ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                priority.of(factory),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public <T> DiskTask<T> begin(String name, DiskTask<T> task) {
        var outcome = new CompletableFuture<DiskTask<T>>();
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                Priority.LEDGER.adopt();
                T result = task.get();
                outcome.complete(() -> result);
            } catch (IOException | RuntimeException | Error failure) {
                outcome.complete(() -> {
                    throw failure;
                });
            }
        });
        return () -> outcome.join().get();
    }

    @Override
    public Ed25519Verifier newVerifier() {
        return new BatchVerifier();
    }

    @Override
    public int logSegmentBytes() {
        return EventLog.SEGMENT_BYTES;
    }

    @Override
    public Ledger openLedger(NodeConfig config, Genesis genesis, Optional<Path> foundingState, Path folder) {
        return Ledger.unloaded(genesis, foundingState, folder, config.cadence(), config.historyBytes());
    }

    @Override
    public Connections connect(Node node) {
        return new Sockets(node);
    }

    @Override
    public long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
