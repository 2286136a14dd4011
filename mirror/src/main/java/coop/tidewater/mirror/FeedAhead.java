package coop.tidewater.mirror;

import coop.tidewater.client.LedgerFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** Fetches and verifies the feed on a thread of its own, a little ahead of the writer. */
final class FeedAhead implements AutoCloseable {
    /** Each has about a megabyte of blocks. */
    private static final int MAX_PARTS = 24;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final BlockingQueue<LedgerFeed.Part> parts = new ArrayBlockingQueue<>(MAX_PARTS);
    private final BlockingQueue<RuntimeException> failures = new ArrayBlockingQueue<>(1);
    private final Thread thread;

    FeedAhead(LedgerFeed feed) {
        this.thread = Thread.ofPlatform().name("feed").daemon().unstarted(() -> fetch(feed));
        thread.start();
    }

    private void fetch(LedgerFeed feed) {
        try (feed) {
            while (true) {
                try {
                    parts.put(feed.next());
                } catch (RuntimeException failure) {
                    failures.put(failure);
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException _) {
            // It was closed.
        }
    }

    /** All that has come. */
    List<LedgerFeed.Part> take(Consumer<RuntimeException> onFailure) {
        Optional.ofNullable(failures.poll()).ifPresent(onFailure);
        var taken = new ArrayList<LedgerFeed.Part>();
        parts.drainTo(taken);
        return taken;
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
