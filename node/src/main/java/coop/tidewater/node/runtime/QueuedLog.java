package coop.tidewater.node.runtime;

import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.ErrorManager;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Writes the log on a thread of its own, since whatever reads it may stop reading. Lines that find no room are counted and dropped. */
public final class QueuedLog extends Handler {
    /** Twice what the {@link LogLimiter} lets one logger write at once. */
    public static final int MAX_WAITING_LINES = 4_000;

    /** For the last lines of a process that ends. */
    private static final Duration FLUSH_PATIENCE = Duration.ofSeconds(2);

    private static final AtomicLong DROPPED_IN_THIS_PROCESS = new AtomicLong();

    private final Handler target;
    private final BlockingQueue<Runnable> waiting = new ArrayBlockingQueue<>(MAX_WAITING_LINES);
    private final AtomicLong untoldDrops = new AtomicLong();

    private QueuedLog(Handler target) {
        this.target = target;
    }

    public static void install(Logger root) {
        for (Handler handler : root.getHandlers()) {
            var queued = new QueuedLog(handler);
            Thread.ofPlatform().name("stderr").daemon().start(queued::writeForEver);
            root.removeHandler(handler);
            root.addHandler(queued);
        }
    }

    public static long droppedLines() {
        return DROPPED_IN_THIS_PROCESS.get();
    }

    @Override
    public void publish(LogRecord line) {
        if (isLoggable(line)) {
            var _ = line.getSourceClassName(); // It is found on the stack of whoever asks first.
            if (!waiting.offer(() -> target.publish(line))) {
                untoldDrops.incrementAndGet();
                DROPPED_IN_THIS_PROCESS.incrementAndGet();
            }
        }
    }

    private void writeForEver() {
        while (true) {
            try {
                waiting.take().run();
                if (waiting.isEmpty() && untoldDrops.get() > 0) {
                    target.publish(new LogRecord(
                            Level.WARNING,
                            untoldDrops.getAndSet(0) + " lines were dropped while nothing read this log"));
                }
            } catch (InterruptedException | RuntimeException e) {
                reportError(null, e, ErrorManager.WRITE_FAILURE);
            }
        }
    }

    @Override
    public void flush() {
        flushThen(target::flush);
    }

    @Override
    public void close() {
        flushThen(target::close);
    }

    private void flushThen(Runnable last) {
        var done = new CountDownLatch(1);
        Runnable step = () -> {
            last.run();
            done.countDown();
        };
        try {
            var _ = waiting.offer(step, FLUSH_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    && done.await(FLUSH_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
