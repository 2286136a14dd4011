package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Optional;

/** The one place where schedules, their rows and held credits are written. Each party's tree has a copy, and one of them answers for all. */
record ScheduleBook(Trees trees, Meter meter) {
    /** Whatever has its owner and name. */
    Optional<Schedule> namesakeOf(Schedule schedule) {
        return trees.hasAccount(schedule.owner())
                ? trees.of(Sorts.SCHEDULES, schedule.owner()).get(schedule.key())
                : Optional.empty();
    }

    boolean has(Schedule schedule) {
        return namesakeOf(schedule).equals(Optional.of(schedule));
    }

    boolean has(ScheduledBatch part) {
        Schedule schedule = part.schedule();
        return has(schedule)
                && trees.of(Sorts.SCHEDULED_ROWS, schedule.owner())
                        .get(ScheduledBatch.keyOf(schedule.key(), part.batch().index(), 0))
                        .isPresent();
    }

    /** For a batch that it lacks. False if the owner has no room. */
    boolean tryToAdd(ScheduledBatch part) {
        Schedule schedule = part.schedule();
        ClaimKey key = schedule.key();
        List<ScheduledBatch.Piece> pieces = part.pieces();
        long bytes = (has(schedule) ? 0 : Prices.of(schedule))
                + pieces.stream().mapToLong(piece -> Prices.of(schedule, piece)).sum();
        if (!meter.tryToHold(schedule.owner(), bytes)) {
            return false;
        }
        for (long payer : schedule.payers()) {
            trees.of(Sorts.SCHEDULES, payer).put(key, schedule);
            for (int piece = 0; piece < pieces.size(); piece++) {
                trees.of(Sorts.SCHEDULED_ROWS, payer)
                        .put(ScheduledBatch.keyOf(key, part.batch().index(), piece), pieces.get(piece));
            }
        }
        return true;
    }

    /** It looks only at those that are stored, so it reads no more than the owner's tree has. */
    void removeBatches(Schedule schedule) {
        ClaimKey named = schedule.key();
        for (long batch = firstStored(schedule, named, 0);
                batch < schedule.run().batches();
                batch = firstStored(schedule, named, (int) batch + 1)) {
            removeBatch(schedule, (int) batch);
        }
    }

    private long firstStored(Schedule schedule, ClaimKey named, int fromBatch) {
        return trees.of(Sorts.SCHEDULED_ROWS, schedule.owner())
                .from(ScheduledBatch.keyOf(named, fromBatch, 0), 0, named::hasNameOf)
                .next()
                .map(key -> key.slot() / ScheduledBatch.MAX_PIECES)
                .orElse(Long.MAX_VALUE);
    }

    void removeBatch(Schedule schedule, int batch) {
        ClaimKey named = schedule.key();
        for (int piece = 0; piece < ScheduledBatch.MAX_PIECES; piece++) {
            ClaimKey key = ScheduledBatch.keyOf(named, batch, piece);
            trees.of(Sorts.SCHEDULED_ROWS, schedule.owner()).get(key).ifPresent(stored -> {
                schedule.payers()
                        .forEach(payer -> trees.of(Sorts.SCHEDULED_ROWS, payer).remove(key));
                meter.hold(schedule.owner(), -Prices.of(schedule, stored));
            });
        }
    }

    /** Once its batches have gone. */
    void remove(Schedule schedule) {
        schedule.payers().forEach(payer -> trees.of(Sorts.SCHEDULES, payer).remove(schedule.key()));
        meter.hold(schedule.owner(), -Prices.of(schedule));
    }

    boolean has(Escrow escrow) {
        return trees.hasAccount(escrow.payer())
                && trees.of(Sorts.ESCROWS, escrow.payer()).get(escrow.key()).equals(Optional.of(escrow));
    }

    /** A payer can find two names with one mark, and the second must not take the place of what the first still holds. */
    boolean hasPlaceFor(Escrow escrow) {
        return trees.of(Sorts.ESCROWS, escrow.payer()).get(escrow.key()).isEmpty();
    }

    /** The caller has seen to its place, and to the payer's room. */
    void add(Escrow escrow) {
        escrow.parties().forEach(party -> trees.of(Sorts.ESCROWS, party).put(escrow.key(), escrow));
        meter.hold(escrow.payer(), Prices.of(escrow));
    }

    void reduce(Escrow.Payout payout) {
        Escrow escrow = payout.escrow();
        escrow.parties().forEach(party -> trees.of(Sorts.ESCROWS, party).set(escrow.key(), payout.rest()));
        meter.hold(escrow.payer(), payout.rest().isEmpty() ? -Prices.of(escrow) : 0);
    }
}
