package coop.tidewater.lab.load;

import coop.tidewater.lab.crowd.Cue;
import coop.tidewater.lab.crowd.DueRequests;
import coop.tidewater.lab.crowd.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Has the {@link DueRequests} drawn and signed a few seconds ahead, on other threads, and hands over each cue when it is due. */
final class Prompter implements AutoCloseable {
    private static final int PAGE_CUES = 512;
    private static final int PAGES_AHEAD = 512;

    private final Executor signers;
    private final BlockingQueue<CompletableFuture<List<Cue>>> pages = new ArrayBlockingQueue<>(PAGES_AHEAD);
    private final Queue<Cue> page = new ArrayDeque<>();
    private final List<Supplier<Cue>> unsigned = new ArrayList<>();
    private final CompletableFuture<Void> written;
    private final Thread writer;

    Prompter(Stage stage, Executor signers) {
        this.signers = signers;
        written = new CompletableFuture<>();
        writer = Thread.ofPlatform().name("arrivals").daemon().start(() -> {
            try {
                var arrivals = new DueRequests(stage, stage.cast().drawOldPosts(_ -> {}), unsigned::add);
                while (arrivals.drawNext()) {
                    if (unsigned.size() >= PAGE_CUES) {
                        turnPage();
                    }
                }
                turnPage();
                written.complete(null);
            } catch (RuntimeException failure) {
                written.completeExceptionally(failure);
            }
        });
    }

    /** Waits until as much is signed as there is room for. */
    void awaitHeadStart() throws InterruptedException {
        while (pages.remainingCapacity() > 0 && !isWritten()) {
            Thread.sleep(10);
        }
        pages.forEach(CompletableFuture::join);
    }

    /**
     * Says whether that was all. Never waits: cues that are not signed yet come late, and their lateness is measured. A loop that has
     * fallen behind must hear answers faster than it sends, or it would only pile them up, and never get to its timers.
     */
    boolean prompt(double nowSeconds, Consumer<Cue> perform) {
        for (int count = 0; count < PAGE_CUES; count++) {
            if ((page.isEmpty() && !takePage()) || page.element().due().seconds() > nowSeconds) {
                return true;
            }
            perform.accept(page.remove());
        }
        return false;
    }

    boolean isFinished() {
        return isWritten() && pages.isEmpty() && page.isEmpty();
    }

    @Override
    public void close() {
        writer.interrupt();
    }

    private boolean isWritten() {
        if (written.isCompletedExceptionally()) {
            written.join();
        }
        return written.isDone();
    }

    private boolean takePage() {
        CompletableFuture<List<Cue>> next = pages.peek();
        return next != null && next.isDone() && page.addAll(pages.remove().join());
    }

    private void turnPage() {
        List<Supplier<Cue>> full = List.copyOf(unsigned);
        unsigned.clear();
        try {
            pages.put(CompletableFuture.supplyAsync(
                    () -> full.stream().map(Supplier::get).toList(), signers));
        } catch (InterruptedException closed) {
            throw new CancellationException("the run was ended early");
        }
    }
}
