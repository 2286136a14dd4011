package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.PaidRequests;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Transfers, requests and monthly payments, and what a treasury may pay. A payment that has a name is made once. */
final class PaymentRules {
    /** For a requester whose clock is fast. Requests dated much later would, once forgotten, make all others seem too old. */
    private static final long MAX_POSTDATING_SECONDS = 3_600;

    private final Records.Array<Account> accounts;
    private final Meter meter;
    private final AccessRules accessRules;
    private final long timeMillis;

    PaymentRules(Records records, Meter meter, AccessRules accessRules, long timeMillis) {
        this.accounts = records.accounts();
        this.meter = meter;
        this.accessRules = accessRules;
        this.timeMillis = timeMillis;
    }

    Verdict transfer(ActingAccount payer, Operation.Transfer transfer) {
        if (payer.account().extended().isPresent()) {
            Access access = accessOf(payer.number());
            if (access.board().areOfficers()) {
                return Verdict.NO_MANDATE;
            }
            for (Mandate mandate : access.mandates()) {
                if (mandate instanceof Mandate.Monthly monthly
                        && monthly.isFor(transfer.reference(), transfer.recipient(), transfer.amount())) {
                    return payByHand(payer, access, monthly);
                }
            }
        }
        return move(payer.number(), transfer.recipient(), transfer.amount());
    }

    /** A transfer on a mandate's terms is its payment for the month, unless the mandate is yet to begin. */
    private Verdict payByHand(ActingAccount payer, Access access, Mandate.Monthly mandate) {
        OptionalLong due = mandate.firstDueAt(timeMillis);
        if (due.isPresent()) {
            return payMonth(payer.number(), access, mandate, due.getAsLong());
        }
        long last = mandate.nextMonth() - 1;
        return Months.isOpen(last, timeMillis) && payer.account().collected().mayHave(mandate, last, access)
                ? Verdict.ALREADY_PAID
                : move(payer.number(), mandate.recipient(), mandate.amount());
    }

    Verdict payRequest(ActingAccount payer, Operation.PayRequest request) {
        PaidRequests before = payer.account().requests();
        if (before.find(request).isPresent()) {
            return Verdict.ALREADY_PAID;
        }
        if (before.mayHaveForgotten(request)) {
            return Verdict.REQUEST_TOO_OLD;
        }
        if (request.madeSecond() > timeMillis / 1000 + MAX_POSTDATING_SECONDS) {
            return Verdict.NOT_DUE;
        }
        Verdict verdict = transfer(payer, request.transfer());
        if (verdict == Verdict.DONE) {
            Account paid = accounts.get(payer.number()).orElseThrow();
            PaidRequests after = before.with(request, meter.limitsOf(paid).canSpare(Prices.REQUEST_BYTES));
            accounts.set(payer.number(), paid.withRequests(after));
            meter.hold(payer.number(), Prices.of(after) - Prices.of(before));
        }
        return verdict;
    }

    /** A treasury pays nothing but what its officers have approved. */
    Verdict payBatch(ActingAccount payer, Operation.PayBatch batch, Supplier<Verdict> pay) {
        Access access = accessOf(payer.number());
        if (!access.board().areOfficers()) {
            return pay.get();
        }
        long credits = batch.credits().orElse(Long.MAX_VALUE);
        Optional<Mandate.ForRun> approval = access.approvalOf(batch.run()).filter(found -> credits <= found.credits());
        if (approval.isEmpty()) {
            return Verdict.NO_MANDATE;
        }
        Verdict verdict = pay.get();
        return verdict == Verdict.DONE
                ? accessRules.store(
                        payer.number(),
                        access.withMandate(approval.get().name(), approval.get().less(credits)))
                : verdict;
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
        Verdict verdict = payMonth(wanted.payer(), access, mandate, month);
        if (verdict == Verdict.INSUFFICIENT_FUNDS && signer.number() != wanted.payer()) {
            // The payer's statement gets a line, and only a record that is set has its lines chained.
            accounts.set(wanted.payer(), payer.get());
            return Verdict.PAYER_SHORT;
        }
        return verdict;
    }

    private Verdict payMonth(long payer, Access access, Mandate.Monthly mandate, long month) {
        // Version 1 let an account have one payment under two spellings.
        if (access.monthlies()
                .anyMatch(twin -> !twin.equals(mandate)
                        && twin.nextMonth() == month + 1
                        && twin.isFor(mandate.name(), mandate.recipient(), mandate.amount()))) {
            return Verdict.ALREADY_PAID;
        }
        Verdict verdict = move(payer, mandate.recipient(), mandate.amount());
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        accounts.change(payer, paid -> paid.withCollected(paid.collected().with(mandate, month)));
        return accessRules.store(payer, access.withMandate(mandate.name(), Optional.of(mandate.paidFor(month))));
    }

    private Verdict move(long payer, long recipient, long amount) {
        if (accounts.get(recipient).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (accounts.get(payer).orElseThrow().balance() < amount) {
            return Verdict.INSUFFICIENT_FUNDS;
        }
        accounts.change(payer, account -> account.withBalance(account.balance() - amount));
        // The sum of all balances is the supply, which fits in a long.
        accounts.change(recipient, account -> account.withBalance(Math.addExact(account.balance(), amount)));
        return Verdict.DONE;
    }

    private Access accessOf(long account) {
        return accounts.get(account).orElseThrow().accessAt(timeMillis);
    }
}
