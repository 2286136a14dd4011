package coop.tidewater.client;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What somebody means to schedule. {@link Schedules#proposalOf} makes its operations.
 *
 * @param through the last day. It is no later than that of any row which is held
 */
public record ScheduleDraft(
        long owner, String name, Optional<LocalDate> from, Optional<LocalDate> through, List<Row> rows) {
    public record Row(long payer, Operation.Transfer payment, Optional<Escrow.Terms> hold) {
        public Row(long payer, Operation.Transfer payment) {
            this(payer, payment, Optional.empty());
        }
    }

    /** @throws MalformedException if the ledger could not take it */
    public List<ScheduledBatch> batches(long secret) {
        require(!rows.isEmpty(), "a schedule has at least one row");
        var run = new PaymentRun(name, rows.stream().map(Row::payment).toList());
        boolean isLong = rows.size() > Schedule.SHORT_ROWS
                && rows.stream().allMatch(row -> row.payer == owner && row.hold.isEmpty());
        long lastDay = through.map(LocalDate::toEpochDay)
                .orElseGet(() -> rows.stream()
                        .flatMap(row -> row.hold.stream())
                        .mapToLong(Escrow.Terms::lastDay)
                        .reduce(Claim.LAST_DAY, Math::min));
        var schedule = new Schedule(
                owner,
                run.id(),
                from.map(LocalDate::toEpochDay).orElse(0L),
                lastDay,
                secret,
                isLong
                        ? List.of()
                        : rows.stream()
                                .map(row -> new Schedule.Leg(row.payer, row.hold))
                                .toList());
        return IntStream.range(0, run.id().batches())
                .mapToObj(index -> new ScheduledBatch(schedule, run.batch(index)))
                .toList();
    }
}
