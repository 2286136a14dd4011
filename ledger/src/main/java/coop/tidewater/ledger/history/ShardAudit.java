package coop.tidewater.ledger.history;

import coop.tidewater.ledger.Audit;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import java.util.List;
import java.util.stream.LongStream;

/** Reads back a stopped seat's shards. Once it has pruned, they are all that it has of old history. */
public record ShardAudit(int self, SealingView ledger, ShardShelf shelf) {
    /**
     * Gives the number of periods of which the ledger counts this seat as a holder.
     *
     * @throws Audit.Discrepancy if any of their shards is missing or damaged
     */
    public long run() {
        Periods periods = ledger.periods();
        List<Long> held = LongStream.range(0, periods.sealing().periods())
                .filter(number -> periods.get(number)
                        .seal()
                        .filter(seal -> seal.holders().contains(self))
                        .isPresent())
                .boxed()
                .toList();
        List<Long> lacking = held.stream()
                .filter(number -> !holds(number, periods.get(number).seal().orElseThrow()))
                .toList();
        if (!lacking.isEmpty()) {
            throw new Audit.Discrepancy(
                    "its shards of %d of %d periods are missing or damaged, the first being period %d. A running node gets them again from the others"
                            .formatted(lacking.size(), held.size(), lacking.getFirst()));
        }
        return held.size();
    }

    /** A ledger that has lost its last blocks may not know of the edition that has taken that one's place. */
    private boolean holds(long period, Period.Seal seal) {
        return shelf.storedHead(period, seal.digest())
                .map(this::hasShardsOf)
                .orElseGet(() -> shelf.headsOf(period).values().stream()
                        .anyMatch(head -> head.stamp().height() > seal.height() && hasShardsOf(head)));
    }

    private boolean hasShardsOf(ShardShelf.Head head) {
        int place = ledger.ownersOf(head.contents().placement()).indexOf(self);
        return place == ShardPlacement.VACANT || shelf.hasShardsOf(head.contents(), place);
    }
}
