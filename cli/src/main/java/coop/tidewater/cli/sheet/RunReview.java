package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.RunRepeats;
import coop.tidewater.client.payments.Version1Rows;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What whoever pays or approves a new run must know of its rows. */
public record RunReview(Session session, long payer, Sheet sheet, PaymentRun run) {
    private static final int MAX_LISTED = 5;

    /** @param asWell the officer's word that all rows are meant */
    public void requireNoRepeats(boolean asWell) {
        if (!asWell) {
            repeats().ifPresent(words -> {
                throw new CommandException(
                        "nothing was sent, because " + words + "\nTo approve it all the same, add --as-well");
            });
        }
    }

    public void requireNoDebts(boolean isBesideDebts) {
        if (!isBesideDebts) {
            session.duesOf(payer).firstRowBesideDebts(run).ifPresent(row -> {
                throw new CommandException("nothing was sent, because of " + sheet.file() + ":\n  line " + lineOf(row)
                        + ": " + besideDebts(session, payer, run.rows().get(row)));
            });
        }
    }

    public void requireNoneOfVersion1() {
        SortedMap<Integer, StatementLine> paid = new Version1Rows(session.client(), payer)
                .in(run, session.client().readNewest(new Query.OfAccount(payer)).join());
        if (!paid.isEmpty()) {
            throw new CommandException("nothing was sent, because rows of " + sheet.file()
                    + " may repeat requests that were paid under version 1:"
                    + paid.entrySet().stream()
                            .map(each -> "\n  " + paidWords(each))
                            .collect(Collectors.joining())
                    + "\nTake out those that are paid. If the others are owed anew, end the run's name with '"
                    + PaymentName.CHECKED + "'");
        }
    }

    static String besideDebts(Session session, long payer, Operation.Transfer row) {
        return "this may be for something that is owed to that payee, and would not count as that."
                + ClaimWords.ofOffers(
                        session.duesOf(payer).with(row.recipient()).payables().offers(), session.unit())
                + "\nGive the row that name as its reference, or take it out. If no such row is for a debt, add --beside-debts";
    }

    Optional<String> repeats() {
        RunRepeats found;
        try {
            found = RunRepeats.of(session.client(), payer, run);
        } catch (CompletionException e) {
            return Optional.of("no node gave the statement, so nothing shows whether these rows were paid before: "
                    + Words.explain(e));
        }
        if (found.isEmpty()) {
            return Optional.empty();
        }
        Stream<String> paid =
                found.paidBefore().entrySet().stream().limit(MAX_LISTED).map(this::paidWords);
        Stream<String> twice = found.twice().entrySet().stream()
                .limit(MAX_LISTED)
                .map(each ->
                        "line %d is the same as line %d".formatted(lineOf(each.getKey()), lineOf(each.getValue())));
        return Optional.of(String.format(
                        Locale.ROOT,
                        "%s may pay somebody twice. Rows that were paid lately: %,d. Rows that stand twice: %,d.",
                        sheet.file(),
                        found.paidBefore().size(),
                        found.twice().size())
                + Stream.concat(paid, twice).map(line -> "\n  " + line).collect(Collectors.joining()));
    }

    private String paidWords(Map.Entry<Integer, StatementLine> each) {
        return "line %d: %s was paid to %s on %s%s"
                .formatted(
                        lineOf(each.getKey()),
                        session.unit().format(each.getValue().amount()),
                        AccountName.of(each.getValue().counterparty()),
                        Words.time(each.getValue().timeMillis()),
                        nameOf(each.getValue()));
    }

    private static String nameOf(StatementLine line) {
        return line.reference().isEmpty()
                        || SealedReference.in(line.reference()).isPresent()
                ? ""
                : ", as \"" + Words.harmless(line.reference()) + "\"";
    }

    private long lineOf(int row) {
        return sheet.rows().get(row).line();
    }
}
