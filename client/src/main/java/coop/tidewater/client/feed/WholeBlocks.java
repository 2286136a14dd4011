package coop.tidewater.client.feed;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A feed of every position. A block costs a sixth of its entries as server-sent events, and cannot lack one. */
public final class WholeBlocks implements FeedSource {
    private static final long UNKNOWN = -1;

    /** Half of what a node gives at once. Less is no lie, since it may lag. But it could give a block at a time, so they take turns. */
    private static final int SHORT_ANSWER_BYTES = 1 << 19;

    private static final int SHORT_ANSWERS_PER_TURN = 3;

    private final LedgerClient client;
    private long nextHeight = UNKNOWN;
    private int shortAnswers;
    private int turn;

    public WholeBlocks(LedgerClient client) {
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
        List<Block> blocks = nextBlocks(newest);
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

    private List<Block> nextBlocks(BlockHeader newest) {
        boolean turns = shortAnswers == SHORT_ANSWERS_PER_TURN;
        shortAnswers %= SHORT_ANSWERS_PER_TURN;
        List<Block> blocks = (turns ? client.blocks(nextHeight, ++turn) : client.blocks(nextHeight)).join();
        boolean isShort = blocks.getLast().header().position() < newest.position()
                && blocks.stream().mapToLong(block -> block.body().length).sum() < SHORT_ANSWER_BYTES;
        shortAnswers = isShort ? shortAnswers + 1 : 0;
        return blocks;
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
