package coop.tidewater.node.core.gossip;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.node.core.chain.Chain;
import coop.tidewater.node.core.recovery.CatchUp;
import coop.tidewater.node.core.shared.Context;

/**
 * Decides which missing events are worth pulling. A long absence's events, at the peak, would take more of the peers'
 * links than they have. So while they manage without this node it follows blocks, keeps what it hears, and waits for the
 * floor to pass the rest.
 */
final class Rejoining {
    /** With no certificate anywhere for this long, the network may be waiting for this node. */
    private static final int NEEDED_AFTER_MILLIS = 2_000;

    private static final int HEAVY_BLOCK_ACTIONS = 2_000;

    /** About how far the newest events are ahead of the newest certified round. */
    private static final int UNCERTIFIED_ROUNDS = 4;

    /** Outside {@link #ALL}, only events that have not arrived at all are pulled. */
    record Rounds(long first, long last) {
        static final Rounds ALL = new Rounds(0, Long.MAX_VALUE);
        static final Rounds NONE = new Rounds(0, -1);

        boolean contain(long round) {
            return first <= round && round <= last;
        }
    }

    private final Context context;
    private final Hashgraph graph;
    private final Chain chain;

    /** From this round on, the peers have been pushing their events to this node. */
    private long heardFromRound;

    private boolean isNeeded;

    Rejoining(Epoch.Parts parts) {
        this.context = parts.context();
        this.graph = parts.graph();
        this.chain = parts.chain();
    }

    /** Whether the graph has to wait for the floor, or for many pulls, before it orders again. */
    static boolean isFarBehind(Hashgraph graph, long certifiedRound) {
        return graph.highestRound() < certifiedRound - graph.depth() / 2;
    }

    Rounds roundsToPull(CatchUp catchUp) {
        isNeeded = isFarBehind(graph, chain.certifiedRound())
                && (isNeeded || (catchUp.lagBlocks() <= 0 && context.nowMillis() - chain.certifiedMillis() > 1000));
        boolean onlyListens =
                isFarBehind(graph, chain.certifiedRound()) && !isNeeded && chain.usualActions() >= HEAVY_BLOCK_ACTIONS;
        if (catchUp.isNear() && onlyListens) {
            // It has the depth of the graph to mend a hole in, so it waits until the event cannot be on its way.
            return new Rounds(heardFromRound, chain.certifiedRound());
        }
        heardFromRound = chain.certifiedRound() + Math.max(0, catchUp.lagBlocks()) + UNCERTIFIED_ROUNDS;
        return catchUp.isNear() ? Rounds.ALL : Rounds.NONE;
    }
}
