package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MOVING_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_MILLIS;
import static coop.tidewater.replica.Tuning.OVERDUE_MILLIS;
import static coop.tidewater.replica.Tuning.SEATS_PER_SPARE;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.TIMELY_ROUNDS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Whether the others need this node, and whether a seat is spare. Speed only: any answer is safe.
 *
 * <p>A seat is a <i>voter</i> while it is linked, is built on, and has made an event in the last few rounds. Once the newest round is
 * overdue, only those that have joined it count. So a silent death shows about as soon as a closed link, and a node that
 * returns counts from its first event. Times are counted in sweeps, so a pause of this node's is not taken for a stall of the others.
 *
 * <p>Byzantine nodes can make this node seem needed by keeping silent, as the dead do. They can make it seem spare only by voting, and
 * once they have let a round down, it stays needed for {@code NEEDED_MILLIS}.
 */
public final class Quorum {
    private final Roster roster;
    private final int self;
    private final List<Peer> linked;
    private final LinkEstimate link;

    // By creator, the round of its newest event, or -1. A graph that is behind admits nothing, and has only arrivals to
    // go by.
    private final long[] arrivedRounds;
    private final long[] admittedRounds;

    private final BitSet unheeded = new BitSet();
    private final BitSet linkedCreators = new BitSet();
    private final BitSet voters = new BitSet();

    private long highestRound = -1;

    /** The highest that more creators have reached than can be lying. */
    private long newestRound = -1;

    /** The last before that which was overdue. */
    private long overdueRound = -1;

    private int countBeyondNewest;
    private long newestAgeMillis;

    /** Since any creator's event was news. A node that is merely slow to read always has some. */
    private long quietMillis;

    /** The voters besides this node that have joined the newest round. */
    private int joinedOthers;

    private long certifiedRound = -1;
    private long stillMillis;
    private long neededMillis;
    private boolean hasVoted = true;

    /**
     * @param self this node's place in the roster, or -1
     * @param linked a view of the seated peers
     */
    Quorum(Roster roster, int self, List<Peer> linked, LinkEstimate link) {
        this.roster = roster;
        this.self = self;
        this.linked = linked;
        this.link = link;
        arrivedRounds = new long[roster.size()];
        Arrays.fill(arrivedRounds, -1);
        admittedRounds = arrivedRounds.clone();
    }

    /** The event is well signed. */
    public void arrived(EventRef event) {
        long before = arrivedRounds[event.creator()];
        arrivedRounds[event.creator()] = Math.max(before, event.round());
        quietMillis = event.round() > before ? 0 : quietMillis;
        if (before <= newestRound && event.round() > newestRound && ++countBeyondNewest > roster.tolerated()) {
            long[] rounds = arrivedRounds.clone();
            Arrays.sort(rounds);
            overdueRound = isOverdue() ? newestRound : overdueRound;
            newestRound = rounds[rounds.length - 1 - roster.tolerated()];
            countBeyondNewest = (int)
                    Arrays.stream(rounds).filter(round -> round > newestRound).count();
            newestAgeMillis = 0;
            count();
        }
    }

    public void admitted(EventRef event) {
        admittedRounds[event.creator()] = Math.max(admittedRounds[event.creator()], event.round());
        highestRound = Math.max(highestRound, event.round());
        arrived(event);
    }

    /**
     * @param peersRound the newest that an honest peer has certified
     * @param hasVoted whether this node has made an event since it started
     * @param isHeeded whether a creator's events are built on
     */
    public void sweep(long peersRound, boolean hasVoted, IntPredicate isHeeded) {
        this.hasVoted = hasVoted;
        stillMillis = peersRound > certifiedRound ? 0 : stillMillis + SWEEP_MILLIS;
        certifiedRound = peersRound;
        newestAgeMillis += SWEEP_MILLIS;
        quietMillis += SWEEP_MILLIS;
        for (int creator = 0; creator < roster.size(); creator++) {
            unheeded.set(creator, !isHeeded.test(creator));
        }
        count();
        // Seats join an epoch one by one.
        boolean hasBeenNeeded = hasVoted && newestRound > FRESH_ROUNDS && areOthersTooFew();
        neededMillis = hasBeenNeeded ? NEEDED_MILLIS : Math.max(0, neededMillis - SWEEP_MILLIS);
    }

