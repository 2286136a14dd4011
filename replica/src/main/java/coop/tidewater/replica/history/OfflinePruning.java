package coop.tidewater.replica.history;

import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.history.ShardShelf;
import java.util.Set;

/** Frees the disk of a node that does not run, by the rule that the {@link Reconciler} holds a running one to. */
public final class OfflinePruning {
    private OfflinePruning() {}

    /** Says whether it has had to keep history that is released, for lack of shards. The ledger is then to be closed. */
    public static boolean prune(int self, LedgerView ledger, ShardShelf shelf) {
        var survey = new ShelfSurvey(self, shelf);
        while (!survey.hasSeenAll()) {
            survey.goOn(
                    ledger.periods(),
                    ledger.certified(),
                    ledger.lineage().newest().roster(),
                    Set.of());
        }
        boolean isHeldBack = ledger.keepWhole(survey.atRisk(), ledger.released());
        ledger.pruneNow();
        return isHeldBack;
    }
}
