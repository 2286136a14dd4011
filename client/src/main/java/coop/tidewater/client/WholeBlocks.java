package coop.tidewater.client;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A feed of every position. A block costs a sixth of its entries as server-sent events, and cannot lack one. */
final class WholeBlocks implements FeedSource {
    private static final long UNKNOWN = -1;

    private final LedgerClient client;
    private long nextHeight = UNKNOWN;

    WholeBlocks(LedgerClient client) {
        this.client = client;
    }

    @Override
    public FeedSource.Stretch after(long position, BlockHeader newest) {
        if (newest.position() <= position) {
            nextHeight = newest.position() == position ? newest.height() + 1 : nextHeight;
            return FeedSource.Stretch.none(position, newest);
        }
        if (nextHeight == UNKNOWN) {
            nextHeight = client.entryAt(position + 1)
                    .join()
                    .receipt()
                    .block()
                    .header()
                    .height();
        }
        List<Block> blocks = client.blocks(nextHeight).join();
        var entries = new ArrayList<LedgerFeed.Entry>();
        for (Block block : blocks) {
            long next = block.header().firstPosition();
            for (BlockBody.Leaf leaf : BlockBody.of(block).leaves()) {
                if (next > position) {
                    entries.add(new LedgerFeed.Entry(next, block.header().timeMillis(), leaf));
                }
                next++;
            }
        }
        BlockHeader last = blocks.getLast().header();
        client.haveSeen(blocks.getLast().certified());
        nextHeight = last.height() + 1;
        return new FeedSource.Stretch(entries, last.position(), last.timeMillis());
    }

    @Override
    public Duration pollInterval() {
        return Duration.ofMillis(200);
    }

    @Override
    public void reset() {
        nextHeight = UNKNOWN;
    }
}
