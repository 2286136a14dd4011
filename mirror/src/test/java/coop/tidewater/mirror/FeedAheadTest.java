package coop.tidewater.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.FeedCursor;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.block.BlockBody;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class FeedAheadTest {
    @ParameterizedTest
    @CsvSource({"0, 24", "40000, 3", "300000, 1"})
    void whatWaitsIsCountedInEntries(int entries, int parts) {
        var row = new BlockBody.Leaf(new Payment(0, "Surplus", 0, 1, 1, ""), Outcome.DONE);
        var part = new LedgerFeed.Part(
                Collections.nCopies(entries, new LedgerFeed.Entry(1, 0, row)), new FeedCursor(1, List.of()), 0, false);
        var fetching = new CompletableFuture<Thread>();
        try (var ahead = new FeedAhead(
                () -> {
                    fetching.complete(Thread.currentThread());
                    return part;
                },
                () -> {})) {
            while (fetching.join().getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertThat(ahead.take(_ -> {})).hasSize(parts);
        }
    }
}
