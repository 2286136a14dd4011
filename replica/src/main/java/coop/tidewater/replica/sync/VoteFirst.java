package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNCERTIFIED_ROUNDS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Lets the graph of a node that was away, or whose ledger lags, keep up with the others, ahead of its ledger. Ordering reads no state, so the node
 * votes while it fetches what it missed. The rounds that it orders meanwhile wait in the {@link Certifier}, and need not be fetched.
 */
public final class VoteFirst {
    private final Certifier certifier;
    private final Hashgraph graph;
    private final Peers peers;
    private final BooleanSupplier mayVote;
    private final long roomBytes;
    private boolean isOn;

    /** By round, of the events that wait for the ledger. Those of rounds that the graph has skipped do not: they go with its floor. */
    private final NavigableMap<Long, Long> waitingBytes = new TreeMap<>();

    private long skippedRound = -1;

    /** Until it has caught up. A node whose link or processor cannot do both must give up listening, and follow blocks, unless it is needed. */
    private boolean isFull;

    private boolean yieldsLink;

    /** Whether the peers have stopped while it was yielding. */
    private boolean isNeeded;

    /** Counted in sweeps, since the ledger last moved. */
    private long strandedMillis;

    private long strandedHeight;

    /**
     * @param mayVote false on an empty or old disk, where a node catches up first (P6)
     * @param roomBytes of the heap, for the events of the rounds that wait
     */
    public VoteFirst(Certifier certifier, Hashgraph graph, Peers peers, BooleanSupplier mayVote, long roomBytes) {
        this.roomBytes = roomBytes;
        this.certifier = certifier;
        this.graph = graph;
        this.peers = peers;
        this.mayVote = mayVote;
    }

    /** Whether peers should push their events, however far behind the ledger is. */
    public boolean isWilling() {
        return mayVote.getAsBoolean() && !isFull && (!yieldsLink || isNeeded);
    }

    /** The others have long done without this node, and their events would take two fifths of its link. */
    public void yieldsLink(boolean toALongSnapshot) {
        yieldsLink = toALongSnapshot;
    }

    public boolean isOn() {
        return isOn;
    }

    /**
     * A loss of power can take certificates from everybody. The rounds that the graph has skipped must then be ordered again, perhaps
     * with this node's help, and a floor never falls. Only a start brings it back down.
     */
    public boolean isStranded() {
        return strandedMillis == STALL_MILLIS;
    }

    /** Only for the first event of a slot, or one liar could fill the room. */
    public void heard(CompactEvent event) {
        if (isOn && event.ref().round() > skippedRound) {
            waitingBytes.merge(
                    event.ref().round(),
                    EventLimits.heapBytes(certifier.roster().size(), event.payload()),
                    Long::sum);
        }
    }

    /**
     * Each round of an epoch gives one block, so an honest peer's height tells which round is certified, unless the epoch has ended.
     *
     * @param isAwaited whether the peers have left the graph behind, and cannot go on without it. It then never waits for the ledger
     * @param canOthersManage whether the graph's newest rounds have a supermajority without this node
     */
    public void sweep(boolean isAwaited, boolean canOthersManage, boolean arePeersStuck) {
        long lagBlocks = peers.honestHeight() - certifier.certified().height();
        long certifiedRound = certifier.ledgerRound() + lagBlocks;
        boolean havePeersGoneBack = peers.honestHeight() >= 0
                && Math.max(certifiedRound, certifier.ledgerRound()) < certifier.certifiedRound();
        strandedMillis =
                havePeersGoneBack && strandedHeight == certifier.certified().height()
                        ? strandedMillis + SWEEP_MILLIS
                        : 0;
        strandedHeight = certifier.certified().height();
        // A countersigner is of use however its ledger lags, but only if its events do not slow to a crawl.
        boolean isLeftBehind = isAwaited
                || certifier.mode().isVotingOnly()
                || certifiedRound - graph.decidedRound() > graph.depth()
                || (certifier.mayCountersign() && lagBlocks > UNCERTIFIED_ROUNDS / 2);
        boolean hasCaughtUp =
                certifier.ledgerRound() >= certifier.certifiedRound() - 1 && !isLeftBehind && lagBlocks <= FRESH_ROUNDS;
        waitingBytes.headMap(certifier.ledgerRound(), true).clear();
        boolean isOrdering = graph.highestRound() >= certifiedRound;
        isFull = !hasCaughtUp
                && (isFull
                        || waitingBytes.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum()
                                >= roomBytes);
        // A node that every round or certificate needs is never left behind. If it slowed down, so would everybody.
        boolean isWanted = !canOthersManage || arePeersStuck || hasLatelyCountersigned();
        if (isFull && (isAwaited || certifier.mode().isVotingOnly() || (isOrdering && isWanted))) {
            long leftRound = isAwaited ? certifiedRound : Math.min(certifiedRound, graph.decidedRound());
            waitingBytes.headMap(leftRound, true).clear();
            certifier.leaveToBlocksThrough(leftRound);
            isFull = false;
        }
        isNeeded = yieldsLink && (isNeeded || arePeersStuck);
        isOn = isWilling() && !peers.haveMovedOn() && (isLeftBehind || (isOn && !hasCaughtUp));
        if (isOn) {
            // A round that the floor passes undecided must be fetched, so a graph that is nearly keeping up is waited
            // for.
            skippedRound = isOrdering ? skippedRound : certifiedRound;
            certifier.runAheadTo(isOrdering ? Math.min(certifiedRound, graph.decidedRound()) : certifiedRound);
        }
    }

    /** Seats may make events and sign no blocks, so that this node's signatures are needed although its events are not. */
    private boolean hasLatelyCountersigned() {
        return certifier.countersignedHeight() >= Math.max(0, peers.honestHeight() - FRESH_ROUNDS);
    }
}
