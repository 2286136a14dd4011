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
import java.util.stream.Stream;

/** Has the {@link DueRequests} drawn and signed a few seconds ahead, on other threads, into a {@link Script} for each lane. */
final class Prompter implements AutoCloseable {
    private static final int PAGE_CUES = 512;
    private static final int PAGES_AHEAD = 512;

    private final Executor signers;
    private final List<Script> scripts;
    private final CompletableFuture<Void> written = new CompletableFuture<>();
    private final Thread writer;
    private int unsignedCues;

    Prompter(Stage stage, LaneLayout lanes, Executor signers) {
        this.signers = signers;
        scripts = Stream.generate(Script::new).limit(lanes.count()).toList();
        writer = Thread.ofPlatform().name("arrivals").daemon().start(() -> {
            try {
                var arrivals = new DueRequests(stage, stage.cast().drawOldPosts(_ -> {}), (cue, account) -> {
                    scripts.get(lanes.laneOf(account, stage.cast().homeOf(account)))
                            .unsigned
                            .add(cue);
                    unsignedCues++;
                });
                while (arrivals.drawNext()) {
                    if (unsignedCues >= PAGE_CUES * lanes.homes()) {
                        turnPages();
                    }
                }
                turnPages();
                written.complete(null);
            } catch (RuntimeException failure) {
                written.completeExceptionally(failure);
            }
        });
    }

    Script scriptOf(int lane) {
        return scripts.get(lane);
    }

    /** Waits until as much is signed as there is room for. */
    void awaitHeadStart() throws InterruptedException {
        while (scripts.getLast().pages.remainingCapacity() > 0 && !isWritten()) {
            Thread.sleep(10);
        }
        scripts.forEach(script -> script.pages.forEach(CompletableFuture::join));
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

    /** All at once, or a quiet lane's cues would fall due before its page was full. */
    private void turnPages() {
        scripts.forEach(Script::turnPage);
        unsignedCues = 0;
    }

    /** One lane's cues, which it hands over when they are due. */
    final class Script {
        private final BlockingQueue<CompletableFuture<List<Cue>>> pages = new ArrayBlockingQueue<>(PAGES_AHEAD);
        private final Queue<Cue> page = new ArrayDeque<>();
        private final List<Supplier<Cue>> unsigned = new ArrayList<>();

        /**
         * Says whether that was all. Never waits: cues that are not signed yet come late, and their lateness is measured. A loop that has
         * fallen behind must hear answers faster than it sends, or it would only pile them up, and never get to its timers.
         */
        boolean prompt(double nowSeconds, Consumer<Cue> perform) {
            for (int count = 0; count < PAGE_CUES; count++) {
                if (!hasSignedCue() || page.element().due().seconds() > nowSeconds) {
                    return true;
                }
                perform.accept(page.remove());
            }
            return false;
        }

        boolean isFinished() {
            return isWritten() && pages.isEmpty() && page.isEmpty();
        }

        private boolean hasSignedCue() {
            while (page.isEmpty() && pages.peek() instanceof CompletableFuture<?> next && next.isDone()) {
                page.addAll(pages.remove().join());
            }
            return !page.isEmpty();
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
}
