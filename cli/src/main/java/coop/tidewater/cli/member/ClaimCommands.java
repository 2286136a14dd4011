package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.sheet.ClaimSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "claim", description = "Send invoices, see what is owed, and pay, forgive or refund it.")
public final class ClaimCommands {
    private static final String NAME = "NAME";
    private static final String AMOUNT = "AMOUNT";
    private static final String ACCOUNT = "ACCOUNT";
    private static final String CREDITOR = "CREDITOR";
    private static final String DEBTOR_HELP = "An account; or 'anybody', for whoever has the link.";

    /** The account whose claim it is. */
    static final class Party {
        @Mixin
        private Acting acting;

        @Option(
                names = "--for",
                paramLabel = "TREASURY",
                description = "The treasury that you act for (default: your own account).")
        private @Nullable String treasury;

        Acting acting() {
            return acting;
        }

        long own() {
            return treasury == null ? acting.signersAccount() : acting.wallet().account(treasury);
        }

        long other(String written) {
            return written.equals(ClaimWords.partyOf(ClaimKey.ANYBODY))
                    ? ClaimKey.ANYBODY
                    : acting.wallet().account(written);
        }

        Dues dues(Session session, String other) {
            return session.duesOf(own()).with(other(other));
        }

        /** False if it was only signed, or awaits other officers. */
        boolean change(Function<Session, ClaimChange> change) throws IOException {
            return acting.perform(session -> new Operation.ChangeClaim(own(), change.apply(session)))
                    .filter(Outcome::succeeded)
                    .isPresent();
        }
    }

    @Command(
            name = "invoice",
            description =
                    "Bill an account, and print the invoice's link; or bill each row of a sheet. Each is paid once in all, whoever pays. It is safe to repeat.")
    void invoice(
            @Mixin Party party,
            @Parameters(
                            paramLabel = "DEBTOR|FILE.csv",
                            description = {
                                DEBTOR_HELP,
                                "Or a sheet like a pay run's. A row's reference takes the place of NAME."
                            })
                    String debtor,
            @Parameters(
                            paramLabel = NAME,
                            description =
                                    "Such as its number. It is the payments' reference, and operators can read it.")
                    String name,
            @Parameters(paramLabel = AMOUNT, arity = "0..1", description = "For one debtor.") @Nullable String amount,
            @Mixin PaymentSheetOptions saved,
            @Option(names = "--due", paramLabel = "YYYY-MM-DD", description = "Default: today.") @Nullable
                    LocalDate due,
            @Option(names = "--page", paramLabel = "URL", description = LinkCommands.PAGE_HELP) @Nullable String page)
            throws IOException {
        Unit unit = party.acting.unit();
        String normal = PaymentRun.normalised(name);
        long dueDay = due == null ? 0 : due.toEpochDay();
        if (Sheet.isNamedBy(debtor) == (amount != null)) {
            throw new CommandException("give a debtor, a name and an amount, or else a sheet and a name");
        }
        if (amount == null) {
            SheetVolley.ofInvoices(
                    party.acting,
                    party.own(),
                    saved.read(Path.of(debtor), unit),
                    row -> ClaimChange.bill(
                            row.recipient(),
                            row.reference().isEmpty() ? normal : row.reference(),
                            row.amount(),
                            dueDay));
            return;
        }
        saved.requireNoTotal();
        ClaimChange bill = ClaimChange.bill(party.other(debtor), normal, unit.parse(amount), dueDay);
        Optional<Due> earlier = party.acting.sends() ? findInvoice(party, debtor, bill) : Optional.empty();
        if (earlier.isPresent()) {
            String words =
                    "nothing was sent, because that invoice is there already: " + ClaimWords.of(earlier.get(), unit);
            if (!earlier.get().claim().isOpen() || earlier.get().claim().amount() != bill.amount()) {
                throw new CommandException(words + ". A new one needs another name");
            }
            party.acting.home().warn(words);
        } else if (!party.change(_ -> bill)) {
            return;
        }
        Due invoice = findInvoice(party, debtor, bill).orElseThrow();
        int tag =
                SharedLink.PaymentRequest.tagOf(party.acting.wallet().network().id());
        LinkCommands.print(
                party.acting.home(),
                new SharedLink.PaymentRequest(
                                tag,
                                party.own(),
                                Optional.empty(),
                                bill.amount(),
                                invoice.claim().name(),
                                0)
                        .withCode(invoice.code()),
                page);
    }

    /** The open ones come first, since it may be settled between the two reads. */
    private static Optional<Due> findInvoice(Party party, String debtor, ClaimChange bill) throws IOException {
        try (Session session = party.acting.open()) {
            Dues dues = party.dues(session, debtor);
            Function<List<Due>, Optional<Due>> search = all ->
                    all.stream().filter(due -> due.key().equals(bill.key())).findAny();
            return search.apply(dues.owedTo())
                    .or(() -> search.apply(dues.settled()))
                    .filter(due -> Version1Forms.versionOf(session.client().verifier()) > Version.THIRD
                            || !due.claim().hasLapsedAt(session.lastReadMillis()));
        }
    }

