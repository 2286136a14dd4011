package coop.tidewater.replica.certify;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes each round from ordered to applied to certified. A round may come from this node's graph or, as a certified
 * block, from a peer; whichever is first is applied, and the other is then only a confirmation.
 */
public final class Certifier {
    /** Shares are taken this far beyond the newest certified block. */
    private static final int MAX_BLOCKS_AHEAD = 256;

    /** Behind a disk that hangs, older ones are given up: whoever needed them has fetched the certificate. */
    private static final int MAX_OWED_SHARES = 16;

    private static final int USUAL_BLOCKS = 8;
    private static final int MAX_USUAL_MILLIS = 1_000;

    /** A block that has waited this long may need the shares of those who once sent a wrong one. */
    private static final int PARDON_MILLIS = 4_000;

    /** A block on its way. */
    private static final class Pending {
        final long beganMillis;

        /** The sync that covers the events which decided it. */
        final long syncMark;

        /** Absent if it came from a peer. */
        final @Nullable OrderedRound round;

        @Nullable
        Applied applied;

        @Nullable
        BlsSignature ownShare;

        @Nullable
        CertifiedHeader certified;

        Pending(long beganMillis, long syncMark, @Nullable OrderedRound round) {
            this.round = round;
            this.beganMillis = beganMillis;
            this.syncMark = syncMark;
        }
    }

    private record Applied(BlockHeader header, Hash hash, Roster nextRoster) {}

    /** A block that was certified before this node's disk let it sign. */
    private record Owed(Applied block, long syncMark) {}

    private final Context context;
    private final Shares shares;

    /** The blocks above {@link #certified} that the ledger was given, oldest first. */
    private final List<Pending> pending = new ArrayList<>();

    /** Ordered rounds that the ledger cannot be given yet, because of a snapshot. The graph puts none out twice. */
    private final Deque<OrderedRound> deferred = new ArrayDeque<>();

    private final Deque<Owed> owed = new ArrayDeque<>();

    private BlockHeader certified;
    private Roster roster;
    private final List<Message.Share> heldShares = new ArrayList<>();
    private long heldSinceMillis;
    private double usualMillis = 1;
    private long certifiedMillis;
    private long selfCertifiedMillis = Long.MIN_VALUE / 2;
    private long pardonedMillis;
    private boolean hasDiverged;
    private boolean isSuspended;
    private boolean wasSuspended;

    public Certifier(Context context, BlockHeader certified, Roster roster) {
        this.context = context;
        this.shares = new Shares(context);
        this.certified = certified;
        this.roster = roster;
        this.certifiedMillis = context.nowMillis();
    }

    public BlockHeader certified() {
        return certified;
    }

    /** The roster of the block after the certified one. */
    public Roster roster() {
        return roster;
    }

    /** The newest certified round of the current epoch, or -1. */
    public long certifiedRound() {
        return certified.nextRound() - 1;
    }

    /** The newest round of the current epoch that the ledger has applied, or -1. */
    public long appliedRound() {
        return certifiedRound()
                + pending.stream().takeWhile(block -> block.applied != null).count();
    }

    /** How long a recent block has taken. */
    public double usualMillis() {
        return usualMillis;
    }

    public long certifiedMillis() {
        return certifiedMillis;
    }

    /** When shares, and not a fetch, last gave a certificate. */
    public long selfCertifiedMillis() {
        return selfCertifiedMillis;
    }

    /** How long the oldest uncertified block has waited. */
    public long backlogMillis() {
        return pending.isEmpty() ? 0 : context.nowMillis() - pending.getFirst().beganMillis;
    }

    /** How long the oldest unapplied block has waited. */
    public long unappliedMillis() {
        for (Pending block : pending) {
            if (block.applied == null) {
                return context.nowMillis() - block.beganMillis;
            }
        }
        return 0;
    }

    public int backlogBlocks() {
        return pending.size() + deferred.size();
    }

    /** The lowest height that the ledger has not been given. */
    public long nextHeight() {
        return certified.height() + pending.size() + 1;
    }

    /** The lowest height that no certificate is held for. */
    public long nextUncertifiedHeight() {
        return certified.height()
                + 1
                + pending.stream().takeWhile(block -> block.certified != null).count();
    }

    public void ordered(OrderedRound round) {
        deferred.addLast(round);
        applyDeferred();
        if (!deferred.isEmpty() && !wasSuspended) {
            context.effects().halt("invariant C1: round " + round.round() + " was ordered before " + nextRound());
        }
    }

    private long nextRound() {
        return certified.nextRound() + pending.size();
    }

    /** After a snapshot some rounds may be missing here, but only those that had come as blocks, and will again. */
    private void applyDeferred() {
        while (!isSuspended && !deferred.isEmpty() && deferred.getFirst().round() <= nextRound()) {
            OrderedRound round = deferred.removeFirst();
            if (round.round() == nextRound()) {
                pending.add(
                        new Pending(context.nowMillis(), context.durability().sync(), round));
                context.effects().apply(roster, round);
            }
        }
    }

