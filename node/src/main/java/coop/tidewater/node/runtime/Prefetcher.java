package coop.tidewater.node.runtime;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.store.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Reads the pages of trees that an event will need while it waits for its place in the order. No outcome depends on it. */
public final class Prefetcher implements Consumer<CheckedEvent> {
    /** They should be humble, since liars can keep them busy. */
    public static final int THREADS = 2;

    /** So that no node's events can keep another's waiting for long. */
    private static final int MAX_WAITING_PER_CREATOR = 4;

    private final Ledger ledger;
    private final Executor threads;
    private final Map<Integer, Semaphore> places = new ConcurrentHashMap<>();

    public Prefetcher(Ledger ledger, Executor threads) {
        this.ledger = ledger;
        this.threads = threads;
    }

    @Override
    public void accept(CheckedEvent event) {
        Semaphore own = places.computeIfAbsent(event.creator(), _ -> new Semaphore(MAX_WAITING_PER_CREATOR));
        Runnable fetch = ledger.prefetchOf(event).orElse(null);
        if (fetch != null && own.tryAcquire()) {
            threads.execute(() -> {
                try {
                    fetch.run();
                } catch (StoreException _) {
                    // If the page is needed, the applier will meet this too.
                } finally {
                    own.release();
                }
            });
        }
    }
}
