package coop.tidewater.node.startup;

import static java.lang.System.Logger.Level.INFO;

import coop.tidewater.node.Node;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.node.runtime.Priority;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.verifier.VectorUnit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Readies a new process for load: it loads the libraries, tests the vectors, has the busiest paths compiled and touches the heap. It uses
 * keys of its own and keeps nothing, so it changes only how long things take.
 */
public final class Warmup {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    /** A node with less is one of many on its machine, and compiles only what its load asks for. */
    private static final long HEAP_BYTES_FOR_A_PEAK = 1L << 30;

    /** A log holds the last few seconds. One with this many actions is of a node that was stopped under load. */
    private static final int BUSY_LOG_ACTIONS = 10_000;

    /** On a starved machine a node is of more use cold than not at all, and its clients then warm it. */
    private static final Duration MOST_WAIT = Duration.ofSeconds(8);

    private static final AtomicBoolean IS_PROCESS_WARM = new AtomicBoolean();

    private final CompletableFuture<Void> loading = CompletableFuture.runAsync(Warmup::load, Warmup::inTheBackground);
    private final CompletableFuture<Void> opening = new CompletableFuture<>();

    private volatile CompletableFuture<Boolean> rehearsal = CompletableFuture.completedFuture(true);

    private static void inTheBackground(Runnable work) {
        Thread.ofPlatform().name("warmup").daemon().start(work);
    }

    private static void load() {
        SigningKey key = SigningKey.generate();
        var _ = key.sign(new byte[0]);
        Mesh.loadLibraries(key);
    }

    /**
     * A node that was stopped under load falls further behind with every moment. It keeps its cores for opening, and needs no rehearsal,
     * since catching up is one. Any other node does it all, to be ready for the first load: at once, or as soon as it has joined the graph
     * if it has a log to go on from.
     */
    public void suit(List<Event> logged, Optional<NodeConfig.Tls> tls) {
        if (Runtime.getRuntime().maxMemory() < HEAP_BYTES_FOR_A_PEAK || IS_PROCESS_WARM.getAndSet(true)) {
            return;
        }
        boolean isInAHurry =
                logged.stream().mapToLong(event -> event.payload().count()).sum() >= BUSY_LOG_ACTIONS;
        if (!isInAHurry) {
            rehearsal = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, MOST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        }
        if (logged.isEmpty()) {
            // Again, for those that loading the state has started.
            var _ = opening.thenRun(() -> inTheBackground(Priority::raiseTheJvmsThreads));
        }
        var _ = (logged.isEmpty() ? loading : opening).thenRun(() -> {
            inTheBackground(Warmup::hurryTheCompilers);
            inTheBackground(() -> HeapToucher.ofThisProcess().ifPresent(heap -> heap.touch(opening::isDone)));
            if (!isInAHurry) {
                inTheBackground(() -> rehearse(tls));
            }
        });
    }

    /** The self-test's thread inherits this one's priority. */
    private static void hurryTheCompilers() {
        Priority.raiseTheJvmsThreads();
        Priority.LEDGER.adopt();
        VectorUnit.OF_THIS_PROCESS.test().thenAccept(outcome -> LOG.log(INFO, outcome));
    }

    private void rehearse(Optional<NodeConfig.Tls> tls) {
        long startNanos = System.nanoTime();
        try {
            var _ = Rehearsal.run(tls, this::isOver);
            LOG.log(INFO, "warmed up in " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + " ms");
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.log(INFO, "could not warm up, so the first clients will be served slowly: " + e);
        } finally {
            rehearsal.complete(true);
        }
    }

    /** Until then the node votes, but does not say that it serves. */
    public boolean isOver() {
        return rehearsal.isDone();
    }

    /** After it no other thread is initialising those libraries. */
    public void awaitLibraries() {
        loading.join();
    }

    public void nodeHasOpened() {
        opening.complete(null);
    }
}
