package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Voter;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Supplier;

/** Transfers, requests and monthly payments, and what a treasury may pay. A payment that has a name is made once. */
final class PaymentRules {
    /** For a requester whose clock is fast. Requests dated much later would, once forgotten, make all others seem too old. */
    private static final long MAX_POSTDATING_SECONDS = 3_600;

    private final Records.Array<Account> accounts;
    private final Records records;
    private final RequestBook requests;
    private final PayRuns runs;
    private final AccessRules accessRules;
    private final long timeMillis;

    PaymentRules(Records records, RequestBook requests, AccessRules accessRules, PayRuns runs, long timeMillis) {
        this.runs = runs;
        this.records = records;
        this.accounts = records.accounts();
        this.requests = requests;
        this.accessRules = accessRules;
        this.timeMillis = timeMillis;
    }

    Verdict transfer(ActingAccount payer, Operation.Transfer transfer) {
        if (payer.account().extended().isEmpty()) {
            return move(payer.number(), transfer.recipient(), transfer.amount());
        }
        RentBook rents = rentsOf(payer.number());
        if (rents.access().board().areOfficers()) {
            return Verdict.NO_MANDATE;
        }
        return rents.note(transfer.reference(), transfer.recipient(), transfer.amount())
                ? move(payer.number(), transfer.recipient(), transfer.amount(), rents)
                : Verdict.ALREADY_PAID;
    }

    Verdict payRequest(ActingAccount payer, Operation.PayRequest request) {
        return once(payer.number(), request, () -> transfer(payer, request.transfer()));
    }

    private Verdict once(long payer, Operation.PayRequest request, Supplier<Verdict> pay) {
        if (requests.find(payer, request).isPresent()) {
            return Verdict.ALREADY_PAID;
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
        return once(asked.treasury(), asked.invoice(), () -> payIfCarried(asked, consent.access()));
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

    private Verdict payIfCarried(Operation.PayFrom asked, Access access) {
        if (access.hasVoteFor(access.asMoved(asked.motion()))) {
            Verdict verdict = accessRules.store(asked.treasury(), access);
            return verdict == Verdict.DONE ? Verdict.APPROVED : verdict;
        }
        Operation.PayRequest invoice = asked.invoice();
        var rents = new RentBook(accounts.get(asked.treasury()).orElseThrow().withAccess(access), timeMillis);
        Verdict verdict = rents.note(invoice.reference(), invoice.recipient(), invoice.amount())
                ? move(asked.treasury(), invoice.recipient(), invoice.amount(), rents)
                : Verdict.ALREADY_PAID;
        // The access does not grow, so this cannot fail.
        return verdict == Verdict.DONE ? accessRules.store(asked.treasury(), rents.access()) : verdict;
    }

    /** It skips the rows whose request or month is paid already. A treasury pays nothing but what its officers have approved. */
    Outcome payBatch(ActingAccount payer, Operation.PayBatch batch) {
        RentBook rents = rentsOf(payer.number());
        long credits = batch.credits().orElse(Long.MAX_VALUE);
        boolean isTreasury = rents.access().board().areOfficers();
        Optional<Mandate.ForRun> approval =
                rents.access().approvalOf(batch.run()).filter(found -> isTreasury && credits <= found.credits());
        if (isTreasury && approval.isEmpty()) {
            return Outcome.of(Verdict.NO_MANDATE);
        }
        var skipped = new ArrayList<Integer>();
        var payable = new ArrayList<Operation.Transfer>(batch.payments());
        for (int place = 0; place < batch.payments(); place++) {
            Operation.Transfer row = batch.rows().get(place);
            boolean isNamed = !row.reference().isEmpty();
            if ((isNamed
                            && requests.find(payer.number(), asRequest(row))
                                    .filter(paid -> !paid.byRow())
                                    .isPresent())
                    || !rents.note(isNamed ? row.reference() : batch.run().name(), row.recipient(), row.amount())) {
                skipped.add(place);
            } else {
                payable.add(row);
            }
        }
        Verdict verdict = runs.pay(payer, batch, payable);
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        payable.stream()
                .filter(row -> !row.reference().isEmpty())
                .forEach(row -> requests.note(payer.number(), asRequest(row), true));
        store(payer.number(), rents);
        approval.ifPresent(used -> accessRules.store(
                payer.number(), accessOf(payer.number()).withMandate(used.name(), used.less(credits))));
        return Outcome.skipping(skipped);
    }

    private Operation.PayRequest asRequest(Operation.Transfer row) {
        return new Operation.PayRequest(row.recipient(), row.amount(), row.reference(), timeMillis / 1000);
    }

    /** Either side may send a standing payment, since all that the sender chooses is the day. */
    Verdict collect(ActingAccount signer, Operation.Collect wanted) {
        Optional<Account> payer = accounts.get(wanted.payer());
        if (payer.isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = payer.get().accessAt(timeMillis);
        if (!(access.mandate(wanted.name()).orElse(null) instanceof Mandate.Monthly mandate)
                || !mandate.isFor(wanted.name(), wanted.recipient(), wanted.amount())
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
        if (!mandate.isDueIn(month) || !Months.isOpen(month, timeMillis)) {
            return Verdict.NOT_DUE;
        }
        RentBook rents = rentsOf(wanted.payer());
        Verdict verdict = rents.note(mandate, month)
                ? move(wanted.payer(), mandate.recipient(), mandate.amount(), rents)
                : Verdict.ALREADY_PAID;
        if (verdict == Verdict.INSUFFICIENT_FUNDS && signer.number() != wanted.payer()) {
            // The payer's statement gets a line, and only a record that is set has its lines chained.
            accounts.set(wanted.payer(), payer.get());
            return Verdict.PAYER_SHORT;
        }
        return verdict;
    }

    private RentBook rentsOf(long payer) {
        return new RentBook(accounts.get(payer).orElseThrow(), timeMillis);
    }

    private Verdict move(long payer, long recipient, long amount, RentBook rents) {
        Verdict verdict = move(payer, recipient, amount);
        if (verdict == Verdict.DONE) {
            store(payer, rents);
        }
        return verdict;
    }

    private void store(long payer, RentBook rents) {
        if (rents.isChanged()) {
            accounts.change(payer, paid -> paid.withCollected(rents.collected()));
            accessRules.store(payer, rents.access());
        }
    }

    private Verdict move(long payer, long recipient, long amount) {
        if (accounts.get(recipient).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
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
