package coop.tidewater.client.outbox;

import coop.tidewater.client.Deadline;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An action that lacks only its expiry and its signature. To make one takes reads, but sends nothing, so that can be given up. */
record UnsignedAction(Member member, Operation operation) {
    Action sign() {
        return member.sign(operation);
    }

    Action sign(long expiryMillis) {
        return member.sign(operation, expiryMillis);
    }

    /** @throws OutboxException if the deadline leaves no time to sign it */
    static UnsignedAction inTime(
            LedgerClient client, Optional<Deadline> deadline, OutboxFolder.Step<UnsignedAction> drafting)
            throws IOException {
        if (deadline.isEmpty()) {
            return drafting.take();
        }
        UnsignedAction draft = within(deadline.get().millisToSign(), drafting);
        if (!client.awaitNewBlock(deadline.get()).join()) {
            throw new OutboxException(new OutboxException.TooLate());
        }
        return draft;
    }

    private static UnsignedAction within(long millis, OutboxFolder.Step<UnsignedAction> drafting) throws IOException {
        var task = new FutureTask<>(drafting::take);
        Thread.startVirtualThread(task);
        try {
            return task.get(millis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new OutboxException(new OutboxException.TooLate(), e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("nothing was signed");
        } catch (ExecutionException e) {
            return rethrow(Objects.requireNonNull(e.getCause()));
        }
    }

    /** What another thread's step has thrown. */
    static <T> T rethrow(Throwable thrown) throws IOException {
        switch (thrown) {
            case IOException failure -> throw failure;
            case RuntimeException failure -> throw failure;
            default -> throw new IllegalStateException(thrown);
        }
    }
}
