package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.snapshot.Arrears.Gap;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The part of a gap that lies between a rescue under version 1 and the end of that version. Its certificates name only an epoch's number,
 * so the blocks that the rescue gave up have valid ones too. These are therefore fetched backward, each by the hash that the next one names.
 */
final class AmbiguousBlocks {
    private final History history;
    private final LongPredicate isHeld;

    private long restartHeight = Long.MAX_VALUE;

    // The newest that may still be lacking.
    private long height;
    private Hash hash = Hash.ZERO;

    /** @param lastHeight of the gap, whose header came with the snapshot */
    AmbiguousBlocks(History history, long lastHeight, LongPredicate isHeld) {
        this.history = history;
        this.isHeld = isHeld;
        history.certifiedHeader(lastHeight).ifPresent(last -> findBelow(last.header()));
    }

    private void findBelow(BlockHeader last) {
        Lineage lineage = history.lineageAfter(last);
        restartHeight = firstEnd(
                        lineage, change -> change.isRestart() && change.next().version() == Version.FIRST)
                .map(BlockHeader::height)
                .orElse(Long.MAX_VALUE);
        BlockHeader newest = firstEnd(lineage, change -> change.next().version() > Version.FIRST)
                .orElse(last);
        height = newest.height();
        hash = newest.hash(lineage.genesis().hash());
    }

    private static Optional<BlockHeader> firstEnd(Lineage lineage, Predicate<EpochChange> isSought) {
        return lineage.changes().stream()
                .filter(isSought)
                .findFirst()
                .map(change -> change.lastBlock().header());
    }

    /** The one to fetch next, or the whole gap once that lacks none of these. */
    Gap firstIn(Gap gap) {
        for (; height > restartHeight && height >= gap.firstHeight(); height--) {
            if (!isHeld.test(height)) {
                return new Gap(height, height, gap.blocksLeft(), Optional.of(hash));
            }
            hash = history.certifiedHeader(height).orElseThrow().header().previous();
        }
        return gap;
    }
}
