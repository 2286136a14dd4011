package coop.tidewater.node.log;

import coop.tidewater.node.config.LastSigned;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Note;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link EventLog} on a thread of its own. Syncs that are asked for while the disk is busy become one.
 * {@link #append} and {@link #sync} are for the replica's thread.
 */
public final class LogWriter {
    /** Events are handed over in batches, to spare the writing thread a wake-up for each. */
    private static final int BATCH_EVENTS = 64;

    private static final int EVENT_OVERHEAD_BYTES = 512;
    private static final int STOP_CHECK_MILLIS = 100;

    /** Something that the writing thread does. */
    public interface Step {
        void run() throws IOException;
    }

    private record Entry(int weightBytes, Step append) {}

    private final EventLog log;
    private final Executor thread;
    private final BooleanSupplier hasStopped;
    private final LongConsumer synced;
    private final LastSigned lastSigned;
    private final Step ownEventSynced;
    private final int maxBacklogBytes;
    private final Semaphore roomBytes;
    private final List<Entry> batch = new ArrayList<>();
    private final Queue<Entry> handedOver = new ConcurrentLinkedQueue<>();
    private int batchBytes;
    private volatile long requestedMark;

    private long syncedMark;
    private @Nullable Event unsyncedOwn;

    /**
     * @param thread runs tasks in order, and none once it {@code hasStopped}, as it does after one has failed
     * @param maxBacklogBytes at least twice the longest event, so that a batch always fits
     */
    public LogWriter(
            EventLog log,
            Executor thread,
            int maxBacklogBytes,
            BooleanSupplier hasStopped,
            LongConsumer synced,
            LastSigned lastSigned,
            Step ownEventSynced) {
        this.log = log;
        this.thread = thread;
        this.maxBacklogBytes = maxBacklogBytes;
        this.roomBytes = new Semaphore(maxBacklogBytes);
        this.hasStopped = hasStopped;
        this.synced = synced;
        this.lastSigned = lastSigned;
        this.ownEventSynced = ownEventSynced;
    }

    public void append(Event event, boolean own) {
        add(new Entry(weightOf(event), () -> write(event, own)));
    }

    public void append(Note note) {
        add(new Entry(EVENT_OVERHEAD_BYTES, () -> log.append(note)));
    }

    public void append(ForkProof proof) {
        add(new Entry(EVENT_OVERHEAD_BYTES, () -> log.append(proof)));
    }

    private void add(Entry entry) {
        batch.add(entry);
        batchBytes += entry.weightBytes;
        if (batch.size() >= BATCH_EVENTS || batchBytes >= maxBacklogBytes / 2) {
            handOver();
            submit(this::appendHandedOver);
        }
    }

    /** Reports the mark, or a later one, once all that was appended before this call is durable. */
    public void sync(long mark) {
        handOver();
        requestedMark = mark;
        submit(this::syncIfDue);
    }

    public void trim(long epoch, long round) {
        submit(() -> log.trim(epoch, round));
    }

    public int backlogBytes() {
        return maxBacklogBytes - roomBytes.availablePermits();
    }

    private void handOver() {
        try {
            // A thread that has stopped makes no more room, and whoever closes the node waits for this one.
            while (!roomBytes.tryAcquire(batchBytes, STOP_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
                if (hasStopped.getAsBoolean()) {
                    throw new IllegalStateException("the event log has stopped");
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("stopped while waiting for the disk", e);
        }
        handedOver.addAll(batch);
        batch.clear();
        batchBytes = 0;
    }

    private void appendHandedOver() throws IOException {
        for (Entry entry = handedOver.poll(); entry != null; entry = handedOver.poll()) {
            entry.append().run();
            roomBytes.release(entry.weightBytes());
        }
    }

    private void write(Event event, boolean own) throws IOException {
        if (own) {
            lastSigned.requireNew(event);
            unsyncedOwn = event;
        }
        log.append(event, own);
    }

    private void syncIfDue() throws IOException {
        // The mark is read first, so all that it covers has been handed over by the time of appending.
        long mark = requestedMark;
        if (mark > syncedMark) {
            appendHandedOver();
            log.sync();
            if (unsyncedOwn != null) {
                lastSigned.advanceTo(unsyncedOwn);
                unsyncedOwn = null;
                ownEventSynced.run();
            }
            syncedMark = mark;
            synced.accept(mark);
        }
    }

    private static int weightOf(Event event) {
        return EVENT_OVERHEAD_BYTES
                + event.payload().sizeBytes()
                + Long.BYTES * event.parents().size();
    }

    private void submit(Step step) {
        thread.execute(() -> {
            try {
                step.run();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write the event log: " + e.getMessage(), e);
            }
        });
    }
}
