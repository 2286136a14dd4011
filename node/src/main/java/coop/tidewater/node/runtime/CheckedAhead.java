package coop.tidewater.node.runtime;

import coop.tidewater.ledger.snapshot.Checked;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Checks peers' answers about the past on one thread, for the ledger's writer to keep on another. A checked block takes some twenty times
 * its bytes, so no check begins while those that wait for the writer fill their room.
 */
public final class CheckedAhead {
    private final Executor checker;
    private final Executor writer;

    // These two are the checker's.
    private final Queue<Runnable> unchecked = new ArrayDeque<>();
    private long roomBytes;

    /** @param checker runs one task at a time */
    public CheckedAhead(Executor checker, Executor writer, long roomBytes) {
        this.checker = checker;
        this.writer = writer;
        this.roomBytes = roomBytes;
    }

    public void add(Supplier<Checked> check, Consumer<Checked> keep) {
        checker.execute(() -> {
            unchecked.add(() -> handOver(check.get(), keep));
            checkWhileThereIsRoom();
        });
    }

    private void handOver(Checked checked, Consumer<Checked> keep) {
        long bytes = checked.heapBytes();
        roomBytes -= bytes;
        writer.execute(() -> {
            keep.accept(checked);
            checker.execute(() -> {
                roomBytes += bytes;
                checkWhileThereIsRoom();
            });
        });
    }

    private void checkWhileThereIsRoom() {
        while (roomBytes >= 0 && !unchecked.isEmpty()) {
            unchecked.remove().run();
        }
    }
}
