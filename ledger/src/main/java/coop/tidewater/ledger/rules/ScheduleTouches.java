package coop.tidewater.ledger.rules;

import coop.tidewater.ledger.rules.Places.Many;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@link Touches} of schedules and held credits. */
record ScheduleTouches(Touches others) {
    Stream<Places> of(Operation.OfSchedule operation) {
        return switch (operation) {
            case Operation.ProposeSchedule(ScheduledBatch part) ->
                Stream.concat(ofTerms(part.schedule()), ofOwnPieces(part));
            case Operation.ApproveSchedule asked -> ofTerms(asked.schedule());
            case Operation.CancelSchedule(long _, Schedule schedule) ->
                Stream.concat(ofTerms(schedule), ofStoredRows(schedule));
            case Operation.SendSchedule(ScheduledBatch part) ->
                Stream.of(
                                ofTerms(part.schedule()),
                                ofOwnPieces(part),
                                part.schedule().payers().stream().flatMap(payer -> ofShare(part, payer)),
                                ofEscrows(part.escrows()))
                        .flatMap(some -> some);
            case Operation.SettleEscrow(long _, Escrow.Payout payout) -> ofEscrows(List.of(payout.escrow()));
        };
    }

    private Stream<Places> ofTerms(Schedule schedule) {
        return schedule.payers().stream().mapMulti((payer, add) -> {
            add.accept(Touches.from(Sorts.SCHEDULES, payer, schedule::key, 0));
            add.accept(Touches.ofRun(payer, schedule.name()));
            add.accept(others.dueAt(payer));
        });
    }

    /** Their number is the action's own word, though the schedule may not exist. */
    private Stream<Places> ofStoredRows(Schedule schedule) {
        int batches = schedule.run().batches();
        int count = schedule.payers().stream()
                .mapToInt(payer -> others.pagesFor(batches * ScheduledBatch.MAX_PIECES, payer))
                .sum();
        return Stream.of(new Many(
                count,
                () -> IntStream.range(0, batches)
                        .boxed()
                        .flatMap(batch -> ofPieces(schedule, batch))
                        .limit(count)));
    }

    private static Stream<Places> ofOwnPieces(ScheduledBatch part) {
        return Stream.of(new Many(
                part.schedule().payers().size() * ScheduledBatch.MAX_PIECES,
                () -> ofPieces(part.schedule(), part.batch().index())));
    }

    /** Each piece may have a page to itself. */
    private static Stream<Places> ofPieces(Schedule schedule, int batch) {
        return schedule.payers().stream()
                .flatMap(payer -> IntStream.range(0, ScheduledBatch.MAX_PIECES)
                        .mapToObj(piece -> Touches.from(
                                Sorts.SCHEDULED_ROWS,
                                payer,
                                () -> ScheduledBatch.keyOf(schedule.key(), batch, piece),
                                0)));
    }

    private Stream<Places> ofShare(ScheduledBatch part, long payer) {
        List<Operation.Transfer> rows = IntStream.range(0, part.batch().payments())
                .filter(place -> part.schedule().leg(place).payer() == payer)
                .mapToObj(part.batch().rows()::get)
                .toList();
        return others.ofBatch(payer, part.schedule().name(), rows);
    }

    private Stream<Places> ofEscrows(List<Escrow> escrows) {
        return escrows.stream().mapMulti((escrow, add) -> {
            for (long party : escrow.parties()) {
                add.accept(Touches.from(Sorts.ESCROWS, party, escrow::key, 0));
                add.accept(others.dueAt(party));
            }
        });
    }
}
