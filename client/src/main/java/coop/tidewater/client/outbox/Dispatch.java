package coop.tidewater.client.outbox;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.Fate;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Takes a signed action to a fate that is final, or throws {@link OutboxException}. */
record Dispatch(LedgerClient client, Action action) {
    /** A refusal proves nothing: the node may have passed the action on all the same. */
    Fate send() {
        return await(client.submit(action));
    }

    /** For one with a deadline: whatever the nodes say, it waits for a receipt or for the proof that there will be none. */
    Fate settle() {
        try {
            return client.settle(action).join();
        } catch (CompletionException e) {
            throw new OutboxException(new OutboxException.Unanswered(action), e);
        }
    }

    Fate await(CompletableFuture<Receipt> submitted) {
        try {
            return new Fate.Applied(submitted.join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof ActionClosedException closed) {
                return closed.standing() == Standing.EXPIRED ? new Fate.Lapsed() : recall();
            }
            throw new OutboxException(new OutboxException.Unanswered(action), e);
        }
    }

    /** For one that is probably closed, or whose key may be gone: a node only refuses that, which proves nothing. */
    Fate lookOrSend() {
        Fate fate = Fate.of(client, action);
        return fate instanceof Fate.Open ? send() : fate;
    }

    /** One read shows this, however old the action is. */
    boolean isClosed() {
        return client.isClosed(
                action,
                client.readNewest(new Query.OfNumber(action.signer(), action.number()))
                        .join());
    }

    /** Its number is used, and no node has its receipt at hand. */
    private Fate recall() {
        try {
            Fate fate = Fate.of(client, action);
            if (fate instanceof Fate.Open) {
                throw new LedgerException(Problem.Code.BEHIND, "the nodes that answered since lag");
            }
            return fate;
        } catch (CompletionException | LedgerException e) {
            throw new OutboxException(new OutboxException.NumberUsed(action), e);
        }
    }
}
