package coop.tidewater.client.outbox;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Receipt;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * {@linkplain SealedReferences#forward Forwards} the references of payments that are made. Those to one payee take turns, and all that come
 * during a turn share the next. It is thread-safe. Journal: bug-v5-a-batch-crossed-a-rotation.
 */
final class Forwarding {
    private record Parties(long payer, PublicKey key, long payee) {}

    private record Turn(List<Map.Entry<SealedTransfer, Receipt>> made, CompletableFuture<Void> end) {
        Turn() {
            this(new ArrayList<>(), new CompletableFuture<>());
        }
    }

    private final LedgerClient client;
    private final BiFunction<Long, SigningKey, Function<Operation, Action>> signers;

    /** For those whose turn is under way. */
    private final Map<Parties, Turn> next = new HashMap<>();

    Forwarding(LedgerClient client, BiFunction<Long, SigningKey, Function<Operation, Action>> signers) {
        this.client = client;
        this.signers = signers;
    }

    /** The payment is made whatever comes of this, so it never fails. {@link SealedReferences#shareWith} does the same later. */
    synchronized CompletableFuture<Void> begin(Action action, Receipt receipt) {
        if (!(action.operation() instanceof SealedTransfer sealed
                && receipt.outcome().succeeded())) {
            return CompletableFuture.completedFuture(null);
        }
        var parties = new Parties(action.signer(), action.key(), sealed.recipient());
        Turn turn = next.getOrDefault(parties, new Turn());
        turn.made.add(Map.entry(sealed, receipt));
        if (next.put(parties, turn) == null) {
            takeTheNextTurn(parties, turn);
        }
        return turn.end;
    }

    private synchronized void takeTheNextTurn(Parties parties, Turn turn) {
        if (turn.made.isEmpty()) {
            next.remove(parties);
            return;
        }
        var following = new Turn();
        next.put(parties, following);
        Thread.startVirtualThread(() -> {
            try {
                forward(parties, turn.made);
            } catch (CompletionException | UncheckedIOException _) {
                // The payee's former key, and the payer's, still open them.
            } finally {
                takeTheNextTurn(parties, following);
                turn.end.complete(null);
            }
        });
    }

    /** Only if the client reads as the key that has signed them. */
    private void forward(Parties parties, List<Map.Entry<SealedTransfer, Receipt>> made) {
        var references = new SealedReferences(client, parties.payer);
        references
                .ownKey(parties.key)
                .ifPresent(key -> references.forward(parties.payee, made, signers.apply(parties.payer, key)));
    }
}
