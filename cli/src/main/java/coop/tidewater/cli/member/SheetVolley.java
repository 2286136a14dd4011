package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.sheet.RentSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.RentWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Billing;
import coop.tidewater.client.Due;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.RentChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sends one action for each row of a sheet of rents or invoices, and says which rows do not hold. */
final class SheetVolley<T extends Operation> implements Outbox.Listening<T> {
    private static final int CLASHES_SHOWN = 20;

    private final Acting acting;

    /** The line and the account of each action's row. */
    private final Map<Operation, String> rows = new HashMap<>();

    private final List<RentChange> changedRents = new ArrayList<>();
    private long holding;

    private SheetVolley(Acting acting) {
        acting.requirePlain("a file");
        this.acting = acting;
    }

    static void ofRents(
            Acting acting, long landlord, List<RentSheet.Row> rows, Function<RentSheet.Row, RentChange> changeOf)
            throws IOException {
        var volley = new SheetVolley<ChangeRent>(acting);
        var all = new ArrayList<ChangeRent>();
        for (RentSheet.Row row : rows) {
            all.add(new ChangeRent(landlord, changeOf.apply(row)));
            volley.note(all.getLast(), row.line(), row.tenant());
        }
        try (Session session = acting.openForMany()) {
            RentCommands.requireVersion4(session);
            session.outbox().changeRents(acting.signersAccount(), acting.key().secret(), all, volley);
            session.keepPosition();
        }
        FixedMonths.report(acting, landlord, volley.changedRents);
        volley.report();
    }

    static void ofInvoices(Acting acting, long creditor, Sheet sheet, Function<Operation.Transfer, ClaimChange> billOf)
            throws IOException {
        var volley = new SheetVolley<Operation.ChangeClaim>(acting);
        var bills = new ArrayList<ClaimChange>();
        for (Sheet.Row row : sheet.rows()) {
            ClaimChange bill = billOf.apply((Operation.Transfer) row.operation());
            bills.add(bill);
            volley.note(new Operation.ChangeClaim(creditor, bill), row.line(), bill.party());
        }
        try (Session session = acting.openForMany()) {
            session.requireVersion4("send invoices one at a time");
            Billing billing = Billing.of(creditor, session.duesOf(creditor), bills);
            requireNewNames(billing, session);
            volley.holding = billing.standing().size();
            if (volley.holding > 0) {
                acting.home()
                        .warn(String.format(
                                Locale.ROOT,
                                "%,d of these invoices were there already, and are not sent again",
                                volley.holding));
            }
            if (!billing.unsent().isEmpty()) {
                session.outbox().bill(acting.signersAccount(), acting.key().secret(), billing.unsent(), volley);
                session.keepPosition();
            }
        }
        volley.report();
    }

    /** Last month's name must not pass for this month's invoices. */
    private static void requireNewNames(Billing billing, Session session) {
        List<Due> earlier = billing.clashing().isEmpty() && billing.unsent().isEmpty()
                ? billing.standing().stream()
                        .filter(due -> !due.claim().isOpen())
                        .toList()
                : billing.clashing();
        if (!earlier.isEmpty()) {
            throw new CommandException("nothing was sent, because "
                    + (billing.clashing().isEmpty()
                            ? "all were sent before, and some have ended"
                            : "some were sent before with other amounts")
                    + ". New invoices need another name:"
                    + earlier.stream()
                            .limit(CLASHES_SHOWN)
                            .map(due -> "\n  " + ClaimWords.of(due, session.unit()))
                            .collect(Collectors.joining()));
        }
    }

    private void note(T operation, long line, long account) {
        rows.put(operation, "line " + line + ", " + AccountName.of(account));
    }

    private void report() {
        String words = String.format(Locale.ROOT, "%,d of %,d rows hold", holding, rows.size());
        if (holding < rows.size()) {
            throw new CommandException(words + ". It is safe to repeat the command");
        }
        acting.home().say(words + ", and their receipts are verified.");
    }

    /** An invoice that another device has sent meanwhile may have another amount, which only a repeat shows. */
    @Override
    public void applied(Sent sent) {
        Operation operation = sent.action().operation();
        Verdict verdict = sent.receipt().outcome().verdict();
        if (verdict == Verdict.DONE || (verdict == Verdict.CLAIM_EXISTS && operation instanceof ChangeRent)) {
            holding++;
            if (operation instanceof ChangeRent rent) {
                changedRents.add(rent.change());
            }
        } else {
            warn(
                    operation,
                    operation instanceof ChangeRent rent
                            ? RentWords.whyNot(rent, sent.action().signer(), verdict)
                            : verdict.reason());
        }
    }

    @Override
    public void failed(T asked, OutboxException why) {
        warn(asked, String.valueOf(why.getMessage()));
    }

    private void warn(Operation operation, String why) {
        acting.home().warn(rows.get(operation) + ": " + why);
    }
}
