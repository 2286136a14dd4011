package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.PaidLink;
import coop.tidewater.protocol.claim.Rent;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Works out what each kind of payment would pay. It moves no credit, and asks nobody's consent: that is for the {@link PaymentRules}. */
public record Settlements(DebtBook debts, RequestBook requests, LostRecords lost, PayRuns runs) {
    PaymentsByName byName(long payer) {
        return new PaymentsByName(debts, lost, payer);
    }

    /** One that names its debt. */
    Settlement of(Operation.PayDebt asked) {
        return switch (asked.debt()) {
            case Debt.Claimed debt -> ofClaim(asked.payer(), debt, OptionalLong.of(asked.paid()), asked.amount());
            case Debt.Request request -> {
                Supplier<Settlement> payment = () -> ofTransfer(asked.payer(), request.transfer(), asked.searched());
                yield debts.of(asked.payer()).isDated(request)
                        ? ofLink(asked.payer(), request, Searched.everythingIf(asked.searched()), payment)
                        : ofTerms(asked.payer(), request, Searched.everythingIf(asked.searched()), payment);
            }
        };
    }

    /** A bookkeeper or an older program asks for the same by its terms alone, which would pay as much again of what is still owed. */
    Settlement ofTreasury(Operation.PayDebt asked) {
        Settlement payment = of(asked);
        if (payment.isRefused()
                || !(asked.debt() instanceof Debt.Claimed debt)
                || debt.keyFor(asked.payer()).party() != asked.payer()) {
            return payment;
        }
        var terms = new Debt.Request(debt.creditor(), ClaimReference.of(debt.name()), asked.amount(), 0);
        return byName(asked.payer()).owedInAllUnder(terms.transfer()) > asked.amount()
                ? requests.withTerms(asked.payer(), terms, payment)
                : payment;
    }

    /** @param paid what the payer takes to be paid so far, if it says */
    Settlement ofClaim(long payer, Debt.Claimed debt, OptionalLong paid, long amount) {
        Book book = debts.about(payer, debt);
        Claim claim = book.find(debt)
                .filter(found -> found.consent() != Claim.Consent.DECLINED)
                .orElse(null);
        if (claim == null) {
            boolean hasRent = debt instanceof Debt.Month
                    && book.rentCalled(debt.name(), debt.creditor())
                            .filter(rent -> rent.isStated() || rent.collecting() != Rent.Collecting.STOPPED)
                            .isPresent();
            return Settlement.refused(hasRent ? Verdict.NOT_DUE : Verdict.NO_SUCH_CLAIM);
        }
        if (!claim.isOpen()) {
            return Settlement.refused(Verdict.ALREADY_PAID);
        }
        if (paid.orElse(claim.paid()) != claim.paid()) {
            return Settlement.refused(new Outcome(Verdict.PAID_MEANWHILE, OptionalLong.of(claim.paid())));
        }
        if (amount > claim.left()) {
            return Settlement.refused(Verdict.BEYOND_CLAIM);
        }
        return debt instanceof Debt.Month month && isTooFarAhead(book, month)
                ? Settlement.refused(Verdict.NOT_DUE)
                : ofPart(payer, debt, claim, amount);
    }

    /** For a debt of which so much can be paid. */
    Settlement ofPart(long payer, Debt.Claimed debt, Claim claim, long amount) {
        ClaimKey key = debt.keyFor(payer);
        Claim after = claim.withPayment(amount);
        return debts.hasRoomFor(debt.creditor(), key, after)
                ? Settlement.owed(() -> debts.put(debt.creditor(), key, after))
                : Settlement.refused(Verdict.OVER_BUDGET);
    }

    /** Months that have not begun are paid in their order, so that none is written down as owed before its time. */
    private static boolean isTooFarAhead(Book book, Debt.Month debt) {
        return book.rentCalled(debt.name(), debt.creditor())
                .filter(rent -> debt.month() > rent.nextToPayAhead(Months.latestAt(book.timeMillis())))
                .isPresent();
    }

    /** One that gives only a reference. If that is no debt's name, it is an ordinary payment. */
    Settlement ofTransfer(long payer, Operation.Transfer transfer, boolean isSearched) {
        Settlement settlement = ofName(payer, transfer);
        if (settlement.outcome().verdict() != Verdict.NO_SUCH_CLAIM) {
            return settlement;
        }
        boolean isInDoubt = !isSearched
                && !transfer.reference().isEmpty()
                && lost.hasCollectedAnUnknownRent(payer)
                && !PaymentName.isChecked(transfer.reference());
        return isInDoubt ? Settlement.refused(Verdict.CANNOT_TELL) : Settlement.ORDINARY;
    }

    /** The same for one that pays a debt or nothing. */
    Settlement ofName(long payer, Operation.Transfer transfer) {
        PaymentsByName payments = byName(payer);
        Verdict verdict = payments.pay(transfer);
        if (verdict != Verdict.DONE) {
            return Settlement.refused(verdict);
        }
        return requests.hasRoom(payer, payments.bytes())
                ? Settlement.owed(payments::save)
                : Settlement.refused(Verdict.OVER_BUDGET);
    }

    /** That payment, made once for a dated request. */
    private Settlement ofLink(long payer, Debt.Request request, Searched searched, Supplier<Settlement> payment) {
        if (!debts.of(payer).find(request).orElseThrow().isOpen()) {
            return ofRepeat(payer, request);
        }
        Verdict verdict = checkUnpaid(payer, request, true, searched);
        return verdict == Verdict.DONE ? requests.withLink(payer, request, payment.get()) : Settlement.refused(verdict);
    }

    /** That payment, made once for the request's creditor, amount and name, whatever its date. */
    Settlement ofTerms(long payer, Debt.Request request, Searched searched, Supplier<Settlement> payment) {
        if (debts.of(payer).hasPaidTermsOf(request)) {
            return ofRepeat(payer, request);
        }
        // The rows without a reference bear their run's name, and the ledger does not keep them.
        Verdict verdict = runs.exists(payer, request.name())
                ? Verdict.REQUEST_TOO_OLD
                : checkUnpaid(payer, request, false, searched);
        return verdict == Verdict.DONE
                ? requests.withTerms(payer, request, payment.get())
                : Settlement.refused(verdict);
    }

    /** What was paid on the same terms may have been an earlier month or part, so what is owed now is not called paid. */
    private Settlement ofRepeat(long payer, Debt.Request request) {
        boolean mayBeAnother =
                !requests.hasExactly(payer, request) && byName(payer).owedUnder(request.transfer()) > 0;
        return Settlement.refused(mayBeAnother ? Verdict.CLAIM_EXISTS : Verdict.ALREADY_PAID);
    }

    /** For a request that has no record. */
    private Verdict checkUnpaid(long payer, Debt.Request request, boolean isKnownByDate, Searched searched) {
        Book book = debts.of(payer);
        if (book.isDated(request) && PaidLink.of(request).hasLapsedAt(book.timeMillis())) {
            return Verdict.REQUEST_TOO_OLD;
        }
        if (request.madeSecond() > book.timeMillis() / 1000 + RequestBook.MAX_POSTDATING_SECONDS) {
            return Verdict.NOT_DUE;
        }
        boolean isInDoubt = (searched == Searched.NOTHING
                        && lost.mayBeOfVersion1(request)
                        && !book.access().board().areOfficers())
                || (searched != Searched.EVERYTHING && lost.mayHaveDropped(payer, request, isKnownByDate));
        return isInDoubt ? Verdict.CANNOT_TELL : Verdict.DONE;
    }
}
