package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.StripeReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The way to the other seats. No call waits. A future fails with a {@link ShardsLackingException} once there is nobody left to ask. */
public interface Seats {
    enum Urgency {
        /** A member is waiting, so it soon asks more seats than it needs. */
        READ,
        /** It gets only a part of the link. */
        REPAIR
    }

    /**
     * Gives the reader cells until it has all that it needs. Nobody else may touch that meanwhile.
     *
     * @param owners by shard, the seat that should have it
     */
    CompletableFuture<StripeReader> gather(
            StripeReader reader, ShardQuestion.Cells question, List<Integer> owners, Urgency urgency);

    /** Gives an answer of one of those seats, which may have no bytes. A seat that has answered is taken off the list, and a silent one stays on it. */
    CompletableFuture<byte[]> askOneOf(List<Integer> unasked, ShardQuestion question, Urgency urgency);
}
