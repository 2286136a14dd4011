package coop.tidewater.ledger.history;

import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.StripeReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Seats that answer at once, with no network between them. They are asked in order.
 *
 * @param answers empty from a seat that is away
 */
public record DirectSeats(BiFunction<Integer, ShardQuestion, Optional<CompletableFuture<byte[]>>> answers)
        implements Seats {
    @Override
    public CompletableFuture<StripeReader> gather(
            StripeReader reader, ShardQuestion.Cells question, List<Integer> owners, Urgency urgency) {
        boolean haveAllAnswered = true;
        for (int shard = 0; shard < owners.size() && !reader.needs().isEmpty(); shard++) {
            if (owners.get(shard) != ShardPlacement.VACANT) {
                Optional<byte[]> answer =
                        answers.apply(owners.get(shard), question.of(shard)).map(CompletableFuture::join);
                haveAllAnswered &= answer.isPresent();
                answer.flatMap(bytes -> Stripes.checked(bytes, _ -> Optional.of(Cell.decodeAll(bytes))))
                        .ifPresent(cells -> cells.forEach(reader::take));
            }
        }
        return reader.needs().isEmpty()
                ? CompletableFuture.completedFuture(reader)
                : CompletableFuture.failedFuture(new ShardsLackingException(question.period(), haveAllAnswered));
    }

    @Override
    public CompletableFuture<byte[]> askOneOf(List<Integer> unasked, ShardQuestion question, Urgency urgency) {
        return unasked.isEmpty()
                ? CompletableFuture.failedFuture(new ShardsLackingException(question.period(), false))
                : answers.apply(unasked.removeFirst(), question).orElse(CompletableFuture.completedFuture(new byte[0]));
    }
}
