package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.CANNOT_TELL;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static coop.tidewater.protocol.action.Verdict.UNFIT_CHANGE;

import coop.tidewater.protocol.claim.Claim.Consent;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Invoices and refunds as the manual describes them. It moves no credits. */
final class InvoiceModel {
    /** A refund's creditor is the customer. */
    record Id(long creditor, long debtor, String name, boolean isRefund) {
        Id {
            name = fold(name);
        }

        /** An invoice's refund, or a refund's invoice. */
        Id counterpart() {
            return new Id(debtor, creditor, name, !isRefund);
        }
    }

    record Bill(long amount, long paid, long forgiven, Consent consent, int secret) {
        long left() {
            return amount - paid - forgiven;
        }

        boolean isDeclined() {
            return consent == Consent.DECLINED;
        }

        boolean isOpen() {
            return left() > 0 && !isDeclined();
        }

        Bill with(Consent given) {
            return new Bill(amount, paid, forgiven, given, secret);
        }
    }

    final Map<Id, Bill> bills = new LinkedHashMap<>();
    /** Those that had been over for 400 days before version 4. */
    final Set<Id> longOver = new HashSet<>();

    /** Enough for the names that {@link PaymentLife} uses. */
    static String fold(String name) {
        return name.replace(" ", "").toLowerCase(Locale.ROOT);
    }

    void change(long signer, ClaimChange change, int secret) {
        var own = new Id(signer, change.party(), change.name(), change.slot() == ClaimKey.REFUND);
        var theirs = new Id(change.party(), signer, change.name(), false);
        switch (change.deed()) {
            case BILL -> {
                Refusal.when(bills.containsKey(own) || bills.containsKey(own.counterpart()), CLAIM_EXISTS);
                bills.put(own, new Bill(change.amount(), 0, 0, Consent.OFFERED, secret));
                longOver.remove(own);
            }
            case ACCEPT -> answer(theirs, change.amount(), Consent.ACCEPTED);
            case DECLINE -> answer(theirs, change.amount(), Consent.DECLINED);
            case FORGIVE -> forgive(own, change.amount());
            case REFUND, REFUND_AS_SEARCHED -> refund(new Id(signer, change.party(), change.name(), false), change);
        }
    }

    private void answer(Id id, long amount, Consent consent) {
        Bill bill = open(id);
        Refusal.when(
                bill.amount != amount || (bill.consent == Consent.ACCEPTED && consent == Consent.DECLINED),
                NO_SUCH_CLAIM);
        bills.put(id, bill.with(consent));
    }

    private Bill open(Id id) {
        Bill bill = bills.get(id);
        Refusal.when(bill == null || !bill.isOpen(), NO_SUCH_CLAIM);
        return bill;
    }

    private void forgive(Id id, long inAll) {
        Bill bill = open(id);
        Refusal.when(inAll > bill.amount - bill.paid, BEYOND_CLAIM);
        Refusal.when(inAll < bill.forgiven, UNFIT_CHANGE);
        bills.put(id, new Bill(bill.amount, bill.paid, inAll, bill.consent, bill.secret));
    }

    private void refund(Id invoice, ClaimChange change) {
        long inAll = change.amount();
        Bill bill = bills.get(invoice);
        Bill refund = bills.getOrDefault(invoice.counterpart(), new Bill(0, 0, 0, Consent.ACCEPTED, 0));
        Refusal.when(bill == null, NO_SUCH_CLAIM);
        Refusal.when(inAll > bill.paid, BEYOND_CLAIM);
        Refusal.when(inAll <= refund.amount, CLAIM_EXISTS);
        Refusal.when(
                refund.amount == 0 && longOver.contains(invoice) && change.deed() == ClaimChange.Deed.REFUND,
                CANNOT_TELL);
        bills.put(invoice.counterpart(), new Bill(inAll, refund.paid, refund.forgiven, Consent.ACCEPTED, 0));
    }

    /** Operation 102. */
    void payNamed(long payer, Id id, int secret, long paid, long amount) {
        Bill bill = payable(payer, id, secret);
        if (bill.paid != paid) {
            throw Refusal.paidMeanwhile(bill.paid);
        }
        pay(id, amount);
    }

    /** Operation 35 with a code. */
    void payByCode(long payer, Id id, int secret, long amount) {
        if (secret == 0 && payer == id.debtor) {
            Refusal.when(!payByName(payer, id.creditor, id.name, amount), NO_SUCH_CLAIM);
        } else {
            var _ = payable(payer, id, secret);
            pay(id, amount);
        }
    }

    /** @return false if it is an ordinary payment */
    boolean payByName(long payer, long payee, String name, long amount) {
        List<Id> owed = owedUnder(payer, payee, name);
        if (owed.isEmpty()) {
            Refusal.when(under(payer, payee, name).anyMatch(id -> !bills.get(id).isDeclined()), ALREADY_PAID);
            return false;
        }
        Refusal.when(amount > leftUnder(payer, payee, name), BEYOND_CLAIM);
        long rest = amount;
        for (Id id : owed) {
            long part = Math.min(rest, bills.get(id).left());
            pay(id, part);
            rest -= part;
        }
        return true;
    }

    boolean hasOpen(long payer, long payee, String name) {
        return !owedUnder(payer, payee, name).isEmpty();
    }

    long leftUnder(long payer, long payee, String name) {
        return owedUnder(payer, payee, name).stream()
                .mapToLong(id -> bills.get(id).left())
                .sum();
    }

    private List<Id> owedUnder(long payer, long payee, String name) {
        List<Id> open =
                under(payer, payee, name).filter(id -> bills.get(id).isOpen()).toList();
        List<Id> accepted = open.stream()
                .filter(id -> bills.get(id).consent == Consent.ACCEPTED)
                .toList();
        return accepted.isEmpty() ? open : accepted;
    }

    private Stream<Id> under(long payer, long payee, String name) {
        return Stream.of(new Id(payee, payer, name, false), new Id(payee, payer, name, true))
                .filter(bills::containsKey);
    }

    private Bill payable(long payer, Id id, int secret) {
        Bill bill = bills.get(id);
        Refusal.when(bill == null || bill.isDeclined(), NO_SUCH_CLAIM);
        Refusal.when(secret != bill.secret && (secret != 0 || payer != id.debtor), NO_SUCH_CLAIM);
        Refusal.when(bill.left() == 0, ALREADY_PAID);
        return bill;
    }

    private void pay(Id id, long amount) {
        Bill bill = bills.get(id);
        Refusal.when(amount > bill.left(), BEYOND_CLAIM);
        bills.put(id, new Bill(bill.amount, bill.paid + amount, bill.forgiven, bill.consent, bill.secret));
    }
}
