package coop.tidewater.node.fuzz;

import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@link ListedTouches} of schedules and held credits. */
record ListedScheduleTouches(ListedTouches others) {
    Stream<Touch> of(Operation.OfSchedule operation) {
        return switch (operation) {
            case Operation.ProposeSchedule(ScheduledBatch part) ->
                Stream.concat(
                        ofTerms(part.schedule()),
                        ofRows(part.schedule(), part.batch().index()));
            case Operation.ApproveSchedule asked -> ofTerms(asked.schedule());
            case Operation.CancelSchedule(long _, Schedule schedule) ->
                Stream.concat(
                        ofTerms(schedule),
                        IntStream.range(0, schedule.run().batches()).boxed().flatMap(batch -> ofRows(schedule, batch)));
            case Operation.SendSchedule(ScheduledBatch part) ->
                Stream.of(
                                ofTerms(part.schedule()),
                                ofRows(part.schedule(), part.batch().index()),
                                part.schedule().payers().stream().flatMap(payer -> ofShare(part, payer)),
                                part.escrows().stream().flatMap(this::ofEscrow))
                        .flatMap(some -> some);
            case Operation.SettleEscrow(long _, Escrow.Payout payout) -> ofEscrow(payout.escrow());
        };
    }

    private Stream<Touch> ofTerms(Schedule schedule) {
        return schedule.payers().stream()
                .flatMap(payer -> Stream.concat(
                        Stream.of(
                                ListedTouches.from(Sorts.SCHEDULES, payer, schedule::key, 0),
                                ListedTouches.ofRun(payer, schedule.name())),
                        others.ofPending(payer)));
    }

    /** Each piece may have a page to itself. */
    private static Stream<Touch> ofRows(Schedule schedule, int batch) {
        return schedule.payers().stream()
                .flatMap(payer -> IntStream.range(0, ScheduledBatch.MAX_PIECES)
                        .mapToObj(piece -> ListedTouches.from(
                                Sorts.SCHEDULED_ROWS,
                                payer,
                                () -> ScheduledBatch.keyOf(schedule.key(), batch, piece),
                                0)));
    }

    private Stream<Touch> ofShare(ScheduledBatch part, long payer) {
        List<Operation.Transfer> rows = IntStream.range(0, part.batch().payments())
                .filter(place -> part.schedule().leg(place).payer() == payer)
                .mapToObj(part.batch().rows()::get)
                .toList();
        return others.ofBatch(payer, part.schedule().name(), rows);
    }

    private Stream<Touch> ofEscrow(Escrow escrow) {
        return escrow.parties().stream()
                .flatMap(party -> Stream.concat(
                        Stream.of(ListedTouches.from(Sorts.ESCROWS, party, escrow::key, 0)), others.ofPending(party)));
    }
}
