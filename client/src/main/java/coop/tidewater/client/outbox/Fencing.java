package coop.tidewater.client.outbox;

import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Puts a {@link Fence} before all that a key has signed so far. It blocks. Journal: bug-v4-a-lost-key-in-flight. */
final class Fencing implements AutoCloseable {
    /** A node that lags, or another device, can make one too low. */
    private static final int MOST_TRIES = 4;

    private final LedgerClient client;
    private final Outbox outbox;

    /** By account, the number of the last fence that was signed here. */
    private final Map<Long, Long> ownNumbers = new ConcurrentHashMap<>();

    private boolean isClosed;

    Fencing(LedgerClient client, Outbox outbox) {
        this.client = client;
        this.outbox = outbox;
    }

    /** @param wanted are given their chance first */
    void putUp(long account, SigningKey key, List<Action> wanted) throws IOException {
        long nextFree = nextFree(account, key);
        if (Version1Forms.versionOf(client.verifier()) < Version.FOURTH) {
            throw new IOException("payments by key need a network that has upgraded to version 4");
        }
        CompletableFuture.allOf(wanted.stream()
                        .filter(action -> !action.hasExpiredAt(client.clock().newestBlockMillis()))
                        .map(action -> client.submit(action).handle((_, _) -> true))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        for (int tries = 0; tries < MOST_TRIES; tries++, nextFree = nextFree(account, key)) {
            long number = numberAbove(account, nextFree);
            ownNumbers.put(account, number);
            Action fence =
                    new Member(client.verifier().network(), account, key, number, client.clock()).sign(new Fence());
            if (new Dispatch(client, fence).send() instanceof Fate.Applied(Receipt receipt)) {
                Verdict verdict = receipt.outcome().verdict();
                if (verdict == Verdict.DONE) {
                    return;
                }
                if (verdict != Verdict.FENCE_TOO_LOW) {
                    throw new IOException("earlier payments cannot be fenced off: " + verdict.reason());
                }
            }
        }
        throw new IOException(
                "earlier payments cannot be fenced off, since another device keeps taking higher numbers");
    }

    /** Whoever has put up a later fence may pay again what is asked of this outbox, so nothing that is signed here may pass that. */
    void requireNoLaterFenceBelow(long number, long account, PublicKey key) throws IOException {
        if (Fence.isHighEnough(number, ownNumbers.getOrDefault(account, 0L))) {
            requireNoLaterFence(account, key);
        }
    }

    void requireNoLaterFence(long account, PublicKey key) throws IOException {
        Optional<Long> highest = client.readNewest(new Query.OfEntry<>(Sorts.FENCES, account, key))
                .join()
                .value();
        if (highest.orElse(0L) > ownNumbers.getOrDefault(account, 0L)) {
            throw new IOException("another mirror has begun to pay with the same signing key, so ask that one,"
                    + " or restart this one. To run both, give each a key of its own");
        }
    }

    private synchronized long numberAbove(long account, long nextFree) throws IOException {
        if (isClosed) {
            throw new IOException("the outbox is closed");
        }
        return outbox.reserveFrom(account, Fence.numberAbove(nextFree), 1);
    }

    /** It writes nothing more into the outbox's folder. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }

    private long nextFree(long account, SigningKey key) {
        return client.member(account, key).join().nextNumber();
    }
}
