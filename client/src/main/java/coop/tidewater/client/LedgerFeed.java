package coop.tidewater.client;

import coop.tidewater.client.feed.FeedFilter;
import coop.tidewater.client.feed.FeedSource;
import coop.tidewater.client.feed.FilteredEvents;
import coop.tidewater.client.feed.WholeBlocks;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Follows what is ordered: each entry once, in order and verified, through any number of failing nodes. It blocks, and is for one thread.
 *
 * {@snippet :
 * try (var feed = LedgerFeed.about(client, FeedCursor.now(client), Set.of(account), Set.of(), System.err::println)) {
 *     while (true) {
 *         feed.next().entries().forEach(entry -> System.out.println(entry.lineOf(account)));
 *     }
 * }
 * }
 */
public final class LedgerFeed implements AutoCloseable {
    /** So many accounts and spaces fit in a node's request line. */
    public static final int MAX_SUBJECTS = 200;

    public record Entry(long position, long timeMillis, BlockBody.Leaf leaf) {
        /** Names each account that has a line for it. */
        public void forEachParty(LongConsumer party) {
            StatementLine.forEachParty(leaf, party);
        }

        public StatementLine lineOf(long party) {
            return StatementLine.of(party, leaf, position, timeMillis);
        }
    }

    /**
     * @param cursor after these entries
     * @param timeMillis a block time up to which nothing is missing, or 0
     * @param isRewind a rescue has given up all entries beyond the cursor, and perhaps what was read meanwhile. It has no entries then
     */
    public record Part(List<Entry> entries, FeedCursor cursor, long timeMillis, boolean isRewind) {}

    private final LedgerClient client;
    private final FeedSource source;
    private FeedCursor cursor;
    private boolean hasCaughtUp;

    private LedgerFeed(LedgerClient client, FeedCursor after, FeedSource source) {
        this.client = client;
        this.cursor = after;
        this.source = source;
    }

    /** Every position, from whole blocks. A private node gives those only to operators and its trusted readers. */
    public static LedgerFeed ofAll(LedgerClient client, FeedCursor after) {
        return new LedgerFeed(client, after, new WholeBlocks(client));
    }

    /**
     * What is about some accounts and spaces. Entries are held back until their proved chains show that none is missing. A space has
     * a chain only from version 4 on.
     *
     * @param onFault hears of each node that fails or leaves something out. The feed then turns to another
     */
    public static LedgerFeed about(
            LedgerClient client,
            FeedCursor after,
            Set<Long> accounts,
            Set<Long> spaces,
            Consumer<LedgerException> onFault) {
        int subjects = accounts.size() + spaces.size();
        if (subjects < 1 || subjects > MAX_SUBJECTS) {
            throw new IllegalArgumentException("a filtered feed follows 1 to " + MAX_SUBJECTS + " accounts and spaces");
        }
        return new LedgerFeed(client, after, new FilteredEvents(client, new FeedFilter(accounts, spaces), onFault));
    }

    /** It may be empty. If no node gives what it needs, it fails as the client's futures do, and can be called again. */
    public Part next() throws InterruptedException {
        if (hasCaughtUp) {
            Thread.sleep(source.pollInterval());
        }
        BlockHeader newest = Cards.of(client, 0).join().block();
        FeedSource.Stretch stretch = cursor.isOvertaken(client) ? null : source.after(cursor.position(), newest);
        if (stretch == null || cursor.isOvertaken(client)) {
            source.reset();
            cursor = cursor.carriedInto(client);
            return new Part(List.of(), cursor, 0, true);
        }
        hasCaughtUp = stretch.through() >= newest.position();
        cursor = new FeedCursor(stretch.through(), cursor.restarts());
        return new Part(stretch.entries(), cursor, stretch.timeMillis(), false);
    }

    @Override
    public void close() {
        source.reset();
    }
}
