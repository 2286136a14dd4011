package coop.tidewater.replica.certify;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Spans;
import coop.tidewater.replica.host.Spans.Span;
import org.jspecify.annotations.Nullable;

/** A block that the ledger has been given, on its way to being certified here. */
final class PendingBlock {
    record Applied(BlockHeader header, Hash shareMessage, Roster nextRoster) {}

    /**
     * What this node's disk must hold before it can make a block again after a loss of power.
     *
     * @param logMark of the sync that covers the events which decided the block, and all blocks since the fetched one
     * @param fetchedHeight of the newest block up to it that came from a peer. No logged events decide that, so the ledger must hold it
     */
    record Grounds(long logMark, long fetchedHeight) {}

    final long beganMillis;
    final Grounds grounds;

    /** Absent if it came from a peer. */
    final @Nullable OrderedRound round;

    /** When this node made those of the round's events that are its own, by the wall clock. */
    long[] ownMadeMillis = {};

    /** Of its body, if it came from a peer. */
    int fetchedBytes;

    @Nullable
    Applied applied;

    @Nullable
    BlsShare ownShare;

    @Nullable
    CertifiedHeader certified;

    PendingBlock(long beganMillis, Grounds grounds, @Nullable OrderedRound round) {
        this.round = round;
        this.beganMillis = beganMillis;
        this.grounds = grounds;
    }

    void time(Span stage, Spans spans, long wallMillis) {
        for (long madeMillis : ownMadeMillis) {
            spans.add(stage, wallMillis - madeMillis);
        }
    }
}
