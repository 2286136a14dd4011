package coop.tidewater.node.core;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.node.core.Tally.Mark;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes each round from ordered to applied to certified. A round may come from this node's graph or, as a certified
 * block, from a peer; whichever is first is applied, and the other is then only a confirmation.
 */
final class Chain {
    /** Shares and fetched blocks are taken this far beyond the newest certified block. */
    private static final int MAX_BLOCKS_AHEAD = 256;

    /** A block on its way. */
    private static final class Pending {
        final long beganMillis;

        /** The sync that covers the events which decided it. */
        final long syncMark;

        @Nullable
        Applied applied;

        @Nullable
        BlsSignature ownShare;

        @Nullable
        CertifiedHeader certified;

        Pending(long beganMillis, long syncMark) {
            this.beganMillis = beganMillis;
            this.syncMark = syncMark;
        }
    }

    private record Applied(BlockHeader header, Hash hash, Roster nextRoster) {}

    private final Context context;
    private final Shares shares;

    /** The blocks above {@link #certified} that the ledger was given, oldest first. */
    private final List<Pending> pending = new ArrayList<>();

    private BlockHeader certified;
    private Roster roster;
    private long certifiedMillis;
    private long selfCertifiedMillis = Long.MIN_VALUE / 2;
    private boolean hasDiverged;

    Chain(Context context, BlockHeader certified, Roster roster) {
        this.context = context;
        this.shares = new Shares(context);
        this.certified = certified;
        this.roster = roster;
        this.certifiedMillis = context.nowMillis();
    }

    BlockHeader certified() {
        return certified;
    }

    /** The roster of the block after the certified one. */
    Roster roster() {
        return roster;
    }

    /** The newest certified round of the current epoch, or -1. */
    long certifiedRound() {
        return certified.nextRound() - 1;
    }

    long certifiedMillis() {
        return certifiedMillis;
    }

    /** When shares, and not a fetch, last gave a certificate. */
    long selfCertifiedMillis() {
        return selfCertifiedMillis;
    }

    /** How long the oldest uncertified block has waited. */
    long backlogMillis() {
        return pending.isEmpty() ? 0 : context.nowMillis() - pending.getFirst().beganMillis;
    }

    int backlogBlocks() {
        return pending.size();
    }

    /** The lowest height that the ledger has not been given. */
    long nextHeight() {
        return certified.height() + pending.size() + 1;
    }

    /** The lowest height that no certificate is held for. */
    long nextUncertifiedHeight() {
        return certified.height()
                + 1
                + pending.stream().takeWhile(block -> block.certified != null).count();
    }

    void ordered(OrderedRound round) {
        long expected = certified.nextRound() + pending.size();
        if (round.round() > expected) {
            context.effects().halt("invariant C1: round " + round.round() + " was ordered before " + expected);
        } else if (round.round() == expected) {
            pending.add(new Pending(context.nowMillis(), context.durability().sync()));
            context.effects().apply(roster, round);
        }
    }

    /** Takes what is new in a peer's block. False if the block is forged or incomplete. */
    boolean fetched(Block block) {
        long offset = block.header().height() - certified.height() - 1;
        boolean isOfUse = offset >= 0
                && offset <= pending.size()
                && offset < MAX_BLOCKS_AHEAD
                && block.header().epoch() == roster.epoch()
                && (offset == pending.size() || pending.get((int) offset).certified == null);
        if (!isOfUse) {
            return true;
        }
        if (!isCertified(block.certified()) || (offset == pending.size() && !block.hasItsBody())) {
            return false;
        }
        if (offset == pending.size()) {
            pending.add(new Pending(context.nowMillis(), 0));
            context.effects().replay(block);
            context.tally().add(Mark.BLOCKS_FETCHED);
        }
        pending.get((int) offset).certified = block.certified();
        context.tally().add(Mark.CERTIFICATES_FETCHED);
        return true;
    }

    private boolean isCertified(CertifiedHeader block) {
        return block.certificate().hasSupermajorityOf(roster)
                && context.notary()
                        .isBlockSignedBy(
                                block.certificate().signers().stream()
                                        .mapToObj(roster::seat)
                                        .toList(),
                                block.header().hash(context.network()),
                                block.certificate().aggregate());
    }

    void applied(BlockHeader header, Roster nextRoster) {
        Pending block = pending.get((int) (header.height() - certified.height() - 1));
        block.applied = new Applied(header, header.hash(context.network()), nextRoster);
    }

    void receive(int peer, Message.Share share) {
        if (share.height() > certified.height() && share.height() <= certified.height() + MAX_BLOCKS_AHEAD) {
            shares.add(share.height(), peer, share.signature());
        }
    }

    /** The peer may have missed them, and may be unable to certify without them. */
    void resendShares(int peer) {
        for (int offset = 0; offset < pending.size(); offset++) {
            BlsSignature share = pending.get(offset).ownShare;
            if (share != null) {
                context.effects()
                        .send(peer, new Message.Share(certified.height() + 1 + offset, certified.height(), share));
            }
        }
    }

    void tick() {
        signApplied();
        while (!pending.isEmpty() && !hasDiverged && certifyOldest()) {
            // Each certificate may uncover the next.
        }
    }

    /**
     * Signs only once the deciding events are on disk. A certificate then means that more than a third of the nodes
     * are honest and can derive the block again, even if every node loses power (P1).
     */
    private void signApplied() {
        for (Pending block : pending) {
            Applied applied = block.applied;
            if (applied == null || !context.durability().covers(block.syncMark)) {
                return;
            }
            if (block.ownShare == null && block.certified == null && isSeated()) {
                block.ownShare = context.notary().signBlock(applied.hash());
                var share = new Message.Share(applied.header().height(), certified.height(), block.ownShare);
                shares.add(share.height(), context.self(), share.signature());
                context.effects().broadcast(context.peers().seatedIds(), share);
            }
        }
    }

    boolean isSeated() {
        int creator = roster.creatorOf(context.self());
        return creator >= 0 && context.notary().holds(roster.seat(creator));
    }

    private boolean certifyOldest() {
        Pending oldest = pending.getFirst();
        Applied applied = oldest.applied;
        if (applied == null) {
            return false;
        }
        CertifiedHeader proof = oldest.certified;
        if (proof == null) {
            var certificate = shares.certify(applied.header().height(), applied.hash(), roster);
            if (certificate.isEmpty()) {
                return false;
            }
            proof = new CertifiedHeader(applied.header(), certificate.get());
            selfCertifiedMillis = context.nowMillis();
        } else if (!proof.header().equals(applied.header())) {
            hasDiverged = true;
            context.effects()
                    .halt("invariant C2: this node made " + applied.header() + " but the network certified " + proof);
            return false;
        }
        context.effects().certify(proof);
        advanceTo(applied);
        return true;
    }

    private void advanceTo(Applied block) {
        certified = block.header();
        certifiedMillis = context.nowMillis();
        shares.forget(certified.height());
        pending.removeFirst();
        if (certified.endsEpoch()) {
            // Rounds that were ordered after the epoch's last are void, and the ledger has ignored them.
            pending.clear();
            shares.pardon();
            roster = block.nextRoster();
        }
    }
}
