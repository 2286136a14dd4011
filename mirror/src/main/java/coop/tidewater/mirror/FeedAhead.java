package coop.tidewater.mirror;

import coop.tidewater.client.LedgerFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Fetches and verifies the feed on a thread of its own, a little ahead of the writer. */
final class FeedAhead implements AutoCloseable {
    /** Entries are counted, since a megabyte of blocks may have a thousand or 300,000. A part that has more waits alone. */
    static final int MAX_ENTRIES = 120_000;

    /** A part has up to a megabyte of blocks, however few its entries are. */
    private static final int LEAST_ENTRIES_OF_A_PART = MAX_ENTRIES / 24;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    interface Source {
        LedgerFeed.Part next() throws InterruptedException;
    }

    private final BlockingQueue<LedgerFeed.Part> parts = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MAX_ENTRIES);
    private final BlockingQueue<RuntimeException> failures = new ArrayBlockingQueue<>(1);
    private final Thread thread;

    static FeedAhead of(LedgerFeed feed) {
        return new FeedAhead(feed::next, feed::close);
    }

    FeedAhead(Source feed, Runnable atTheEnd) {
        this.thread = Thread.ofPlatform().name("feed").daemon().unstarted(() -> fetch(feed, atTheEnd));
        thread.start();
    }

    private void fetch(Source feed, Runnable atTheEnd) {
        try {
            while (true) {
                try {
                    LedgerFeed.Part part = feed.next();
                    room.acquire(weightOf(part));
                    parts.add(part);
                } catch (RuntimeException failure) {
                    failures.put(failure);
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException _) {
            // It was closed.
        } finally {
            atTheEnd.run();
        }
    }

    private static int weightOf(LedgerFeed.Part part) {
        return Math.clamp(part.entries().size(), LEAST_ENTRIES_OF_A_PART, MAX_ENTRIES);
    }

    /** All that has come. */
    List<LedgerFeed.Part> take(Consumer<RuntimeException> onFailure) {
        Optional.ofNullable(failures.poll()).ifPresent(onFailure);
        var taken = new ArrayList<LedgerFeed.Part>();
        parts.drainTo(taken);
        room.release(taken.stream().mapToInt(FeedAhead::weightOf).sum());
        return taken;
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