    /** Whether the ledger has no state, and so takes no blocks. */
    public boolean isSuspended() {
        return isSuspended;
    }

    public void suspend() {
        isSuspended = true;
        wasSuspended = true;
        pending.reversed().stream()
                .map(block -> block.round)
                .filter(Objects::nonNull)
                .forEach(deferred::addFirst);
        pending.clear();
    }

    /** The ledger has this block on its disk. */
    public void resumeAt(BlockHeader header, Roster nextRoster) {
        isSuspended = false;
        moveTo(header, nextRoster);
    }

    /** Takes a peer's block of the {@linkplain #nextUncertifiedHeight next height}. False if it is forged or incomplete. */
    public boolean fetched(Block block) {
        long offset = block.header().height() - certified.height() - 1;
        if (!context.isCertified(block.certified(), roster) || (offset == pending.size() && !isWhole(block))) {
            return false;
        }
        if (offset == pending.size()) {
            pending.add(new Pending(context.nowMillis(), 0, null));
            context.effects().replay(block);
            context.counters().add(Mark.BLOCKS_FETCHED);
        }
        pending.get((int) offset).certified = block.certified();
        context.counters().add(Mark.CERTIFICATES_FETCHED);
        return true;
    }

    private boolean isWhole(Block block) {
        return block.hasItsBody()
                && block.forgedEvents().stream()
                        .allMatch(event -> context.signer()
                                .isEventSignedBy(
                                        roster.seat(event.header().slot().creator()),
                                        event.header().hash(context.network()),
                                        event.signature()));
    }

    public void applied(BlockHeader header, Roster nextRoster) {
        if (isSuspended) {
            return;
        }
        Pending block = pending.get((int) (header.height() - certified.height() - 1));
        block.applied = new Applied(header, header.hash(context.network()), nextRoster);
    }

    public void receive(int peer, Message.Share share) {
        if (share.height() > certified.height() && share.height() <= certified.height() + MAX_BLOCKS_AHEAD) {
            shares.add(share.height(), peer, share.signature());
        }
    }

    /** The peer may have missed them, and may be unable to certify without them. */
    public void resendShares(int peer) {
        for (int offset = 0; offset < pending.size(); offset++) {
            BlsSignature share = pending.get(offset).ownShare;
            if (share != null) {
                context.effects()
                        .send(peer, new Message.Share(certified.height() + 1 + offset, certified.height(), share));
            }
        }
    }

    /** Called as an own event goes out, so that they can share its packets. */
    public void sendShares() {
        heldShares.forEach(share -> context.effects().broadcast(context.peers().seatedIds(), share));
        heldShares.clear();
    }

    public void tick() {
        applyDeferred();
        signOwed();
        signApplied();
        if (!heldShares.isEmpty()
                && context.nowMillis() - heldSinceMillis
                        >= context.settings().paceOf(roster).shareDelayMillis(roster.size())) {
            sendShares();
        }
        if (backlogMillis() > PARDON_MILLIS && context.nowMillis() - pardonedMillis > PARDON_MILLIS) {
            pardonedMillis = context.nowMillis();
            shares.pardon();
        }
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
                block.ownShare = share(applied);
                shares.add(applied.header().height(), context.self(), block.ownShare);
            }
        }
    }

    /** Liars' shares may have given this node its certificate. A peer that they keep theirs from needs every honest one. */
    private void signOwed() {
        while (!owed.isEmpty() && context.durability().covers(owed.getFirst().syncMark())) {
            share(owed.removeFirst().block());
        }
        while (owed.size() > MAX_OWED_SHARES) {
            owed.removeFirst();
        }
    }

    private BlsSignature share(Applied block) {
        BlsSignature signature = context.signer().signBlock(block.hash());
        heldSinceMillis = heldShares.isEmpty() ? context.nowMillis() : heldSinceMillis;
        heldShares.add(new Message.Share(block.header().height(), certified.height(), signature));
        return signature;
    }

    public boolean isSeated() {
        int creator = roster.creatorOf(context.self());
        return creator >= 0 && context.signer().holds(roster.seat(creator));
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
            if (oldest.ownShare == null && isSeated()) {
                owed.addLast(new Owed(applied, oldest.syncMark));
            }
        } else if (!proof.header().equals(applied.header())) {
            hasDiverged = true;
            context.effects().diverged(applied.header(), proof);
            return false;
        }
        context.effects().certify(proof);
        long tookMillis = Math.clamp(proof.header().timeMillis() - certified.timeMillis(), 1, MAX_USUAL_MILLIS);
        usualMillis += (tookMillis - usualMillis) / USUAL_BLOCKS;
        pending.removeFirst();
        moveTo(applied.header(), applied.nextRoster());
        return true;
    }

    private void moveTo(BlockHeader header, Roster nextRoster) {
        certified = header;
        certifiedMillis = context.nowMillis();
        shares.forget(certified.height());
        if (nextRoster.epoch() != roster.epoch()) {
            // Rounds that were ordered after the epoch's last are void, and the ledger has ignored them.
            pending.clear();
            deferred.clear();
            shares.pardon();
            roster = nextRoster;
        }
    }
}
