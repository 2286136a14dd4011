package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.ERROR;

import coop.tidewater.node.Platform;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's working threads, which stop together. An exception that gets out of any task is a broken invariant or a
 * broken disk, and halts them all: from then on no task begins, so nothing more is signed, written or applied.
 */
public final class Threads implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Threads.class.getName());

    private final Platform platform;
    private final List<ExecutorService> pools = new CopyOnWriteArrayList<>();
    private final CompletableFuture<String> halt = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
    private final Watchdog watchdog = new Watchdog();
    private final Gate ledgerGate = new Gate();
    private volatile boolean isStopped;
    private volatile @Nullable Throwable cause;

    public Threads(Platform platform) {
        this.platform = platform;
    }

    /** One thread, which runs tasks in the order given. Whoever gives it tasks keeps their number bounded. */
    public Executor start(String name) {
        return start(name, Watchdog.LONG, Priority.NORMAL);
    }

    /** @param patience after which it counts as stuck */
    public Executor start(String name, Duration patience, Priority priority) {
        Executor thread = keep(platform.pool(name, 1, priority));
        watchdog.watch(name, thread, patience);
        return task -> thread.execute(() -> run(name, task));
    }

    /** One thread for a task that ends only with the node, and that calls what it is given at least every few seconds. */
    public void loop(String name, Priority priority, Consumer<Runnable> task) {
        var question = new AtomicReference<Runnable>(() -> {});
        watchdog.watch(name, question::set, Watchdog.BRIEF);
        keep(platform.pool(name, 1, priority))
                .execute(() -> run(
                        name,
                        () -> task.accept(() -> question.getAndSet(() -> {}).run())));
    }

    /** It opens once the ledger's state is loaded. All work on the ledger that the replica asks for goes through it. */
    public Gate ledgerGate() {
        return ledgerGate;
    }

    public Watchdog watchdog() {
        return watchdog;
    }

    /** Threads for work that changes nothing, and so goes on after a halt: clients must still be told of it. */
    public Executor pool(String name, int count) {
        Executor pool = keep(platform.pool(name, count, Priority.NORMAL));
        watchdog.watch(name, pool, Watchdog.LONG);
        return pool;
    }

    /** The same, for work that should get only the processor time that the node's other threads leave. It may wait for any time. */
    public Executor humblePool(String name, int count) {
        return keep(platform.pool(name, count, Priority.HUMBLE));
    }

    /** Waits for what the other threads bring, but not beyond their end: closing would wait for the caller, and so for all its patience. */
    public void await(CompletableFuture<?> answer, Duration patience) {
        CompletableFuture<?> first = CompletableFuture.anyOf(answer, halt, closing);
        platform.await(first, patience);
        first.cancel(false);
    }

    private Executor keep(ExecutorService pool) {
        pools.add(pool);
        return pool;
    }

    private void run(String name, Runnable task) {
        try {
            if (!isStopped) {
                task.run();
            }
        } catch (RuntimeException | Error failure) {
            if (!isStopped) {
                isStopped = true;
                LOG.log(ERROR, "the " + name + " thread failed", failure);
                fail(failure);
            }
        }
    }

    public void fail(Throwable failure) {
        cause = failure;
        halt(failure.getMessage() == null ? failure.toString() : failure.getMessage());
    }

    /** What was thrown, if that is why they halted. */
    public Optional<Throwable> cause() {
        return Optional.ofNullable(cause);
    }

    public void halt(String reason) {
        isStopped = true;
        halt.complete(reason);
    }

    public void onHalt(Consumer<String> action) {
        halt.thenAcceptAsync(action, keep(platform.pool("halt", 1, Priority.NORMAL)));
    }

    public Optional<String> haltReason() {
        return halt.isDone() ? Optional.of(halt.join()) : Optional.empty();
    }

    public boolean isStopped() {
        return isStopped;
    }

    /** Lets the running tasks finish, and drops the rest. It interrupts none, since that would close their files. */
    @Override
    public void close() {
        isStopped = true;
        closing.complete(true);
        pools.forEach(ExecutorService::close);
    }
}
