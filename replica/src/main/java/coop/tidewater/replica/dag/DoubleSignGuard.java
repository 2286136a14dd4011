package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that has just started from contradicting its former self, whose disk it may not have.
 *
 * <p>An event of round k descends from a supermajority's witnesses of round k - 1, and any supermajority that answers
 * now includes an honest one of their creators. So with H the highest round in such answers, the former self signed
 * nothing above H + 1. An event endorses only in its own round and the one before, so from H + 3 on nothing can clash.
 *
 * <p>If the network cannot get that far without this node, it continues its chain from its disk, but only from an
 * original disk, and only if nobody holds a newer event of its own.
 */
final class DoubleSignGuard {
    private static final int SAFE_ROUNDS_AHEAD = 3;
    private static final int STANDSTILL_MILLIS = 2_000;
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final boolean diskIsOriginal;
    private final @Nullable EventRef loggedNewest;
    private final Map<Integer, Long> claimedRounds = new HashMap<>();

    private boolean somebodyHoldsNewer;
    private long safeRound = UNKNOWN;
    private long stillRound;
    private long stillSinceMillis;

    /** The round of the first event signed since the start, after which the guard has no more to say. */
    private long passedRound = UNKNOWN;

    DoubleSignGuard(
            Context context, Roster roster, Hashgraph graph, boolean diskIsOriginal, @Nullable EventRef loggedNewest) {
        this.context = context;
        this.roster = roster;
        this.graph = graph;
        this.diskIsOriginal = diskIsOriginal;
        this.loggedNewest = loggedNewest;
    }

    /** No former self can have signed in an epoch that began after this one had passed the previous guard. */
    void openFromTheStart() {
        passedRound = 0;
    }

    boolean wasPassedBy(long round) {
        return passedRound <= round;
    }

    boolean isPassed() {
        return passedRound != UNKNOWN;
    }

    /** Whether the network could count on this node if it were needed. Until then it is one of the faulty. */
    boolean mayBeCountedOn() {
        return isPassed() || mayContinueFromDisk();
    }

    private boolean mayContinueFromDisk() {
        return diskIsOriginal && !somebodyHoldsNewer;
    }

    void answered(int peer, Message.Status status) {
        if (isPassed()) {
            return;
        }
        if (context.peers().get(peer).holdsItsSeatIn(roster)) {
            if (!hasEnoughAnswers()) {
                stillSinceMillis = context.nowMillis();
            }
            claimedRounds.putIfAbsent(peer, status.round());
        }
        status.yourNewest()
                .filter(this::isOwn)
                .ifPresent(own ->
                        sawOwn(new EventRef(own.header().slot(), own.header().hash(context.network()))));
    }

    private boolean isOwn(SignedHeader event) {
        int self = roster.creatorOf(context.self());
        return event.header().epoch() == roster.epoch()
                && event.header().slot().creator() == self
                && context.signer()
                        .isEventSignedBy(roster.seat(self), event.header().hash(context.network()), event.signature());
    }

    void sawOwn(EventRef own) {
        somebodyHoldsNewer |=
                loggedNewest == null || (own.packedSlot() >= loggedNewest.packedSlot() && !own.equals(loggedNewest));
    }

    private boolean hasEnoughAnswers() {
        return claimedRounds.size() + 1 >= roster.supermajority();
    }

    /** Whether an event of this round may be signed. If so, the caller signs it. */
    boolean admits(long round) {
        if (isPassed()) {
            return true;
        }
        boolean isAhead = round >= safeRound();
        if (isAhead || (hasStoodStill() && mayContinueFromDisk())) {
            context.counters().add(isAhead ? Mark.STARTS_AHEAD : Mark.STARTS_FROM_DISK);
            passedRound = round;
        }
        return isPassed();
    }

    /** A claim counts only once the graph has reached it, so a liar cannot push the safe round out of reach. */
    private long safeRound() {
        if (safeRound == UNKNOWN) {
            long[] verified = claimedRounds.values().stream()
                    .mapToLong(Long::longValue)
                    .filter(round -> round <= graph.highestRound())
                    .toArray();
            if (verified.length + 1 >= roster.supermajority()) {
                long highest = loggedNewest == null ? -1 : loggedNewest.round();
                for (long round : verified) {
                    highest = Math.max(highest, round);
                }
                safeRound = highest + SAFE_ROUNDS_AHEAD;
            }
        }
        return safeRound;
    }

    private boolean hasStoodStill() {
        if (graph.highestRound() > stillRound) {
            stillRound = graph.highestRound();
            // The first few nodes to resume can reach H + 1 by themselves, so that round is no sign of life.
            if (stillRound != safeRound - SAFE_ROUNDS_AHEAD + 1) {
                stillSinceMillis = context.nowMillis();
            }
        }
        return hasEnoughAnswers() && context.nowMillis() - stillSinceMillis >= STANDSTILL_MILLIS;
    }

    Optional<String> waitingFor() {
        if (isPassed()) {
            return Optional.empty();
        }
        if (!hasEnoughAnswers()) {
            return Optional.of(
                    (roster.supermajority() - 1 - claimedRounds.size()) + " more peers to say where they stand");
        }
        String why = somebodyHoldsNewer
                ? ", because a peer holds a newer event of this node's than its disk does"
                : diskIsOriginal ? "" : ", because this node's disk is empty or was restored";
        return Optional.of("the others to move " + SAFE_ROUNDS_AHEAD + " rounds ahead" + why);
    }
}
