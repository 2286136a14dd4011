package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.access.Voter;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.Outcome;
import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.migrate.v3.protocol.action.SealedTransfer;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.claim.ClaimCode;
import coop.tidewater.migrate.v3.protocol.claim.ClaimKey;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.DroppedRequests;
import coop.tidewater.migrate.v3.protocol.state.PaidRequests;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Transfers, requests, claims and monthly payments, and what a treasury may pay. A payment that has a name is made once. */
final class PaymentRules {
    /** For a requester whose clock is fast. Requests dated much later would, once forgotten, make all others seem too old. */
    private static final long MAX_POSTDATING_SECONDS = 3_600;

    private final Records.Array<Account> accounts;
    private final Records records;
    private final RequestBook requests;
    private final PayRuns runs;
    private final DebtBook.Opener debts;
    private final AccessRules accessRules;
    private final long timeMillis;
    private final boolean isVersion2;

    /** The latest date of a request that can have been paid under version 1, or -1. */
    private final long lastSecondOfVersion1;

    PaymentRules(
            Records records,
            RequestBook requests,
            DebtBook.Opener debts,
            PayRuns runs,
            long timeMillis,
            long movedMillis) {
        this.lastSecondOfVersion1 = movedMillis < 0 ? -1 : movedMillis / 1000 + MAX_POSTDATING_SECONDS;
        this.debts = debts;
        this.runs = runs;
        this.records = records;
        this.accounts = records.accounts();
        this.requests = requests;
        this.accessRules = debts.accessRules();
        this.timeMillis = timeMillis;
        this.isVersion2 = !records.isSince(Version.THIRD);
    }

    Verdict transfer(ActingAccount payer, Operation.Transfer transfer) {
        if (payer.account().extended().isEmpty()
                && (transfer.reference().isEmpty()
                        || (payer.account().collected().marks().isEmpty()
                                && !debts.claims().mayHaveAny(transfer.recipient())))) {
            return move(payer.number(), transfer.recipient(), transfer.amount(), false);
        }
        DebtBook book = debts.of(payer.number());
        return book.access().board().areOfficers() ? Verdict.NO_MANDATE : pay(payer.number(), book, transfer, false);
    }

    Verdict transfer(ActingAccount payer, SealedTransfer sealed) {
        DebtBook book = debts.of(payer.number());
        if (book.hasSettledAnUnknownRent()) {
            return Verdict.CANNOT_TELL;
        }
        return book.mayHaveNameBesides(sealed.recipient(), sealed.otherNames())
                ? Verdict.UNSEEN_NAME
                : transfer(payer, sealed.with(""));
    }

    /** @param isOnlyForAClaim otherwise one that names no claim is an ordinary payment */
    private Verdict pay(long payer, DebtBook book, Operation.Transfer transfer, boolean isOnlyForAClaim) {
        Verdict verdict = book.pay(transfer.recipient(), transfer.reference(), transfer.amount());
        boolean isOrdinary = verdict == Verdict.NO_SUCH_CLAIM && !isOnlyForAClaim;
        if (isOrdinary
                && !transfer.reference().isEmpty()
                && book.hasSettledAnUnknownRent()
                && !PaymentName.isChecked(transfer.reference())) {
            return Verdict.CANNOT_TELL;
        }
        return verdict == Verdict.DONE || isOrdinary
                ? move(payer, transfer.recipient(), transfer.amount(), book)
                : verdict;
    }

    Verdict payRequest(ActingAccount payer, Operation.PayRequest request) {
        ClaimCode code = ClaimCode.in(request.madeSecond()).orElse(null);
        if (code == null) {
            return once(
                    payer.number(),
                    isVersion2 ? request : request.asAsked(),
                    () -> isInDoubt(payer.number(), request)
                            ? Verdict.CANNOT_TELL
                            : transfer(payer, request.transfer()));
        }
        if (accessOf(payer.number()).board().areOfficers()) {
            return Verdict.NO_MANDATE;
        }
        return code.equals(new ClaimCode(payer.number(), 0))
                ? pay(payer.number(), debts.of(payer.number()), request.transfer(), true)
                : payByLink(payer.number(), request, code);
    }

    /** Version 1 paid requests by transfers, which left no marks. */
    private boolean isInDoubt(long payer, Operation.PayRequest request) {
        return (!isVersion2 && request.madeSecond() <= lastSecondOfVersion1)
                || (hasName(request) && requests.mayHaveDropped(payer, request));
    }

    /** It is dated anew each time, so it may be any whose mark version 2 dropped. */
    private boolean isInDoubt(Operation.PayFrom asked) {
        return hasName(asked.invoice())
                && !PaymentName.isChecked(asked.invoice().reference())
                && (!requests.droppedBy(asked.treasury(), false).isComplete()
                        || requests.mayHaveDropped(asked.treasury(), asked.invoice()));
    }

