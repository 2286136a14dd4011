package coop.tidewater.ledger;

import coop.tidewater.ledger.InvoiceModel.Bill;
import coop.tidewater.ledger.InvoiceModel.Id;
import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Claim.Consent;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the parties of a {@link PaymentLife} mean to do. They have few names and amounts, so that these meet. */
final class PaymentDeeds {
    private static final List<String> NAMES = List.of("No. 7", "Eggs", "Bread", "Fee", "Oil");
    private static final List<Long> AMOUNTS = List.of(10L, 10L, 20L, 5L, 30L);
    private static final int KINDS = 14;

    /** Every link that was ever made. */
    final List<Debt.Request> links = new ArrayList<>();

    private final Townsfolk folk;
    private final List<Long> parties;
    private final List<String> names;
    /** Each life leaves out some kinds of deeds, so that the others meet more often. */
    private final List<Integer> kinds;

    PaymentDeeds(Townsfolk folk, List<Long> parties) {
        this.folk = folk;
        this.parties = parties;
        this.names = NAMES.subList(0, folk.random.nextInt(2, NAMES.size() + 1));
        this.kinds = IntStream.range(0, KINDS)
                .filter(kind -> kind == KINDS - 1 || !folk.oneIn(4))
                .boxed()
                .toList();
    }

    /** A treasury has no transfers, and runs only with a mandate. */
    Deed next(PaymentModel model) {
        Deed deed = ofMember(model);
        long payer = deed.signer();
        if (payer != model.treasury) {
            return deed;
        }
        return switch (deed.operation()) {
            case Operation.ChangeClaim _ -> deed;
            case Operation.PayDebt payment when !payment.debt().name().isEmpty() -> deed;
            case Operation.PayRequest request
            when !request.reference().isEmpty() -> {
                long left =
                        folk.oneIn(2) ? 0 : model.invoices.leftUnder(payer, request.recipient(), request.reference());
                yield new Deed(payer, new Operation.PayFrom(payer, request, left));
            }
            default -> next(model);
        };
    }

    private Deed ofMember(PaymentModel model) {
        long payer = folk.oneIn(2) ? parties.getFirst() : folk.oneOf(parties);
        long payee = otherThan(payer);
        var fresh = new Id(payee, payer, name(), false);
        Id id = folk.some(model.invoices.bills.keySet().stream()
                        .filter(known -> model.invoices.bills.get(known).isOpen() || folk.oneIn(2))
                        .toList())
                .filter(_ -> !folk.oneIn(10))
                .orElse(fresh);
        Bill bill = model.invoices.bills.getOrDefault(id, new Bill(amount(), 0, 0, Consent.OFFERED, 0));
        long debtor = id.debtor() == ClaimKey.ANYBODY ? otherThan(id.creditor()) : id.debtor();
        String name = spelling(id.name());
        long part = bill.left() > 0 && folk.oneIn(3) ? bill.left() : amount();
        long stated = folk.oneIn(8) ? amount() : bill.amount();
        return switch (folk.oneOf(kinds)) {
            case 0, 1 ->
                change(payee, ClaimChange.bill(folk.oneIn(8) ? ClaimKey.ANYBODY : payer, name(), 2 * amount(), 0));
            case 2 -> change(debtor, ClaimChange.accept(id.creditor(), name, stated));
            case 3 -> change(debtor, ClaimChange.decline(id.creditor(), name, stated));
            case 4 -> {
                long slot = id.isRefund() ? ClaimKey.REFUND : ClaimKey.INVOICE;
                long inAll = folk.oneIn(2) ? part : bill.forgiven() + part;
                yield change(id.creditor(), ClaimChange.forgive(id.debtor(), name, slot, inAll));
            }
            case 5 -> {
                ClaimChange refund = id.isRefund()
                        ? ClaimChange.refund(id.creditor(), name, bill.amount() + amount())
                        : ClaimChange.refund(debtor, name, folk.oneIn(3) ? Math.max(1, bill.paid()) : amount());
                yield change(
                        id.isRefund() ? id.debtor() : id.creditor(),
                        model.isInVersion4() && folk.oneIn(6) ? refund.asSearched() : refund);
            }
            case 6, 7, 8 -> payClaim(model, id, bill, debtor, part);
            case 9 -> new Deed(debtor, new Operation.Transfer(id.creditor(), part, name));
            case 10 -> payRun(payer);
            default -> payLink(model, payer, payee);
        };
    }

