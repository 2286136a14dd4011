package coop.tidewater.node;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.runtime.Priority;
import coop.tidewater.node.runtime.SystemClock;
import coop.tidewater.node.runtime.SystemPlatform;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.replica.host.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/**
 * All that a node, its supervisor and a rescue take from their machine, but for the files, which are those of the configuration's paths.
 * The simulator gives them another, and so runs the code that ships.
 */
public interface Platform {
    static Platform system(NodeConfig config) {
        return new SystemPlatform(new SystemClock(config.clockOffsetMillis()));
    }

    Clock clock();

    DoorClock doorClock();

    /** Nobody else can foresee it. */
    RandomGenerator random();

    int cores();

    default MemoryBudget memory() {
        return MemoryBudget.OF_THIS_PROCESS;
    }

    /** The processor time that the calling thread has used, or 0 if that is not known. */
    default long threadNanos() {
        return 0;
    }

    /** It drops what it is given after it is closed. */
    ExecutorService pool(String name, int threads, Priority priority);

    /** Holds the calling thread, which is one of a pool's, until the future is done or the time has passed. */
    default void await(CompletableFuture<?> future, Duration patience) {
        try {
            future.get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The future itself tells the caller.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Something that reads the disk. */
    interface DiskTask<T> {
        T get() throws IOException;
    }

    /** Begins the task, on a thread of the ledger's priority if it has any. What it gives waits for the task's end, and returns or throws what that did. */
    default <T> DiskTask<T> begin(String name, DiskTask<T> task) throws IOException {
        T result = task.get();
        return () -> result;
    }

    /** Batches are gathered and timed by the machine's own clock. */
    default Ed25519Verifier newVerifier() {
        return Ed25519Verifier.ONE_BY_ONE;
    }

    int logSegmentBytes();

    /** Its state is yet to be {@linkplain Ledger#load loaded}. */
    Ledger openLedger(NodeConfig config, Genesis genesis, Optional<Path> foundingState, Path folder);

    /** For a node that is about to read its disk. */
    Connections connect(Node node);
}
