package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Brings a node's own ledger up to a lent one, as if that were its only peer. So it checks all that it takes, and keeps all that it had. */
record LedgerMerge(Ledger own, Ledger lent) {
    /** Some minutes' work each. A snapshot is quicker, but then the history that is released since stays with the lender. */
    private static final long MOST_REPLAYED_BLOCKS = 100_000;

    private static final long MOST_REPLAYED_POSITIONS = 30_000_000;

    /** Says whether it has got there. */
    boolean run() {
        if (heightOf(lent) - heightOf(own) <= MOST_REPLAYED_BLOCKS
                && lent.certified().header().position()
                                - own.certified().header().position()
                        <= MOST_REPLAYED_POSITIONS) {
            replay();
        }
        Anchor snapshot = lent.snapshots().getFirst();
        if (heightOf(own) < heightOf(lent)
                && (!own.hasState() || heightOf(own) < snapshot.header().height())
                && lent.lineage().certifies(snapshot)) {
            List<EpochChange> changes =
                    lent.epochChanges(own.certified().header().nextEpoch(), Integer.MAX_VALUE).stream()
                            .filter(change -> change.lastBlock().header().height()
                                    <= snapshot.header().height())
                            .toList();
            own.restore(snapshot, changes);
            takePieces();
            takeSkipped();
            replay();
        }
        return own.hasState()
                && own.certified().header().equals(lent.certified().header());
    }

    /** A block holds no texts. They are taken after each, since a later block may release them. */
    private void replay() {
        for (takePieces(); own.canApply() && !Version.isRetired(own.roster().version()); takePieces()) {
            Optional<Block> next = lentBlock(heightOf(own) + 1);
            if (next.isEmpty()) {
                return;
            }
            own.replay(next.get());
            own.certify(next.get().certified());
        }
    }

    private void takePieces() {
        for (Shortfall lacking = own.takeShortfall(); lacking.isNews(); lacking = own.takeShortfall()) {
            for (PieceId id : Stream.concat(lacking.urgent().stream(), lacking.pieces().stream())
                    .toList()) {
                lent.piece(id).ifPresent(bytes -> own.take(id, bytes));
            }
        }
    }

    /** Up to the first thing that the lender lacks too. */
    private void takeSkipped() {
        for (boolean hasGained = true; hasGained; ) {
            Arrears arrears = own.arrears();
            hasGained = arrears.gap()
                    .flatMap(gap -> lentBlock(gap.firstHeight())
                            .filter(block -> gap.hash().stream()
                                    .allMatch(block.header().hash(own.genesis().hash())::equals)))
                    .map(own::checkSkipped)
                    .or(() -> arrears.lines()
                            .flatMap(lines -> lent.chainsBefore(lines.firstHeight(), lines.lastHeight())
                                    .map(chains -> own.checkChains(lines.firstHeight(), lines.lastHeight(), chains))))
                    .filter(checked -> checked.keep() == Delivery.KEPT)
                    .isPresent();
        }
    }

    private Optional<Block> lentBlock(long height) {
        return lent.blocks(height, 1, Long.MAX_VALUE).stream()
                .filter(block ->
                        block.header().height() == height && lent.lineage().certifies(block))
                .findFirst();
    }

    private static long heightOf(Ledger ledger) {
        return ledger.certified().header().height();
    }
}
