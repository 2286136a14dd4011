package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.CANNOT_TELL;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.INSUFFICIENT_FUNDS;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static coop.tidewater.protocol.action.Verdict.REQUEST_TOO_OLD;
import static coop.tidewater.protocol.action.Verdict.RUN_DIFFERS;

import coop.tidewater.ledger.InvoiceModel.Id;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Payments of requests, invoices, refunds and rows, written from the manual and not from the rules. Each deed is tried on a copy. */
final class PaymentModel {
    static final long HORIZON_SECONDS = Duration.ofDays(400).toSeconds();
    static final long HOUR_SECONDS = 3600;

    record Terms(long payer, long payee, long amount, String name, long madeIfNameless) {
        static Terms of(long payer, Operation.Transfer transfer, long made) {
            String name = InvoiceModel.fold(transfer.reference());
            return new Terms(payer, transfer.recipient(), transfer.amount(), name, name.isEmpty() ? made : 0);
        }
    }

    /** @param through links on those terms that were made until that second count as paid */
    private record PaidTerms(long through, boolean byRow) {}

    record Link(Terms terms, long made) {}

    private record Run(long payer, String name) {}

    final InvoiceModel invoices = new InvoiceModel();
    final Map<Long, Long> balances = new HashMap<>();
    private final Map<Terms, PaidTerms> paidTerms = new HashMap<>();
    private final Set<Link> paidLinks = new HashSet<>();
    private final Map<Run, List<Operation.Transfer>> runs = new HashMap<>();
    private final Set<Terms> lostRequests = new HashSet<>();
    private final Set<Terms> lostRows = new HashSet<>();
    long nowSecond;
    long upgradeSecond = Long.MAX_VALUE;
    long treasury = -1;

    PaymentModel copy() {
        var copy = new PaymentModel();
        copy.invoices.bills.putAll(invoices.bills);
        copy.balances.putAll(balances);
        copy.paidTerms.putAll(paidTerms);
        copy.paidLinks.addAll(paidLinks);
        copy.runs.putAll(runs);
        copy.lostRequests.addAll(lostRequests);
        copy.lostRows.addAll(lostRows);
        copy.invoices.longOver.addAll(invoices.longOver);
        copy.nowSecond = nowSecond;
        copy.treasury = treasury;
        copy.upgradeSecond = upgradeSecond;
        return copy;
    }

    boolean hasLost(Terms terms) {
        return lostRequests.contains(terms);
    }

    /** Version 3 has dropped those of the payer's marks that are not among these. */
    void keepOnly(long payer, Set<Long> marks) {
        for (Terms terms : List.copyOf(paidTerms.keySet())) {
            if (terms.payer == payer
                    && !marks.contains(
                            new Debt.Request(terms.payee, terms.name, terms.amount, terms.madeIfNameless).mark())) {
                (paidTerms.remove(terms).byRow ? lostRows : lostRequests).add(terms);
            }
        }
    }

    boolean isInVersion4() {
        return upgradeSecond != Long.MAX_VALUE;
    }

    /** @param secret of the invoice, if this makes one */
    Outcome perform(long account, Operation operation, int secret) {
        switch (operation) {
            case Operation.ChangeClaim claim -> invoices.change(account, claim.change(), secret);
            case Operation.Transfer transfer -> payByName(account, transfer);
            case Operation.PayRequest request -> payInOldForm(account, request);
            case Operation.PayDebt payment -> payDebt(account, payment);
            case Operation.PayFrom payment -> payFrom(account, payment.invoice(), payment.left());
            case Operation.PayBatch batch -> {
                return payRun(account, batch);
            }
            default -> throw new IllegalArgumentException("the model has no " + operation);
        }
        operation.credit(account).ifPresent(credit -> move(account, credit.recipient(), credit.amount()));
        return Outcome.DONE;
    }

    private void payDebt(long payer, Operation.PayDebt payment) {
        Debt debt = payment.debt();
        switch (debt) {
            case Debt.Invoice(long creditor, String name, long debtor, int secret) ->
                invoices.payNamed(
                        payer, new Id(creditor, debtor, name, false), secret, payment.paid(), payment.amount());
            case Debt.Refund(long creditor, String name) ->
                invoices.payNamed(payer, new Id(creditor, payer, name, true), 0, payment.paid(), payment.amount());
            case Debt.Request request ->
                payRequest(
                        payer,
                        request.transfer(),
                        request.madeSecond(),
                        request.madeSecond() > upgradeSecond,
                        payment.searched());
            case Debt.Month _ -> throw new IllegalArgumentException("rents are in RentModel");
        }
        if (payer == treasury && isOwnClaim(payer, debt) && invoices.hasOpen(payer, debt.creditor(), debt.name())) {
            recordTerms(payer, new Operation.Transfer(debt.creditor(), payment.amount(), debt.name()));
        }
    }

    private static boolean isOwnClaim(long payer, Debt debt) {
        return debt instanceof Debt.Refund || (debt instanceof Debt.Invoice invoice && invoice.debtor() == payer);
    }

