package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Numbering;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Gives operations 35 and 60 their meaning in the book. They name no month and no part, and their signers date a repeat anew, so they are
 * paid once for their terms. They get only verdicts that the programs which sign them know.
 */
record OlderForms(Settlements settlements, Numbering numbering) {
    Settlement of(long payer, Operation.PayRequest asked) {
        ClaimCode code = codeIn(asked).orElse(null);
        if (code == null) {
            Searched searched = asked.isSearched() ? Searched.REQUESTS_OF_VERSION_1 : Searched.NOTHING;
            return settlements.ofTerms(
                    payer, asked.request(), searched, () -> settlements.ofTransfer(payer, asked.transfer(), false));
        }
        if (code.equals(new ClaimCode(payer, 0))) {
            return settlements.ofName(payer, asked.transfer());
        }
        if (asked.reference().isEmpty()) {
            return Settlement.refused(Verdict.NO_SUCH_CLAIM);
        }
        var invoice = new Debt.Invoice(asked.recipient(), asked.reference(), code.debtor(), code.secret());
        return settlements.ofClaim(payer, invoice, OptionalLong.empty(), asked.amount());
    }

    private Optional<ClaimCode> codeIn(Operation.PayRequest request) {
        return ClaimCode.in(request.madeSecond()).map(code -> code.numbered(numbering));
    }

    Settlement of(Operation.PayFrom asked) {
        long treasury = asked.treasury();
        Operation.PayRequest signed = asked.invoice();
        // Officers agree on no code, so only the treasury's own debts can be told from what they agree on.
        Optional<ClaimCode> code = codeIn(signed);
        if (code.filter(given -> given.debtor() != treasury).isPresent()) {
            return Settlement.refused(Verdict.NO_SUCH_CLAIM);
        }
        boolean isForAClaim = code.isPresent() || asked.left() > 0;
        Operation.Transfer meant = asMeant(treasury, signed.transfer(), isForAClaim);
        long made = isForAClaim
                ? settlements.debts().timeMillis() / 1000
                : signed.request().madeSecond();
        var request = new Debt.Request(meant.recipient(), meant.reference(), meant.amount(), made);
        if (asked.left() > 0) {
            // Paying changes what is left, and that stops a repeat.
            return settlements.byName(treasury).owedUnder(meant) == asked.left()
                    ? settlements.requests().withTerms(treasury, request, settlements.ofName(treasury, meant))
                    : Settlement.refused(Verdict.NO_SUCH_CLAIM);
        }
        boolean isChecked = PaymentName.isChecked(signed.reference());
        if (isChecked
                && !meant.equals(signed.transfer())
                && settlements.debts().of(treasury).hasPaidTermsOf(request.withName(signed.reference()))) {
            return Settlement.refused(Verdict.ALREADY_PAID);
        }
        return settlements.ofTerms(
                treasury,
                request,
                Searched.everythingIf(isChecked),
                () -> isForAClaim
                        ? settlements.ofName(treasury, meant)
                        : settlements.ofTransfer(treasury, meant, isChecked));
    }

    /** "No. 7 (checked)" was how a treasury said of "No. 7" that it had searched its statement, unless a claim has that very name. */
    private Operation.Transfer asMeant(long treasury, Operation.Transfer payment, boolean isForAClaim) {
        if (!PaymentName.isChecked(payment.reference())) {
            return payment;
        }
        var plain = new Operation.Transfer(
                payment.recipient(), payment.amount(), PaymentName.withoutChecked(payment.reference()));
        boolean isLiteral = PaymentName.fold(plain.reference()).isEmpty()
                || (namesAClaim(treasury, payment) && (isForAClaim || !namesAClaim(treasury, plain)));
        return isLiteral ? payment : plain;
    }

    private boolean namesAClaim(long payer, Operation.Transfer payment) {
        return settlements.byName(payer).pay(payment) != Verdict.NO_SUCH_CLAIM;
    }
}
