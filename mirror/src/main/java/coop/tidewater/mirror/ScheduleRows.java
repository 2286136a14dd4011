package coop.tidewater.mirror;

import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerFeed;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Schedules;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The tables of schedules and held credits. */
record ScheduleRows(LedgerClient client, Database database, RefreshQueue refreshes, AccountRows accounts) {
    void take(LedgerFeed.Entry entry) {
        if (entry.leaf().outcome().succeeded()
                && entry.leaf().transaction() instanceof Action action
                && action.operation() instanceof Operation.OfSchedule done) {
            partiesOf(done)
                    .distinct()
                    .filter(accounts::follows)
                    .forEach(party -> refreshes.ask(new Refresh(Refresh.Of.SCHEDULES, party)));
        } else if (entry.leaf().transaction() instanceof Payment row && row.isHeld() && accounts.follows(row.payer())) {
            // A filtered feed has the row, but not its batch.
            refreshes.ask(new Refresh(Refresh.Of.SCHEDULES, row.payer()));
        }
    }

    private static Stream<Long> partiesOf(Operation.OfSchedule operation) {
        return switch (operation) {
            case Operation.ProposeSchedule(ScheduledBatch part) -> part.schedule().payers().stream();
            case Operation.ApproveSchedule asked -> Stream.of(asked.account());
            case Operation.CancelSchedule asked -> asked.schedule().payers().stream();
            case Operation.SendSchedule(ScheduledBatch part) ->
                Stream.concat(
                        part.schedule().payers().stream(),
                        part.escrows().stream().flatMap(escrow -> escrow.parties().stream()));
            case Operation.SettleEscrow asked -> asked.payout().escrow().parties().stream();
        };
    }

    Refresh.Read read(long account) {
        return () -> {
            Schedules lists = Dues.ofAnyAge(client, account).schedules();
            List<Schedule> schedules = lists.all();
            List<Escrow> escrows = lists.escrows();
            Optional<Access> access = schedules.isEmpty() ? Optional.empty() : accessOf(account);
            return () -> {
                if (accounts.follows(account)) {
                    database.queue("delete from schedules where account = ?", account);
                    database.queue("delete from escrows where account = ?", account);
                    schedules.forEach(schedule -> insert(account, schedule, access.flatMap(schedule::approvalIn)));
                    escrows.forEach(escrow -> insert(account, escrow));
                }
            };
        };
    }

    private Optional<Access> accessOf(long account) {
        Reading<Account> own = client.readNewest(new Query.OfAccount(account)).join();
        return own.value().map(found -> found.accessAt(own.block().timeMillis()));
    }

    private void insert(long account, Schedule schedule, Optional<Mandate.ForRun> approval) {
        database.queue(
                "insert into schedules values (?, ?, ?, ?, ?, ?, ?)",
                account,
                schedule.owner(),
                Database.distinct(schedule.name()),
                schedule.firstDay() == 0 ? null : dayOf(schedule.firstDay()),
                schedule.lastDay() == Claim.LAST_DAY ? null : dayOf(schedule.lastDay()),
                (long) schedule.run().rows(),
                approval.map(Mandate.ForRun::credits).orElse(null));
    }

    private void insert(long account, Escrow escrow) {
        OptionalLong arbiter = escrow.terms().arbiter();
        database.queue(
                "insert into escrows values (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                account,
                escrow.payer(),
                Database.distinct(escrow.name()),
                escrow.row() + 1L,
                escrow.recipient(),
                arbiter.isPresent() ? arbiter.getAsLong() : null,
                escrow.amount(),
                escrow.reference(),
                dayOf(escrow.terms().lastDay()));
    }

    /** Such texts sort as their days do. */
    static String dayOf(long day) {
        return LocalDate.ofEpochDay(day).toString();
    }
}