    private Deed payClaim(PaymentModel model, Id id, Bill bill, long debtor, long part) {
        long payer = !id.isRefund() && folk.oneIn(5) ? otherThan(id.creditor()) : debtor;
        int secret = folk.oneIn(10) ? 7 : folk.oneIn(4) ? 0 : bill.secret();
        String name = spelling(id.name());
        Debt debt = id.isRefund()
                ? new Debt.Refund(id.creditor(), name)
                : new Debt.Invoice(id.creditor(), name, id.debtor(), secret);
        long code = new ClaimCode(id.debtor(), id.isRefund() ? 0 : secret).asMade();
        return new Deed(
                payer,
                model.isInVersion4() && !folk.oneIn(4)
                        ? new Operation.PayDebt(payer, debt, bill.paid(), part, folk.oneIn(8))
                        : new Operation.PayRequest(id.creditor(), part, name, code));
    }

    private Deed payLink(PaymentModel model, long someone, long payee) {
        if (links.isEmpty() || folk.oneIn(2)) {
            long made = model.nowSecond
                    + folk.oneOf(
                            List.of(0L, 0L, 0L, -1L, -600L, PaymentModel.HOUR_SECONDS, PaymentModel.HOUR_SECONDS + 1));
            Debt.Request terms = folk.some(links)
                    .filter(_ -> folk.oneIn(2))
                    .orElse(new Debt.Request(payee, folk.oneIn(5) ? "" : name(), amount(), 0));
            links.add(new Debt.Request(terms.creditor(), terms.name(), terms.amount(), folk.oneIn(8) ? 0 : made));
        }
        Debt.Request link = folk.oneIn(2) ? links.getLast() : folk.oneOf(links);
        long payer = someone == link.creditor() ? otherThan(someone) : someone;
        String name = spelling(link.name());
        boolean isSearched = model.isInVersion4() && folk.oneIn(8);
        if (model.isInVersion4() && !folk.oneIn(4)) {
            return new Deed(payer, new Operation.PayDebt(payer, link.withName(name), 0, link.amount(), isSearched));
        }
        var request = new Operation.PayRequest(link.creditor(), link.amount(), name, link.madeSecond());
        return new Deed(payer, isSearched && payer != model.treasury ? request.asSearched() : request);
    }

    private Deed payRun(long payer) {
        List<Operation.Transfer> rows = Stream.generate(() -> folk.some(links)
                        .filter(link -> link.creditor() != payer && folk.oneIn(3))
                        .map(Debt.Request::transfer)
                        .orElseGet(
                                () -> new Operation.Transfer(otherThan(payer), amount(), folk.oneIn(5) ? "" : name())))
                .limit(folk.random.nextInt(1, 6))
                .toList();
        String name = folk.oneIn(20)
                ? name()
                : spelling("Wages " + folk.random.nextInt(30)) + (folk.oneIn(8) ? " (checked)" : "");
        return new Deed(payer, new PaymentRun(name, rows).batch(0));
    }

    private static Deed change(long account, ClaimChange change) {
        return new Deed(account, new Operation.ChangeClaim(account, change));
    }

    private long otherThan(long party) {
        List<Long> others = parties.stream().filter(other -> other != party).toList();
        return folk.oneIn(2) ? others.getFirst() : folk.oneOf(others);
    }

    private String name() {
        return spelling(folk.oneOf(names));
    }

    private String spelling(String name) {
        return folk.oneIn(4) && !name.isEmpty() ? " " + name.toUpperCase(Locale.ROOT) : name;
    }

    private long amount() {
        return folk.oneOf(AMOUNTS);
    }
}