    private void count() {
        boolean goesByItsGraph = highestRound >= newestRound - 1 || isBehindASlowLink();
        long[] rounds = goesByItsGraph ? admittedRounds : arrivedRounds;
        long topRound = goesByItsGraph ? Math.min(highestRound, newestRound) : newestRound;
        long lately = Math.max(0, Math.max(topRound - TIMELY_ROUNDS, Math.min(topRound - 1, overdueRound)));
        linkedCreators.clear();
        voters.clear();
        joinedOthers = 0;
        for (Peer peer : linked) {
            int creator = roster.creatorOf(peer.id);
            linkedCreators.set(creator);
            if (rounds[creator] >= lately && !unheeded.get(creator)) {
                voters.set(creator);
                joinedOthers += rounds[creator] >= newestRound ? 1 : 0;
            }
        }
        if (self >= 0 && rounds[self] >= lately) {
            voters.set(self);
        }
    }

    public boolean isVoter(int peer) {
        int creator = roster.creatorOf(peer);
        return creator >= 0 && voters.get(creator);
    }

    /** Whether the creator has lost its link, or has made nothing since a round was overdue. */
    public boolean isGone(int creator) {
        return creator != self
                && (!linkedCreators.get(creator)
                        || arrivedRounds[creator] < (isOverdue() ? newestRound : overdueRound));
    }

    /** With this node, if it is one. */
    public int voters() {
        return voters.cardinality();
    }

    /** Whether this node is not sent events, or has fallen behind on a link that lets too few through to count voters by. */
    private boolean isDeaf() {
        return newestRound < Math.max(0, certifiedRound) || (highestRound < certifiedRound && isBehindASlowLink());
    }

    /** Some of its connections are then always waiting for a lost packet, and so their events come rounds apart. */
    private boolean isBehindASlowLink() {
        return link.isLagging() && !link.isOnlyShortOfProcessor();
    }

    private boolean isOverdue() {
        return quietMillis >= OVERDUE_MILLIS || newestAgeMillis > (isBehindASlowLink() ? LATE_MILLIS : OVERDUE_MILLIS);
    }

    /** A slow round is no call for a node that is starting: it would take seconds to help, and its pulls would slow the voters. */
    private int timelyOthers() {
        if (newestAgeMillis >= (hasVoted ? STUCK_MILLIS : STALL_MILLIS)) {
            return 0;
        }
        return hasVoted && isOverdue() ? joinedOthers : voters() - (votes() ? 1 : 0);
    }

    private boolean votes() {
        return self >= 0 && voters.get(self);
    }

    private boolean areOthersTooFew() {
        return linked.size() < roster.supermajority()
                || (isDeaf() ? arePeersStuck() : timelyOthers() < roster.supermajority());
    }

    /** Whether the others are too few for a round without this node, or lately were. It must then not leave the graph. */
    public boolean isNeeded() {
        return neededMillis > 0 || areOthersTooFew();
    }

    /** Whether a round ends without its slowest few voters. */
    public boolean hasSpareSeats() {
        return isAmple(voters());
    }

    /** Whether every round needs every voter. */
    public boolean isBare() {
        return voters() <= roster.supermajority();
    }

    /** Whether that block gets its certificate without the slowest few ledgers. */
    public boolean hasLedgersToSpare(long height) {
        return isAmple(1
                + linked.stream()
                        .filter(peer -> peer.height >= height - FRESH_ROUNDS)
                        .count());
    }

    private boolean isAmple(long seats) {
        return seats > roster.supermajority() + roster.size() / SEATS_PER_SPARE;
    }

    /**
     * How long peers may certify nothing before this node takes them to be waiting for it. A backlog of inputs also
     * makes voters seem few, so only links and silence are proof. With too few links for any round, the fault may well be in its own.
     */
    public int patienceMillis() {
        int seats = linked.size() + 1;
        if (seats <= roster.supermajority()) {
            return seats == roster.supermajority() ? 0 : STUCK_MILLIS;
        }
        if (!hasVoted) {
            return isDeaf() || areOthersTooFew() ? STUCK_MILLIS : STALL_MILLIS;
        }
        if (!isDeaf() && areOthersTooFew()) {
            return quietMillis >= OVERDUE_MILLIS ? 0 : LATE_MILLIS;
        }
        return isAmple(isDeaf() ? seats : timelyOthers() + 1) ? STUCK_MILLIS : MOVING_MILLIS;
    }

    /** Whether the peers have stopped, and this node may be why. */
    public boolean arePeersWaiting() {
        return stillMillis >= patienceMillis();
    }

    /** Whether the peers have left this node's graph behind, and now cannot go on without it. */
    public boolean isAwaited() {
        return highestRound < certifiedRound && arePeersWaiting();
    }

    /** Whether they go on without this node. For one that is starting, they do until they wait for it. */
    public boolean arePeersMoving() {
        return stillMillis < MOVING_MILLIS || (!hasVoted && !arePeersWaiting());
    }

    public boolean arePeersStuck() {
        return stillMillis >= STUCK_MILLIS;
    }

    /** The newest that an honest peer had certified at the last sweep. */
    public long certifiedRound() {
        return certifiedRound;
    }
}