    /** Without its secret, nobody learns whether there is such an invoice. */
    private Verdict payByLink(long payer, Operation.PayRequest request, ClaimCode code) {
        ClaimKey key = ClaimKey.of(code.debtor(), request.reference(), ClaimKey.INVOICE);
        Claim invoice = debts.claims().find(request.recipient(), key).orElse(null);
        if (invoice == null || invoice.secret() != code.secret() || invoice.consent() == Claim.Consent.DECLINED) {
            return Verdict.NO_SUCH_CLAIM;
        }
        if (request.amount() > invoice.left()) {
            return invoice.isOpen() ? Verdict.BEYOND_CLAIM : Verdict.ALREADY_PAID;
        }
        Verdict verdict = move(payer, request.recipient(), request.amount(), true);
        if (verdict == Verdict.DONE) {
            debts.claims().put(request.recipient(), key, invoice.withPayment(request.amount()));
            if (request.amount() == invoice.left() && code.debtor() != ClaimKey.ANYBODY) {
                debts.endApprovalsOf(code.debtor(), request.recipient(), invoice.name());
            }
        }
        return verdict;
    }

    /** One without is known by its date, which says exactly whether its mark can be gone. */
    private static boolean hasName(Operation.PayRequest request) {
        return !PaymentName.fold(request.reference()).isEmpty();
    }

    /** "No. 7 (checked)" is a payment of "No. 7". */
    private Verdict onceUnderEitherName(long payer, Operation.PayRequest request, Supplier<Verdict> pay) {
        if (isVersion2 || !PaymentName.isChecked(request.reference())) {
            return once(payer, request, pay);
        }
        String name = PaymentName.withoutChecked(request.reference());
        var plain = new Operation.PayRequest(request.recipient(), request.amount(), name, request.madeSecond());
        return once(payer, plain, () -> once(payer, request, pay));
    }

    private Verdict once(long payer, Operation.PayRequest request, Supplier<Verdict> pay) {
        Optional<PaidRequests.Entry> mark = requests.find(payer, request);
        if (mark.isPresent()) {
            // The mark may be that of an earlier month or part, or of a forgotten invoice.
            boolean mayBeAnother = request.madeSecond() == 0
                    || request.madeSecond() != mark.get().madeSecond();
            return !isVersion2 && mayBeAnother && debts.of(payer).awaits(request.transfer())
                    ? Verdict.CANNOT_TELL
                    : Verdict.ALREADY_PAID;
        }
        // The rows without a reference bear their run's name, and the ledger does not keep them.
        if (requests.summaryOf(payer).mayHaveForgotten(request) || runs.exists(payer, request.reference())) {
            return Verdict.REQUEST_TOO_OLD;
        }
        if (request.madeSecond() > timeMillis / 1000 + MAX_POSTDATING_SECONDS) {
            return Verdict.NOT_DUE;
        }
        Verdict verdict = pay.get();
        if (verdict == Verdict.DONE) {
            requests.note(payer, request, false);
        }
        return verdict;
    }

