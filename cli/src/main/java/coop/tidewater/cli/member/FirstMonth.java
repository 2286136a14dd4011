package coop.tidewater.cli.member;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.Reading;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The ledger counts nothing towards a rent that was paid before it was set up, or under another rent's name. So the tenant is asked at that moment. */
record FirstMonth(Session session, long payer, Reading<Account> present, String name, long payee, YearMonth first) {
    /** So long before its month begins, a payment may be meant as the rent. */
    private static final int DAYS_IN_ADVANCE = 7;

    /** @throws CommandException if the month may be paid, or owed, already */
    void requireUnpaid() {
        Dues dues = session.duesOf(payer).with(payee);
        List<Due> months = account().tree().isEmpty()
                ? List.of()
                : Stream.concat(dues.owedBy().stream(), dues.paidBy().stream())
                        .filter(due -> due.key().isOfRent())
                        .toList();
        OptionalLong lastSettled = months.stream()
                .filter(due -> due.isCalled(name) && !due.claim().isOpen())
                .mapToLong(due -> due.key().month())
                .max();
        if (lastSettled.orElse(-1) >= Months.number(first)) {
            throw new CommandException("nothing was sent, because \"" + Words.harmless(name) + "\" is settled for "
                    + Months.named(lastSettled.getAsLong()) + " already. Add --from "
                    + Months.named(lastSettled.getAsLong() + 1));
        }
        // The ledger has counted whatever bore the name of an earlier rent.
        if (months.stream().noneMatch(due -> due.isCalled(name) && due.key().month() + 1 >= Months.number(first))
                && paymentsSince(first.atDay(1).minusDays(DAYS_IN_ADVANCE))
                        .anyMatch(line -> new SealedReferences(session.client(), payer).mayBeCalled(line, name))) {
            throw new CommandException("nothing was sent, because " + AccountName.of(payee) + " has been paid for \""
                    + Words.harmless(name) + "\" in or just before " + first
                    + " already, or for something that this key cannot read. If that was this month's, add --from "
                    + first.plusMonths(1)
                    + ". If it was for an earlier one, add --beside-rent");
        }
        if (months.stream().anyMatch(this::isOfAnEndedRent) || hasSettledAnEndedRent()) {
            throw new CommandException("nothing was sent, because a monthly payment to " + AccountName.of(payee)
                    + " that has ended is paid or owed for " + first + ". If this one takes its place, add --from "
                    + first.plusMonths(1) + ". If both are owed, add --beside-rent");
        }
    }

    private boolean isOfAnEndedRent(Due due) {
        return due.key().month() == Months.number(first)
                && !due.isCalled(name)
                && (due.claim().isOpen() || due.claim().paid() > 0)
                && account()
                        .accessAt(present.block().timeMillis())
                        .monthlies()
                        .noneMatch(rent -> rent.recipient() == payee && due.isCalled(rent.name()));
    }

    /** Before version 4, only the account noted a month that was settled. */
    private boolean hasSettledAnEndedRent() {
        return account()
                .collected()
                .hasEndedBesides(
                        name,
                        payee,
                        Months.number(first),
                        account().accessAt(present.block().timeMillis()),
                        () -> paymentsSince(first.atDay(1)).findAny().isPresent());
    }

    private Account account() {
        return present.value().orElseThrow();
    }

    private Stream<StatementLine> paymentsSince(LocalDate day) {
        long fromMillis = Statement.Period.startOf(day);
        return fromMillis > present.block().timeMillis()
                ? Stream.empty()
                : Statement.asOf(session.client(), payer, fromMillis, present)
                        .unopenedEntries()
                        .map(Statement.Entry::line)
                        .filter(line -> line.flow() == StatementLine.Flow.PAID && line.counterparty() == payee);
    }
}
