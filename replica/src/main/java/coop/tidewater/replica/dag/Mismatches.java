package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Foresees which bare sketches will not match the parents that this node holds, so that they can be pulled whole at once. Finding
 * that out only when the parents are in would take a round trip for each layer. A wrong guess costs bytes or time, nothing else.
 */
final class Mismatches {
    private static final int DIVIDED_MILLIS = 1_000;

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;

    /** Those whose bare sketches have failed to match lately. */
    private final BitSet creators = new BitSet();

    private long dividedUntilMillis;

    Mismatches(Context context, Roster roster, Hashgraph graph, Tips tips) {
        this.context = context;
        this.roster = roster;
        this.graph = graph;
        this.tips = tips;
    }

    boolean isLikely(Orphan bare) {
        return namesARelic(bare) || hasLostAParent(bare) || isAcrossTheDivision(bare.sketch);
    }

    /** A parent older than an honest author names. Some nodes have dropped it, and must pull the event whole to learn its hash. */
    boolean namesARelic(Orphan orphan) {
        return orphan.oldestOtherParentRound < orphan.round() - 1 - EventCreator.oldestParentRounds(graph.depth());
    }

    /** Not counted at the floor, or while the graph is behind: there it is usual, and the next blocks settle it. */
    boolean hasLostAParent(Orphan orphan) {
        return orphan.oldestParentRound < graph.floor()
                && orphan.round() > graph.floor()
                && graph.highestRound() >= graph.floor() + graph.depth();
    }

    boolean isAcrossTheDivision(CompactEvent sketch) {
        return isDivided()
                && tips.hasForkers()
                && !tips.isForker(sketch.ref().creator())
                && IntStream.range(0, sketch.parentCount())
                        .anyMatch(parent -> tips.isForker(Slot.creatorOf(sketch.parentSlot(parent))));
    }

    /**
     * Counts a mismatch. A fork divides the network only if its branches were shown to different nodes. If all hold the same one, bare
     * sketches go on matching, and to pull them whole would cost every node a second copy of every event, for each forker that is caught.
     */
    boolean showADivision(int creator) {
        creators.set(creator);
        if (creators.cardinality() <= roster.tolerated()) {
            return false;
        }
        forget();
        dividedUntilMillis = context.nowMillis() + DIVIDED_MILLIS;
        return true;
    }

    boolean isDivided() {
        return context.nowMillis() < dividedUntilMillis;
    }

    void forget() {
        creators.clear();
    }
}
