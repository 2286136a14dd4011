package coop.tidewater.replica;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.replica.sync.GapFiller;
import coop.tidewater.replica.sync.LineFiller;
import java.util.Optional;

/** What a node that was away has yet to fill in of the past, before it is back. */
final class FillingIn {
    final GapFiller gaps;
    final LineFiller lines;

    private Arrears arrears = Arrears.UNKNOWN;
    private Optional<String> shardsAwaited = Optional.empty();
    private boolean awaitsPosts = true;
    private boolean isBack;

    FillingIn(GapFiller gaps, LineFiller lines) {
        this.gaps = gaps;
        this.lines = lines;
    }

    void owes(Arrears now) {
        arrears = now;
        gaps.need(now.gap());
        lines.need(now.lines());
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
    void tick(boolean isLevel, boolean isCurrent, boolean areTextsLost) {
        awaitsPosts = arrears.lacksPosts() && !areTextsLost;
        // This takes the ledger's time too, so the past waits until the present is done.
        if (isLevel) {
            gaps.tick();
            lines.tick();
        }
        // It stays back while it keeps up, though the texts of a block that it had to fetch come a moment later.
        isBack = isCurrent
                && shardsAwaited.isEmpty()
                && (isBack || (arrears.gap().isEmpty() && arrears.lines().isEmpty() && !awaitsPosts));
    }

    /** @param amounts of the chunks that are being fetched */
    Optional<String> waitingFor(String amounts) {
        return awaitsPosts
                ? Optional.of("older posts" + amounts)
                : gaps.waitingFor().or(lines::waitingFor).or(() -> shardsAwaited);
    }
}
