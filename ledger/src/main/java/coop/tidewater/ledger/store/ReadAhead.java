package coop.tidewater.ledger.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Reads a table's next parts on other threads while one is visited. They mostly wait for the disk, so there are more of them than
 * processors, and they are no virtual threads, which a call into RocksDB would pin.
 */
final class ReadAhead {
    private static final int MAX_READERS = 8;
    private static final int READERS_PER_PROCESSOR = 2;

    private ReadAhead() {}

    /** Visits them in order. However it ends, every reader has ended first. */
    static void visit(List<Long> firstKeys, LongFunction<Run> read, Consumer<Run> visitor) {
        if (firstKeys.size() < 2) {
            firstKeys.forEach(key -> visitor.accept(read.apply(key)));
            return;
        }
        int readers = Math.min(
                MAX_READERS, READERS_PER_PROCESSOR * Runtime.getRuntime().availableProcessors());
        try (ExecutorService threads = Executors.newFixedThreadPool(
                readers, Thread.ofPlatform().name("ledger-reader").daemon().factory())) {
            var begun = new ArrayDeque<CompletableFuture<Run>>();
            for (long key : firstKeys) {
                begun.add(CompletableFuture.supplyAsync(() -> read.apply(key), threads));
                if (begun.size() > readers) {
                    visitor.accept(resultOf(begun.remove()));
                }
            }
            while (!begun.isEmpty()) {
                visitor.accept(resultOf(begun.remove()));
            }
        }
    }

    private static Run resultOf(CompletableFuture<Run> reading) {
        try {
            return reading.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