    Verdict payFrom(ActingAccount signer, Operation.PayFrom asked) {
        Optional<Account> treasury = accounts.get(asked.treasury());
        if (treasury.isEmpty() || accounts.get(asked.invoice().recipient()).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        // This comes first, so that no stranger learns from a verdict what is paid.
        Voter.Result consent = consentTo(asked, signer);
        if (consent.verdict() != Verdict.DONE) {
            return consent.verdict();
        }
        if (treasury.get().frozen() || consent.access().isLocked()) {
            return Verdict.PAYER_LOCKED;
        }
        // Officers agree on no code, so only the treasury's own debts can be told from what they agree on.
        Optional<ClaimCode> code = ClaimCode.in(asked.invoice().madeSecond());
        if (code.filter(given -> given.debtor() != asked.treasury()).isPresent()) {
            return Verdict.NO_SUCH_CLAIM;
        }
        Operation.PayRequest dated =
                code.isPresent() ? asRequest(asked.invoice().transfer()) : asked.invoice();
        if (asked.left() == 0) {
            return onceUnderEitherName(
                    asked.treasury(),
                    dated,
                    () -> isInDoubt(asked)
                            ? Verdict.CANNOT_TELL
                            : payIfCarried(asked, consent.access(), code.isPresent()));
        }
        // Paying changes what is left, and that stops a repeat.
        if (!debts.of(asked.treasury()).hasLeft(dated.recipient(), dated.reference(), asked.left())) {
            return Verdict.NO_SUCH_CLAIM;
        }
        Verdict verdict = payIfCarried(asked, consent.access(), true);
        if (verdict == Verdict.DONE) {
            requests.note(asked.treasury(), isVersion2 ? dated : asRequest(dated.transfer()), false);
        }
        return verdict;
    }

    /** The treasury's access once the signer has drawn on an allowance, or else voted. */
    private Voter.Result consentTo(Operation.PayFrom asked, ActingAccount signer) {
        Access access = accessOf(asked.treasury());
        long amount = asked.invoice().amount();
        if (!access.board().areOfficers()) {
            return new Voter.Result(Verdict.NO_MANDATE, access);
        }
        for (Mandate mandate : access.mandates()) {
            if (mandate instanceof Mandate.Allowance allowance
                    && allowance.bookkeeper() == signer.number()
                    && amount <= allowance.leftAt(timeMillis)) {
                return new Voter.Result(
                        Verdict.DONE,
                        access.withoutVotesFor(access.asMoved(asked.motion()))
                                .withMandate(allowance.name(), Optional.of(allowance.less(amount, timeMillis))));
            }
        }
        return access.board().placeOf(signer.number()) < 0
                ? new Voter.Result(Verdict.NO_MANDATE, access)
                : accessRules.voterOf(signer).vote(asked.treasury(), asked.motion());
    }

    private Verdict payIfCarried(Operation.PayFrom asked, Access access, boolean isOnlyForAClaim) {
        if (access.hasVoteFor(access.asMoved(asked.motion()))) {
            Verdict verdict = accessRules.store(asked.treasury(), access);
            return verdict == Verdict.DONE ? Verdict.APPROVED : verdict;
        }
        DebtBook book = debts.of(asked.treasury(), access);
        Verdict verdict = pay(
                asked.treasury(), book, asMeant(asked.invoice().transfer(), book, isOnlyForAClaim), isOnlyForAClaim);
        // The access does not grow, so this cannot fail.
        return verdict == Verdict.DONE ? accessRules.store(asked.treasury(), book.access()) : verdict;
    }

    /** "No. 7 (checked)" pays what is owed as "No. 7". A claim with that very name catches only a payment that says it is for a claim. */
    private Operation.Transfer asMeant(Operation.Transfer payment, DebtBook book, boolean isOnlyForAClaim) {
        if (isVersion2 || !PaymentName.isChecked(payment.reference()) || (isOnlyForAClaim && book.awaits(payment))) {
            return payment;
        }
        var plain = new Operation.Transfer(
                payment.recipient(), payment.amount(), PaymentName.withoutChecked(payment.reference()));
        return book.awaits(plain) ? plain : payment;
    }

    /** It skips the rows that it cannot pay for what their names stand for. A treasury pays nothing but what its officers have approved. */
    Outcome payBatch(ActingAccount payer, Operation.PayBatch batch) {
        DebtBook book = debts.of(payer.number());
        long credits = batch.credits().orElse(Long.MAX_VALUE);
        boolean isTreasury = book.access().board().areOfficers();
        Optional<Mandate.ForRun> approval =
                book.access().approvalOf(batch.run()).filter(found -> isTreasury && credits <= found.credits());
        if (isTreasury && approval.isEmpty()) {
            return Outcome.of(Verdict.NO_MANDATE);
        }
        Predicate<Operation.Transfer> isInDoubt =
                rowsInDoubt(payer.number(), book, batch.run().name());
        var skipped = new HashMap<Integer, Verdict>();
        var payable = new ArrayList<Operation.Transfer>(batch.payments());
        for (int place = 0; place < batch.payments(); place++) {
            Operation.Transfer row = batch.rows().get(place);
            Verdict ofRow = payRow(payer.number(), book, row, batch.run().name(), isInDoubt);
            if (ofRow == Verdict.DONE) {
                payable.add(row);
            } else {
                skipped.put(place, isVersion2 ? Verdict.ALREADY_PAID : ofRow);
            }
        }
        Verdict verdict = book.hasRoom() ? runs.pay(payer, batch, payable) : Verdict.OVER_BUDGET;
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        payable.stream()
                .filter(row -> !row.reference().isEmpty())
                .forEach(row -> requests.note(payer.number(), asRequest(row), true));
        book.save();
        approval.ifPresent(used -> accessRules.store(
                payer.number(), accessOf(payer.number()).withMandate(used.name(), used.less(credits))));
        return Outcome.skipping(skipped);
    }

    /** What is owed comes first: a request's mark does not say which month or part it was for. */
    private Verdict payRow(
            long payer, DebtBook book, Operation.Transfer row, String run, Predicate<Operation.Transfer> isInDoubt) {
        if (accounts.get(row.recipient()).filter(Account::isRetired).isPresent()) {
            return Verdict.ACCOUNT_CLOSED;
        }
        boolean isMarked = !row.reference().isEmpty()
                && requests.find(payer, asRequest(row))
                        .filter(paid -> !paid.byRow())
                        .isPresent();
        Verdict verdict = isMarked && isVersion2 ? Verdict.NO_SUCH_CLAIM : book.payRow(row, run);
        if (verdict != Verdict.NO_SUCH_CLAIM) {
            return verdict;
        }
        if (isMarked) {
            return Verdict.ALREADY_PAID;
        }
        return isInDoubt.test(row) ? Verdict.CANNOT_TELL : Verdict.DONE;
    }

    /** A row has no date, so it may be any request whose mark is gone. */
    private Predicate<Operation.Transfer> rowsInDoubt(long payer, DebtBook book, String run) {
        if (PaymentName.isChecked(run)) {
            return _ -> false;
        }
        if (book.hasSettledAnUnknownRent()) {
            return _ -> true;
        }
        DroppedRequests dropped = requests.droppedBy(payer, false);
        return row -> !row.reference().isEmpty() && (!dropped.isComplete() || dropped.mayHave(asRequest(row)));
    }

    private Operation.PayRequest asRequest(Operation.Transfer row) {
        return new Operation.PayRequest(row.recipient(), row.amount(), row.reference(), timeMillis / 1000);
    }

    /** Either side may send a standing payment, since all that the sender chooses is the day. It is for all that is left of its month. */
    Verdict collect(ActingAccount signer, Operation.Collect wanted) {
        Optional<Account> payer = accounts.get(wanted.payer());
        if (payer.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = payer.get().accessAt(timeMillis);
        if (!(access.mandate(wanted.name()).orElse(null) instanceof Mandate.Monthly mandate)
                || mandate.recipient() != wanted.recipient()
                || mandate.amount() < wanted.amount()
                || (signer.number() != wanted.payer() && signer.number() != wanted.recipient())) {
            return Verdict.NO_MANDATE;
        }
        if (mandate.held()) {
            return Verdict.MANDATE_HELD;
        }
        if (payer.get().frozen() || !access.honours(mandate)) {
            return Verdict.PAYER_LOCKED;
        }
        long month = wanted.month().orElseGet(() -> Months.at(timeMillis, ZoneOffset.UTC));
        DebtBook book = debts.of(wanted.payer(), access);
        ClaimKey key = ClaimKey.of(wanted.payer(), mandate.name(), ClaimKey.slotOf(month));
        Claim owed = book.find(mandate.recipient(), mandate.name(), key).orElse(null);
        if (owed == null) {
            return Verdict.NOT_DUE;
        }
        if (wanted.amount() != owed.left()) {
            return wanted.amount() > owed.left() ? Verdict.BEYOND_CLAIM : Verdict.NO_MANDATE;
        }
        if (signer.number() == mandate.recipient()) {
            debts.claims().acceptTenant(mandate.recipient(), wanted.payer());
        }
        book.note(mandate.recipient(), key, owed.withPayment(owed.left()));
        Verdict verdict = move(wanted.payer(), mandate.recipient(), owed.left(), book);
        if (verdict == Verdict.INSUFFICIENT_FUNDS && signer.number() != wanted.payer()) {
            // The payer's statement gets a line, and only a record that is set has its lines chained.
            accounts.change(wanted.payer(), same -> isVersion2 ? payer.get() : same);
            debts.claims().keepBounced(mandate, key, owed);
            return Verdict.PAYER_SHORT;
        }
        return verdict;
    }

    private Verdict move(long payer, long recipient, long amount, DebtBook book) {
        Verdict verdict = book.hasRoom() ? move(payer, recipient, amount, book.paysAClaim()) : Verdict.OVER_BUDGET;
        if (verdict == Verdict.DONE) {
            book.save();
        }
        return verdict;
    }

    /** @param isOwed only then does a closed account take it */
    private Verdict move(long payer, long recipient, long amount, boolean isOwed) {
        Optional<Account> payee = accounts.get(recipient);
        if (payee.isEmpty() || (payee.get().isClosed() && !isOwed)) {
            return payee.isEmpty() ? Verdict.NO_SUCH_ACCOUNT : Verdict.ACCOUNT_CLOSED;
        }
        if (!CreditRules.canPay(accounts.get(payer).orElseThrow(), amount, records)) {
            return Verdict.INSUFFICIENT_FUNDS;
        }
        accounts.change(payer, account -> account.withBalance(account.balance() - amount));
        // The positive balances together fit in a long.
        accounts.change(recipient, account -> account.withBalance(Math.addExact(account.balance(), amount)));
        return Verdict.DONE;
    }

    private Access accessOf(long account) {
        return accounts.get(account).orElseThrow().accessAt(timeMillis);
    }
}