    private void recordTerms(long payer, Operation.Transfer transfer) {
        paidTerms.put(Terms.of(payer, transfer, 0), new PaidTerms(nowSecond, false));
    }

    private void payFrom(long payer, Operation.PayRequest request, long left) {
        Optional<ClaimCode> code = ClaimCode.in(request.madeSecond());
        Refusal.when(code.isPresent() && code.get().debtor() != payer, NO_SUCH_CLAIM);
        if (left != 0) {
            Refusal.when(left != invoices.leftUnder(payer, request.recipient(), request.reference()), NO_SUCH_CLAIM);
        } else if (code.isPresent()) {
            Refusal.when(
                    paidTerms.containsKey(Terms.of(payer, request.transfer(), 0)),
                    ALREADY_PAID,
                    isInVersion4() ? CLAIM_EXISTS : CANNOT_TELL);
        } else {
            payInOldForm(payer, request);
            return;
        }
        Refusal.when(!payByName(payer, request.transfer()), NO_SUCH_CLAIM);
        recordTerms(payer, request.transfer());
    }

    private void payInOldForm(long payer, Operation.PayRequest request) {
        Optional<ClaimCode> code = ClaimCode.in(request.madeSecond());
        if (code.isPresent()) {
            var id = new Id(request.recipient(), code.get().debtor(), request.reference(), false);
            invoices.payByCode(payer, id, code.get().secret(), request.amount());
        } else {
            payRequest(payer, request.transfer(), request.asAsked().madeSecond(), false, false);
        }
    }

    private void payRequest(long payer, Operation.Transfer transfer, long made, boolean isDated, boolean isSearched) {
        Terms terms = Terms.of(payer, transfer, made);
        var link = new Link(terms, made);
        PaidTerms known = paidTerms.get(terms);
        boolean hasLapsed = made > upgradeSecond && made < nowSecond - HORIZON_SECONDS;
        if (paidLinks.contains(link)) {
            Refusal.when(hasLapsed, ALREADY_PAID, CLAIM_EXISTS, REQUEST_TOO_OLD);
            Refusal.when(true, ALREADY_PAID);
        }
        if (known != null && (!isDated || known.through >= made)) {
            boolean isOwed = invoices.hasOpen(payer, terms.payee, terms.name);
            Refusal.when(isOwed, ALREADY_PAID, isInVersion4() ? CLAIM_EXISTS : CANNOT_TELL);
            Refusal.when(true, ALREADY_PAID);
        }
        Refusal.when(hasLapsed || (!isDated && runs.containsKey(new Run(payer, terms.name))), REQUEST_TOO_OLD);
        Refusal.when(made > nowSecond + HOUR_SECONDS, NOT_DUE);
        Refusal.when(
                !isDated && !isSearched && (lostRequests.contains(terms) || lostRows.contains(terms)), CANNOT_TELL);

        payByName(payer, transfer);
        if (!isDated) {
            paidTerms.put(terms, new PaidTerms(made == 0 ? nowSecond : made, false));
            return;
        }
        paidLinks.add(link);
        if (!terms.name.isEmpty()) {
            paidTerms.put(terms, new PaidTerms(known == null ? 0 : known.through, false));
        }
    }

    private Outcome payRun(long payer, Operation.PayBatch batch) {
        List<Operation.Transfer> bound =
                runs.putIfAbsent(new Run(payer, InvoiceModel.fold(batch.run().name())), batch.rows());
        Refusal.when(bound != null, batch.rows().equals(bound) ? ALREADY_PAID : RUN_DIFFERS);
        var skipped = new TreeMap<Integer, Verdict>();
        var paid = new ArrayList<Operation.Transfer>();
        for (int place = 0; place < batch.rows().size(); place++) {
            Operation.Transfer row = batch.rows().get(place);
            try {
                payRow(payer, row, batch.run().name().endsWith("(checked)"));
                paid.add(row);
            } catch (Refusal refusal) {
                skipped.put(place, refusal.outcomes.getFirst().verdict());
            }
        }
        paid.forEach(row -> move(payer, row.recipient(), row.amount()));
        return Outcome.skipping(skipped);
    }

    private void payRow(long payer, Operation.Transfer row, boolean isSearched) {
        if (row.reference().isEmpty()) {
            return;
        }
        Terms terms = Terms.of(payer, row, 0);
        PaidTerms known = paidTerms.get(terms);
        boolean wasRequested = known != null && !known.byRow;
        if (!payByName(payer, row)) {
            Refusal.when(wasRequested, ALREADY_PAID);
            Refusal.when(!isSearched && lostRequests.contains(terms), CANNOT_TELL);
        }
        paidTerms.put(terms, new PaidTerms(Math.max(nowSecond, known == null ? 0 : known.through), !wasRequested));
    }

    private boolean payByName(long payer, Operation.Transfer transfer) {
        return invoices.payByName(payer, transfer.recipient(), transfer.reference(), transfer.amount());
    }

    private void move(long payer, long payee, long amount) {
        Refusal.when(balances.get(payer) < amount, INSUFFICIENT_FUNDS);
        balances.merge(payer, -amount, Long::sum);
        balances.merge(payee, amount, Long::sum);
    }
}
