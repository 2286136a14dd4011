package coop.tidewater.ledger.store;

import coop.tidewater.ledger.tree.MemoryBudget;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disk off the writer's path. Batches reach the store in order, on the executor, and can be read from the
 * moment that they are submitted. After one failure nothing more is written, so the store never has a hole.
 */
public final class WriteBehind {
    private static final long MIN_GATHERED_BATCH_BYTES = 96 << 10;
    private static final long MAX_GATHERED_BYTES = 24 << 20;

    private final Store store;
    private final Executor executor;
    private final long roomBytes;
    private final Deque<Batch> newestFirst = new ConcurrentLinkedDeque<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final List<Batch> gathered = new ArrayList<>();
    private long gatheredBytes;
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
    private volatile @Nullable Throwable failure;
    private long steps;
    private volatile long stepUnderWay;

    public WriteBehind(Store store, Executor executor) {
        this(store, executor, MemoryBudget.OF_THIS_PROCESS.unwrittenBytes());
    }

    /** @param roomBytes when the disk is this far behind, the writer waits for it */
    public WriteBehind(Store store, Executor executor, long roomBytes) {
        this.roomBytes = roomBytes;
        this.store = store;
        this.executor = executor;
    }

    /** Any thread may call this. */
    public Optional<byte[]> get(Table table, long key) {
        for (Batch batch : newestFirst) {
            Optional<byte[]> value = batch.find(table, key);
            if (value.isPresent()) {
                return value.filter(bytes -> bytes.length > 0);
            }
        }
        return store.get(table, key);
    }

    /** Any thread may call this. Unlike {@link #get}, it sees only what has reached the store. */
    public OptionalLong firstWrittenKeyFrom(Table table, long key) {
        return store.firstKeyFrom(table, key);
    }

    /** Likewise, and far quicker than one by one. */
    public Run writtenBetween(Table table, long firstKey, long endKey) {
        return store.getAll(table, firstKey, endKey);
    }

    /** Never waits for the executor. The batch must not change from here on. */
    public void submit(Batch batch) {
        gather(batch);
        writeGathered();
    }

    /** The same for one of a stream of batches. Long ones wait for those that follow, or for any other step, since they are cheaper to write together. */
    public void submitInBulk(Batch batch) {
        gather(batch);
        if (batch.sizeBytes() < MIN_GATHERED_BATCH_BYTES || gatheredBytes >= MAX_GATHERED_BYTES) {
            writeGathered();
        }
    }

    private void gather(Batch batch) {
        newestFirst.addFirst(batch);
        waitingBytes.addAndGet(batch.sizeBytes());
        gathered.add(batch);
        gatheredBytes += batch.sizeBytes();
    }

    private void writeGathered() {
        if (gathered.isEmpty()) {
            return;
        }
        List<Batch> batches = List.copyOf(gathered);
        long bytes = gatheredBytes;
        gathered.clear();
        gatheredBytes = 0;
        enqueue(() -> {
            store.write(
                    batches.stream().flatMap(batch -> batch.merged().stream()).toList());
            batches.forEach(_ -> newestFirst.removeLast());
            waitingBytes.addAndGet(-bytes);
        });
    }

    /** Calls back once all that is submitted so far would survive power loss. */
    public void sync(Runnable whenDurable) {
        enqueue(() -> {
            store.sync();
            whenDurable.run();
        });
    }

    /** Runs a step on the disk's thread, when the store holds all that is submitted so far and nothing later. */
    public void then(Consumer<Store> step) {
        enqueue(() -> step.accept(store));
    }

    /** The same for a step that keeps so much of the heap until it has run. */
    public void then(long heapBytes, Consumer<Store> step) {
        waitingBytes.addAndGet(heapBytes);
        then(step.andThen(_ -> waitingBytes.addAndGet(-heapBytes)));
    }

    /** Calls back once the steps so far are done or have failed. */
    public void whenEnded(Runnable callback) {
        var _ = lastStep.thenRun(callback);
    }

    /** Waits if the disk is too far behind, and throws if it has failed. */
    public void awaitRoom() {
        if (failure != null || waitingBytes.get() > roomBytes) {
            drain();
        }
    }

    /** Waits for all that is submitted, and throws if the disk has failed. */
    public void drain() {
        writeGathered();
        lastStep.join();
        Throwable failed = failure;
        if (failed != null) {
            throw new StoreException("the ledger could not be written", failed);
        }
    }

    /** Any thread may ask. Each step has a number of its own, and 0 is none. */
    public long stepUnderWay() {
        return stepUnderWay;
    }

    private void enqueue(Runnable step) {
        writeGathered();
        long number = ++steps;
        Runnable unlessFailed = () -> {
            if (failure == null) {
                stepUnderWay = number;
                step.run();
                stepUnderWay = 0;
            }
        };
        lastStep = lastStep.thenRunAsync(unlessFailed, executor).exceptionally(wrapped -> {
            failure = Objects.requireNonNullElse(wrapped.getCause(), wrapped);
            return null;
        });
    }
}
