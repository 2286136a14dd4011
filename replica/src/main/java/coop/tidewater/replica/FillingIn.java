package coop.tidewater.replica;

import coop.tidewater.ledger.snapshot.Arrears;
import java.util.Optional;

/** What a node that was away has yet to fill in of the past, before it is back. */
final class FillingIn {
    private Arrears arrears = Arrears.UNKNOWN;
    private Optional<String> shardsAwaited = Optional.empty();
    private boolean awaitsPosts = true;
    private boolean isBack;

    void owes(Arrears now) {
        arrears = now;
    }

    void awaitsShards(Optional<String> awaited) {
        shardsAwaited = awaited;
    }

    boolean hasArrears() {
        return !arrears.isNone();
    }

    boolean isBack() {
        return isBack;
    }

    /** @param areTextsLost whether no seat has the texts that this one lacks, so that none can go with the next disk */
    void tick(boolean isCurrent, boolean areTextsLost) {
        awaitsPosts = arrears.lacksPosts() && !areTextsLost;
        // It stays back while it keeps up, though the texts of a block that it had to fetch come a moment later.
        isBack = isCurrent
                && shardsAwaited.isEmpty()
                && (isBack || (arrears.gap().isEmpty() && arrears.lines().isEmpty() && !awaitsPosts));
    }

    /** @param amounts of the chunks that are being fetched */
    Optional<String> waitingFor(String amounts) {
        return awaitsPosts
                ? Optional.of("older posts" + amounts)
                : arrears.gap()
                        .map(gap -> gap.blocksLeft() + " older blocks that it skipped")
                        .or(() -> arrears.lines()
                                .map(lines -> "the older lines of statements, in " + lines.blocksLeft()
                                        + " blocks that it skipped"))
                        .or(() -> shardsAwaited);
    }
}
