package coop.tidewater.replica.certify;

import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.certify.PendingBlock.Applied;
import coop.tidewater.replica.certify.PendingBlock.Grounds;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Spans;
import coop.tidewater.replica.host.Spans.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Signs the blocks that this node's ledger has made. */
final class BlockSigner {
    /** Signs a header, and sends that share to every seat. */
    interface Pen {
        BlsShare share(BlockHeader header, Hash shareMessage);
    }

    /** A block that was certified before this node's disk let it sign. */
    private record Owed(Applied block, Grounds grounds) {}

    private final Pen pen;
    private final Durability durability;
    private final Clock clock;
    private final Spans spans;
    private final Deque<Owed> owed = new ArrayDeque<>();

    BlockSigner(Pen pen, Durability durability, Clock clock, Spans spans) {
        this.pen = pen;
        this.durability = durability;
        this.clock = clock;
        this.spans = spans;
    }

    /**
     * Invariant C2: no share of an executed block leaves a node that could not make that block again after a loss of power. With
     * the {@link Countersigner}'s C3, a certificate then means that it can be made again, even if all lose power (P1).
     */
    private boolean maySign(Grounds grounds) {
        return durability.covers(grounds.logMark()) && durability.coversBlock(grounds.fetchedHeight());
    }

    void signApplied(List<PendingBlock> pending) {
        for (PendingBlock block : pending) {
            Applied applied = block.applied;
            if (applied == null || !maySign(block.grounds)) {
                return;
            }
            if (block.ownShare == null && block.certified == null) {
                block.ownShare = pen.share(applied.header(), applied.shareMessage());
                block.time(Span.SIGNED, spans, clock.wallMillis());
            }
        }
    }

    /** Liars' shares may have given this node its certificate. A peer that they keep theirs from needs every honest one. */
    void owe(Applied block, Grounds grounds) {
        owed.addLast(new Owed(block, grounds));
    }

    void signOwed() {
        while (!owed.isEmpty() && maySign(owed.getFirst().grounds)) {
            Applied block = owed.removeFirst().block();
            pen.share(block.header(), block.shareMessage());
        }
        // Behind a disk that hangs, older ones are given up: whoever needed them has fetched the certificate.
        while (owed.size() > CURRENT_LAG_BLOCKS) {
            owed.removeFirst();
        }
    }

    void forgetOwed() {
        owed.clear();
    }
}
