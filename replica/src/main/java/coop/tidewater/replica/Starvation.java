package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LEAST_SEATS_TO_SHED;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STARVED_WISH_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.VotingOnly;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/** Reads, in each sweep, the signs that {@link VotingOnly} goes by. */
final class Starvation {
    private final Certifier certifier;
    private final Peers peers;

    /** Of the newest ordered block in each of the last second's sweeps, the oldest first. */
    private final Deque<Long> orderedHeights = new ArrayDeque<>();

    /** By id, the peers whose last shares said that they are voting only. */
    private final BitSet shedding = new BitSet();

    /** A node that has just started is behind for other reasons. */
    private boolean hasServed;

    Starvation(Certifier certifier, Peers peers) {
        this.certifier = certifier;
        this.peers = peers;
    }

    void heardOfWish(int peer, long millis) {
        shedding.set(peer, millis >= STARVED_WISH_MILLIS);
    }

    void disconnected(int peer) {
        shedding.clear(peer);
    }

    /** What this node tells its peers, in place of what its tempo wants. */
    long wishMillis(long wantedMillis) {
        return certifier.mode().isVotingOnly() ? STARVED_WISH_MILLIS : Math.min(wantedMillis, STARVED_WISH_MILLIS - 1);
    }

    VotingOnly.Signs sweep(Epoch epoch, boolean isCurrent) {
        hasServed |= isCurrent;
        long ownHeight = certifier.certified().height();
        long peersHeight = peers.honestHeight();
        boolean isFollowed = peersHeight >= 0 && !peers.haveMovedOn();
        return new VotingOnly.Signs(
                hasServed && epoch.isWitness() && certifier.mayCountersign() && haveOthersLedgersToSpare(),
                areTooManyShedding(),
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
     * A majority must execute, also once a third of all have died: that leaves 50 of 300 that may lag or shed. If they have died already,
     * a quarter of those are kept in hand. Liars can feign level ledgers, and then cost one wait for a majority.
     */
    private boolean haveOthersLedgersToSpare() {
        Roster roster = certifier.roster();
        long levelHeight = Math.max(0, peers.honestHeight() - 2 * FRESH_ROUNDS);
        long whole = peers.seated().stream()
                .filter(peer -> peer.height() >= levelHeight && !shedding.get(peer.id))
                .count();
        return roster.size() >= LEAST_SEATS_TO_SHED
                && whole > peers.seated().size() - spareLedgers()
                && whole >= roster.supermajority() - spareLedgers() * 3 / 4;
    }

    /** Several may begin before they hear of each other. Liars who say so leave a starved node no worse off than without this state. */
    private boolean areTooManyShedding() {
        return peers.seated().stream().filter(peer -> shedding.get(peer.id)).count() >= spareLedgers();
    }

    private int spareLedgers() {
        return certifier.roster().supermajority() - certifier.roster().majority();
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
