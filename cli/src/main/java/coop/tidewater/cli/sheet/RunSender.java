package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sends a run's unanswered rows, with as many in flight as the network answers promptly. */
final class RunSender {
    private static final int MIN_IN_FLIGHT = 1_000;
    /** A node takes a little more than this from one account. */
    private static final int MAX_IN_FLIGHT = 20_000;
    /** Below the wait after which the client sends a copy to another node, which would only add to the load. */
    private static final Duration PROMPT =
            Patience.BULK.askAnotherAfter().multipliedBy(3).dividedBy(4);

    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    private record Reply(int row, Action action, boolean wasPrompt, CompletableFuture<Receipt> receipt) {}

    private final LedgerClient client;
    private final RunResults results;
    private final ReceiptLog log;
    private final Consumer<String> progress;
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private int window = MIN_IN_FLIGHT;
    private int inFlight;
    private long reportedNanos = System.nanoTime();
    private @Nullable Throwable setback;

    RunSender(LedgerClient client, RunResults results, ReceiptLog log, Consumer<String> progress) {
        this.client = client;
        this.results = results;
        this.log = log;
        this.progress = progress;
    }

    /** After a row that gets no answer in time it sends no more, waits for those in flight, and throws. */
    void send(int rowCount, IntFunction<Action> actionOf) throws IOException, InterruptedException {
        int row = results.nextUnanswered(0);
        while (inFlight > 0 || (row < rowCount && setback == null)) {
            if (row < rowCount && setback == null && inFlight < window && replies.isEmpty()) {
                submit(row, actionOf.apply(row));
                row = results.nextUnanswered(row + 1);
            } else {
                Reply reply = replies.poll(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                if (reply != null) {
                    take(reply);
                }
            }
            reportIfDue();
        }
        if (setback != null) {
            throw new CommandException(
                    "stopped with " + results.summary() + ". " + setback.getMessage()
                            + "\nThe same command goes on from here, and does no row twice.",
                    setback);
        }
    }

    private void submit(int row, Action action) {
        long sentNanos = System.nanoTime();
        CompletableFuture<Receipt> receipt = client.submit(action);
        receipt.whenComplete((_, _) ->
                replies.add(new Reply(row, action, System.nanoTime() - sentNanos < PROMPT.toNanos(), receipt)));
        inFlight++;
    }

    private void take(Reply reply) throws IOException {
        inFlight--;
        window = Math.clamp(window + (reply.wasPrompt() ? 1L : -1L), MIN_IN_FLIGHT, MAX_IN_FLIGHT);
        if (!reply.receipt().isCompletedExceptionally()) {
            Receipt receipt = reply.receipt().resultNow();
            log.append(new ReceiptLog.Entry(reply.row(), reply.action(), receipt));
            results.receipted(reply.row(), receipt);
        } else if (reply.receipt().exceptionNow() instanceof ActionClosedException closed) {
            results.closed(reply.row(), closed.standing());
        } else {
            setback = reply.receipt().exceptionNow();
        }
    }

    private void reportIfDue() throws IOException {
        if (System.nanoTime() - reportedNanos >= REPORT_INTERVAL.toNanos()) {
            reportedNanos = System.nanoTime();
            log.sync();
            progress.accept("  " + results.summary());
        }
    }
}
