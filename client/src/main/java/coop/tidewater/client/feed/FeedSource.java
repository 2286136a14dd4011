package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.block.BlockHeader;
import java.time.Duration;
import java.util.List;

/** Where a {@link LedgerFeed} gets its entries. */
public interface FeedSource {
    record Stretch(List<LedgerFeed.Entry> entries, long through, long timeMillis) {
        /** For when that block has nothing beyond the position. */
        static Stretch none(long position, BlockHeader newest) {
            return new Stretch(List.of(), position, newest.timeMillis());
        }
    }

    /** Some of what follows that position, which is where the last stretch ended. */
    Stretch after(long position, BlockHeader newest) throws InterruptedException;

    Duration pollInterval();

    /** Forgets where it was, and hangs up. */
    void reset();
}