    @Command(
            name = "accept",
            description =
                    "Agree that you owe an invoice. It then stays owed until it is paid or forgiven. Nothing is paid.")
    void accept(
            @Mixin Party party,
            @Parameters(paramLabel = CREDITOR) String creditor,
            @Parameters(paramLabel = NAME) String name,
            @Parameters(paramLabel = AMOUNT, description = "The invoice's.") String amount)
            throws IOException {
        party.change(session -> ClaimChange.accept(
                party.other(creditor),
                PaymentRun.normalised(name),
                session.unit().parse(amount)));
    }

    @Command(name = "decline", description = "Refuse an invoice that you have not accepted.")
    void decline(
            @Mixin Party party,
            @Parameters(paramLabel = CREDITOR) String creditor,
            @Parameters(paramLabel = NAME) String name)
            throws IOException {
        party.change(session -> {
            Due invoice = called(name, party.dues(session, creditor).offered().stream(), session)
                    .getFirst();
            return ClaimChange.decline(
                    invoice.creditor(), invoice.claim().name(), invoice.claim().amount());
        });
    }

    @Command(
            name = "pay",
            description = "Pay what you owe under a name, a rent's oldest month first. Never more than that is paid.")
    void pay(@Mixin Party party, @Mixin ClaimPayment payment) throws IOException {
        payment.perform(party.acting, party.treasury);
    }

