package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.VotingOnly;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads, in each sweep, the signs that {@link VotingOnly} goes by. */
final class Starvation {
    private final Certifier certifier;
    private final Peers peers;

    /** Of the newest ordered block in each of the last second's sweeps, the oldest first. */
    private final Deque<Long> orderedHeights = new ArrayDeque<>();

    /** A node that has just started is behind for other reasons. */
    private boolean hasServed;

    Starvation(Certifier certifier, Peers peers) {
        this.certifier = certifier;
        this.peers = peers;
    }

    VotingOnly.Signs sweep(Epoch epoch, boolean isCurrent) {
        hasServed |= isCurrent;
        long ownHeight = certifier.certified().height();
        long peersHeight = peers.honestHeight();
        boolean isFollowed = peersHeight >= 0 && !peers.haveMovedOn();
        return new VotingOnly.Signs(
                hasServed && epoch.isWitness() && certifier.mayCountersign() && haveOthersLedgersToSpare(),
                epoch.isLate(),
                !peers.quorum().hasSpareSeats(),
                peersHeight - ownHeight <= FRESH_ROUNDS && !certifier.isSuspended(),
                lacksMajority(ownHeight + epoch.graph.orderedRound() - certifier.ledgerRound()),
                isFollowed && epoch.listening() == Message.Listening.YES);
    }

    /** Whether this node is voting only, and many honest others have all that its ledger has. */
    boolean mayLeavePeersToOthers() {
        return certifier.mode().isVotingOnly() && haveOthersLedgersToSpare();
    }

    /**
     * A majority must execute, also once a third of all have died: that leaves 50 of 300 that may lag. If they have died already, a
     * quarter of those are kept in hand, which among fewer than thirteen seats is all. Liars can feign level ledgers, and then cost one
     * wait for a majority.
     */
    private boolean haveOthersLedgersToSpare() {
        Roster roster = certifier.roster();
        int spare = roster.supermajority() - roster.majority();
        int spareOfFew = spare * 3 / 4;
        long levelHeight = Math.max(0, peers.honestHeight() - 2 * FRESH_ROUNDS);
        long level = peers.seated().stream()
                .filter(peer -> peer.height() >= levelHeight)
                .count();
        return spareOfFew > 0 && level > peers.seated().size() - spare && level >= roster.supermajority() - spareOfFew;
    }

    private boolean lacksMajority(long orderedHeight) {
        orderedHeights.addLast(orderedHeight);
        long signedHeight = Math.max(
                Math.max(peers.honestHeight(), certifier.certified().height()), certifier.countersignedHeight());
        // An epoch's end voids the rounds that were ordered after it.
        return orderedHeights.size() > SLOW_MILLIS / SWEEP_MILLIS
                && Math.min(orderedHeights.removeFirst(), orderedHeight) > signedHeight;
    }
}
