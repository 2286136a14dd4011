package coop.tidewater.replica.history;

import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import java.util.Optional;
import java.util.Set;

/** Frees the disk of a node that does not run, by the rule that the {@link Reconciler} holds a running one to. */
public final class OfflinePruning {
    private OfflinePruning() {}

    /** Says whether it has had to keep history that is released, for lack of shards. The ledger is then to be closed. */
    public static boolean prune(int self, LedgerView ledger, ShardShelf shelf) {
        var survey = new ShelfSurvey(self, shelf, new DoubtedTurns(self));
        while (!survey.hasSeenAll()) {
            survey.goOn(
                    ledger.periods(),
                    ledger.certified(),
                    ledger.lineage().newest().roster(),
                    Set.of());
        }
        // A running node has read back what it prunes past. Here, nothing is known of the files but their names.
        Periods periods = ledger.periods();
        for (long number = ledger.firstKeptPeriod(); number < periods.sealing().periods(); number++) {
            Optional<Period.Seal> seal = periods.get(number).seal();
            if (seal.isPresent()) {
                if (shelf.storedHead(number, seal.get().digest())
                        .filter(head -> hasItsShards(self, head.contents(), ledger, shelf))
                        .isEmpty()) {
                    survey.lacks(number);
                }
                survey.settled(number);
            }
        }
        boolean isHeldBack = ledger.keepWhole(survey.atRisk(), ledger.released());
        ledger.pruneNow();
        return isHeldBack;
    }

    private static boolean hasItsShards(int self, Contents edition, LedgerView ledger, ShardShelf shelf) {
        int place = ledger.ownersOf(edition.placement()).indexOf(self);
        return place == ShardPlacement.VACANT || shelf.hasShardsOf(edition, place);
    }
}