    @Command(
            name = "forgive",
            description = "Give up a claim or a part of it, or withdraw an invoice. It cannot be undone.")
    void forgive(
            @Mixin Party party,
            @Parameters(paramLabel = "DEBTOR", description = DEBTOR_HELP) String debtor,
            @Parameters(paramLabel = NAME) String name,
            @Parameters(
                            paramLabel = AMOUNT,
                            arity = "0..1",
                            description = "How much of it is then forgiven in all (default: all that is unpaid).")
                    @Nullable
                    String amount,
            @Option(names = "--month", paramLabel = "YYYY-MM", description = "Which month of a rent.") @Nullable
                    YearMonth month)
            throws IOException {
        party.change(session -> {
            Due due = called(name, party.dues(session, debtor).owedTo().stream(), session).stream()
                    .filter(each -> month == null
                            ? !each.key().isOfRent()
                            : each.key().slot() == ClaimKey.slotOf(Months.number(month)))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(
                            month == null ? "that is a rent: say which --month" : "nothing is owed for " + month));
            return amount == null
                    ? due.forgiveness().change()
                    : ClaimChange.forgive(
                            due.debtor(),
                            due.claim().name(),
                            due.key().slot(),
                            session.unit().parse(amount));
        });
    }

    @Command(
            name = "refund",
            description =
                    "Owe a customer back some of what they paid of an invoice or a month of rent. Then pay it with 'commons claim pay'.")
    void refund(
            @Mixin Party party,
            @Parameters(paramLabel = "CUSTOMER") String customer,
            @Parameters(paramLabel = NAME, description = "The invoice's, or the rent's.") String name,
            @Parameters(paramLabel = AMOUNT, description = "How much of it is then refunded in all.") String amount,
            @Option(names = "--month", paramLabel = "YYYY-MM", description = "Which month of a rent.") @Nullable
                    YearMonth month)
            throws IOException {
        String normal = PaymentRun.normalised(name);
        long inAll = party.acting.unit().parse(amount);
        String called = month == null ? normal : ClaimReference.ofRefund(normal, Months.number(month));
        Optional<Claim> before = party.acting.sends() ? refundOf(party, customer, called) : Optional.empty();
        if (before.filter(refund -> refund.amount() >= inAll).isPresent()) {
            Unit unit = party.acting.unit();
            String words =
                    "nothing was sent, because %s is refunded already, of which %s is still to pay. To refund %s more, give the new total, %s"
                            .formatted(
                                    unit.format(before.get().amount()),
                                    unit.format(before.get().left()),
                                    unit.format(inAll),
                                    unit.plain(before.get().amount() + inAll));
            if (before.get().amount() > inAll) {
                throw new CommandException(words);
            }
            party.acting.home().warn(words);
        } else if (party.change(_ -> month == null
                ? ClaimChange.refund(party.other(customer), normal, inAll)
                : ClaimChange.refund(party.other(customer), normal, Months.number(month), inAll))) {
            party.acting
                    .home()
                    .say("It is owed, and NOT yet paid. Pay it with 'commons claim pay', under the name \""
                            + Words.harmless(called) + "\".");
        }
    }

    private static Optional<Claim> refundOf(Party party, String customer, String name) throws IOException {
        try (Session session = party.acting.open()) {
            return session.duesOf(party.own()).find(new Debt.Refund(party.other(customer), name));
        }
    }

    static List<Due> called(String name, Stream<Due> all, Session session) {
        List<Due> found =
                all.filter(due -> due.isCalled(PaymentRun.normalised(name))).toList();
        if (found.isEmpty()) {
            throw new CommandException("nothing was sent, because as of " + session.asOf()
                    + " there is no such open claim called \"" + Words.harmless(name) + "\"");
        }
        return found;
    }

    @Command(name = "list", description = "What an account is owed, and what it owes, proved complete.")
    void list(
            @Mixin Online online,
            @Parameters(paramLabel = ACCOUNT, description = MemberCommands.ACCOUNT_HELP) String account,
            @Option(names = "--settled", description = "Its invoices that have ended, instead.") boolean isOfSettled)
            throws IOException {
        try (Session session = online.open()) {
            Dues dues = duesOf(account, online, session);
            if (isOfSettled) {
                List<Due> settled = dues.settled();
                show("settled", "Settled", settled, online, session);
                show("refunds", "Refunds of those", refundsOf(settled, dues), online, session);
                return;
            }
            Dues.Receivables receivables = dues.receivables();
            List<Due> debts = dues.owedBy();
            Map<Boolean, List<Due>> owed = receivables.owed().stream()
                    .filter(due -> !due.isAhead())
                    .collect(Collectors.partitioningBy(due -> due.claim().consent() == Claim.Consent.ACCEPTED));
            show("owedToIt", "Owed to it", owed.getOrDefault(true, List.of()), online, session);
            show(
                    "askedByIt",
                    "Asked of others, and not accepted",
                    owed.getOrDefault(false, List.of()),
                    online,
                    session);
            show(
                    "promised",
                    "Promised monthly, by anybody who likes, and not yet collected",
                    receivables.promised(),
                    online,
                    session);
            show(
                    "owedByIt",
                    "Owed by it",
                    debts.stream().filter(due -> !due.isAhead()).toList(),
                    online,
                    session);
            List<Due> ahead = Stream.concat(receivables.owed().stream(), debts.stream())
                    .filter(Due::isAhead)
                    .toList();
            if (!ahead.isEmpty()) {
                show("paidAhead", "Partly paid ahead, and not owed yet", ahead, online, session);
            } else {
                online.home().beginList("paidAhead");
            }
            show("askedOfIt", "Asked of it, by anybody who likes, and not accepted", dues.offered(), online, session);
        }
    }

    /** The open ones come first, since one may be paid between the two reads. */
    private static List<Due> refundsOf(List<Due> invoices, Dues seller) {
        var refunds = new TreeMap<ClaimKey, Due>();
        Stream.concat(seller.owedBy().stream(), seller.paidBy().stream()).forEach(due -> refunds.put(due.key(), due));
        return invoices.stream()
                .filter(due -> due.key().slot() == ClaimKey.INVOICE)
                .flatMap(due -> Stream.ofNullable(refunds.get(due.key().withSlot(ClaimKey.REFUND))))
                .toList();
    }

    @Command(
            name = "arrears",
            description =
                    "The rents and accepted invoices that are owed to an account and past their day, proved complete.")
    void arrears(
            @Mixin Online online,
            @Parameters(paramLabel = ACCOUNT, description = MemberCommands.ACCOUNT_HELP) String account,
            @Option(
                            names = "--out",
                            converter = OutputFile.OfClaims.class,
                            paramLabel = "FILE.csv",
                            description = "Save them there, instead.")
                    @Nullable
                    Path out,
            @Mixin NamesOption names)
            throws IOException {
        Optional<Map<Long, String>> known = names.read();
        if (out == null && known.isPresent()) {
            throw new CommandException("--names adds a column to the file of --out");
        }
        try (Session session = online.open()) {
            Dues.Receivables receivables = duesOf(account, online, session).receivables();
            LocalDate today =
                    LocalDate.ofInstant(Instant.ofEpochMilli(session.lastReadMillis()), ZoneId.systemDefault());
            List<Due> late = receivables.owed().stream()
                    .filter(due -> due.isInArrearsOn(today))
                    .toList();
            if (out == null) {
                show("arrears", "In arrears", late, online, session);
            } else {
                ClaimSheet.write(out, late, session.unit(), known);
                online.home().say(summaryOf("In arrears", late, session));
            }
            if (!receivables.promised().isEmpty()) {
                online.home()
                        .say(ClaimWords.ofNewTenants(receivables.promised()).strip());
            }
        }
    }

    private static Dues duesOf(String account, Online online, Session session) {
        long number = online.home().wallet().account(account);
        session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
        return session.duesOf(number);
    }

    private static void show(String field, String title, List<Due> dues, Online online, Session session) {
        Unit unit = session.unit();
        online.home().say(summaryOf(title, dues, session));
        online.home().beginList(field);
        dues.forEach(due -> online.home().item("  " + ClaimWords.of(due, unit), json -> Facts.put(due, json)));
    }

    /** Anybody can promise more than there is, so the sum may not fit. */
    private static String summaryOf(String title, List<Due> dues, Session session) {
        BigInteger left = dues.stream()
                .filter(due -> due.claim().isOpen())
                .map(due -> BigInteger.valueOf(due.claim().left()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        String sum = left.bitLength() < Long.SIZE ? session.unit().format(left.longValue()) : "more than can be paid";
        return String.format(
                Locale.ROOT, "%s: %,d, with %s left (proved at %s)", title, dues.size(), sum, session.asOf());
    }
}
