package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.RATIONED_PULLS_PER_SECOND;
import static coop.tidewater.replica.Tuning.SAVED_SECONDS;
import static coop.tidewater.replica.Tuning.VAIN_PULL_SHARE;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Quorum;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a node that is behind from pulling what will not help it. Such pulls are not forbidden, since it may be wrong about that.
 * They come out of a small ration, of which each holder has its part, so that liars can use up only their own.
 */
final class PullRation {
    private final Hashgraph graph;
    private final PullBudget budget;
    private final Peers peers;
    private final Clock clock;
    private final int rosterSize;
    private final Map<Integer, TokenBucket> byHolder = new HashMap<>();

    /** To pull a gap brings a node back in half the time. One that has pulled the whole depth and is still behind cannot keep up. */
    private final TokenBucket gaps = new TokenBucket();

    PullRation(int rosterSize, Hashgraph graph, PullBudget budget, Peers peers, Clock clock) {
        this.graph = graph;
        this.budget = budget;
        this.peers = peers;
        this.clock = clock;
        this.rosterSize = rosterSize;
    }

    boolean allows(MissingEvent missing) {
        if (!isOfLittleUse(missing.request.round())) {
            return true;
        }
        double perSecond = perSecond() / rosterSize;
        BitSet holders = missing.holders;
        int payer = holders.isEmpty()
                ? missing.opener
                : holders.nextSetBit(peers.random().nextInt(holders.length()));
        return byHolder.computeIfAbsent(payer, _ -> new TokenBucket())
                .take(1, clock.nowMillis(), perSecond, SAVED_SECONDS * perSecond);
    }

    private boolean isOfLittleUse(long round) {
        Quorum quorum = peers.quorum();
        long peersRound = quorum.certifiedRound();
        // The event is likely to stand in the same queue as the echoes, or to have been pruned.
        if ((peers.link().isCongested() && !quorum.arePeersStuck() && !quorum.isAwaited())
                || round < peersRound - graph.depth()) {
            return true;
        }
        if (!quorum.arePeersMoving() || quorum.isAwaited()) {
            return false;
        }
        boolean isInAGap = graph.highestRound() < peersRound && round < peersRound - 1;
        // Its blocks need the link too.
        double gapEvents = Math.min((double) graph.depth() * rosterSize, budget.eventsPerSecond());
        return peers.link().isLagging() || (isInAGap && !gaps.take(1, clock.nowMillis(), perSecond(), gapEvents));
    }

    private double perSecond() {
        return Math.min(RATIONED_PULLS_PER_SECOND, VAIN_PULL_SHARE * budget.eventsPerSecond());
    }
}
