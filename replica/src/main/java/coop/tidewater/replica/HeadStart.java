package coop.tidewater.replica;

import static coop.tidewater.replica.Tuning.ITEMS_PER_EARLY_CHECK;
import static coop.tidewater.replica.Tuning.LOOK_MILLIS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.dag.Tips;
import coop.tidewater.replica.verify.Vouching;
import org.jspecify.annotations.Nullable;

/** Has the ledger make a round's likely block while the events that will decide it are on their way. Speed only: any answer is safe. */
final class HeadStart {
    private final Hashgraph graph;
    private final Tips tips;
    private final Vouching vouching;
    private final Certifier certifier;
    private @Nullable OrderedRound likely;
    private long lookMillis;

    HeadStart(Hashgraph graph, Tips tips, Vouching vouching, Certifier certifier) {
        this.graph = graph;
        this.tips = tips;
        this.vouching = vouching;
        this.certifier = certifier;
    }

    /** Returns when to call again. */
    long tick(long nowMillis) {
        if (certifier.mode().isVotingOnly()) {
            likely = null;
            return Long.MAX_VALUE;
        }
        graph.takeLikely().ifPresent(next -> {
            likely = next;
            lookMillis = nowMillis;
        });
        // Only forkers can make the forecast wrong, and so have a block made twice.
        if (likely == null || likely.round() <= graph.decidedRound() || tips.forkerCount() > 0) {
            likely = null;
        } else if (nowMillis >= lookMillis) {
            lookMillis = nowMillis + LOOK_MILLIS;
            if (haveVouchesCome(likely)) {
                certifier.prepare(likely);
                likely = null;
            }
        }
        return likely == null ? Long.MAX_VALUE : lookMillis;
    }

    /** Or every node would check what a third of them are about to vouch for. */
    private boolean haveVouchesCome(OrderedRound round) {
        long items = round.events().stream()
                .mapToLong(event -> event.payload().count())
                .sum();
        return vouching.unsettledItemsOf(round.events()) <= items / ITEMS_PER_EARLY_CHECK;
    }
}
