package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.SKIPPED_BLOCKS_AT_ONCE;
import static coop.tidewater.replica.Tuning.STRETCH_PATIENCE_MILLIS;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Message.AskChains;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What to ask for next of what snapshots have skipped: the oldest blocks, or else the chains before the newest that lack their lines. */
final class PastWanted {
    private Arrears arrears = Arrears.UNKNOWN;
    private long dueSinceMillis = Long.MAX_VALUE;

    /** Every peer may lack another part of a stretch, and be waiting too. If none gives it, its blocks are asked for one by one. */
    private long singlyFromHeight = Long.MAX_VALUE;

    void owes(Arrears now) {
        if (!now.lines().map(Unlined::lastHeight).equals(arrears.lines().map(Unlined::lastHeight))) {
            dueSinceMillis = Long.MAX_VALUE;
        }
        if (now.lines().filter(due -> due.lastHeight() >= singlyFromHeight).isEmpty()) {
            singlyFromHeight = Long.MAX_VALUE;
        }
        arrears = now;
    }

    /** To be called while it is asking. Says whether the requests have changed. */
    boolean losesPatience(long nowMillis) {
        dueSinceMillis = Math.min(dueSinceMillis, nowMillis);
        if (arrears.lines().isEmpty()
                || singlyFromHeight < Long.MAX_VALUE
                || nowMillis - dueSinceMillis <= STRETCH_PATIENCE_MILLIS) {
            return false;
        }
        singlyFromHeight = arrears.lines().get().firstHeight();
        return true;
    }

    /** The ledger moves on only with the first. */
    List<Message.Request> requests() {
        var requests = new ArrayList<Message.Request>();
        arrears.gap().ifPresent(gap -> {
            long last = Math.min(gap.lastHeight(), gap.firstHeight() + SKIPPED_BLOCKS_AT_ONCE - 1);
            for (long height = gap.firstHeight(); height <= last; height++) {
                requests.add(new Message.AskSkipped(height));
            }
        });
        arrears.lines().ifPresent(due -> {
            if (singlyFromHeight < Long.MAX_VALUE) {
                requests.add(new AskChains(due.lastHeight(), due.lastHeight()));
            } else {
                requests.add(new AskChains(due.firstHeight(), due.lastHeight()));
                due.following().forEach(later -> requests.add(new AskChains(later.firstHeight(), later.lastHeight())));
            }
        });
        return requests;
    }

    /** Chains are checked against those of the stretch after them, so the few that are fetched ahead wait for their turn. */
    boolean isEarly(Message.Request request) {
        return request instanceof AskChains chains
                && arrears.lines()
                        .filter(due -> due.lastHeight() == chains.lastHeight())
                        .isEmpty();
    }

    /** That of the next block, if a certificate cannot show it to be of this history. */
    Optional<Hash> namedHash() {
        return arrears.gap().flatMap(Arrears.Gap::hash);
    }
}
