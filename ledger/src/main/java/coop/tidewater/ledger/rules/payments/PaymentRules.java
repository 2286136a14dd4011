package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.Voter;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Account;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Supplier;

/** Moves credits: with the payer's consent, within its funds, and as the payment's {@link Settlement} says. */
public final class PaymentRules {
    private final Records.Array<Account> accounts;
    private final Records records;
    private final Settlements settlements;
    private final OlderForms olderForms;
    private final DebtBook debts;
    private final AccessRules accessRules;
    private final long timeMillis;
    private final Mends mends;

    public PaymentRules(Records records, Settlements settlements, Mends mends) {
        this.mends = mends;
        this.records = records;
        this.accounts = records.accounts();
        this.settlements = settlements;
        this.olderForms = new OlderForms(settlements, records.numbering());
        this.debts = settlements.debts();
        this.accessRules = debts.accessRules();
        this.timeMillis = debts.timeMillis();
    }

    public Verdict transfer(ActingAccount payer, Operation.Transfer transfer) {
        if (payer.account().extended().isEmpty()
                && (transfer.reference().isEmpty()
                        || (payer.account().collected().marks().isEmpty()
                                && !debts.claims().mayHaveAny(transfer.recipient())))) {
            return move(payer.number(), transfer.recipient(), transfer.amount(), false);
        }
        if (transfer.reference().isEmpty()) {
            return isTreasury(payer.number())
                    ? Verdict.NO_MANDATE
                    : move(payer.number(), transfer.recipient(), transfer.amount(), false);
        }
        return byMember(payer, transfer, () -> settlements.ofTransfer(payer.number(), transfer, false))
                .verdict();
    }

    Verdict transfer(ActingAccount payer, SealedTransfer sealed) {
        if (settlements.lost().hasCollectedAnUnknownRent(payer.number())) {
            return Verdict.CANNOT_TELL;
        }
        return settlements.byName(payer.number()).mayHaveNameBesides(sealed)
                ? Verdict.UNSEEN_NAME
                : transfer(payer, sealed.with(""));
    }

    public Outcome payDebt(ActingAccount signer, Operation.PayDebt asked) {
        return asked.payer() == signer.number()
                ? byMember(signer, asked, () -> settlements.of(asked))
                : byTreasury(signer, asked, asked.motion(), () -> settlements.ofTreasury(asked));
    }

    public Outcome payRequest(ActingAccount payer, Operation.PayRequest asked) {
        return byMember(payer, asked, () -> olderForms.of(payer.number(), asked));
    }

    public Outcome payFrom(ActingAccount signer, Operation.PayFrom asked) {
        if (mends.has(Mend.SUM_FOR_SEVERAL_MONTHS) && asked.isOwnOf(signer.number()) && !isTreasury(signer.number())) {
            Operation.Transfer sum = asked.invoice().transfer();
            return byMember(
                    signer,
                    asked,
                    () -> settlements.byName(signer.number()).owedUnder(sum) == asked.left()
                            ? settlements.ofName(signer.number(), sum)
                            : Settlement.refused(Verdict.NO_SUCH_CLAIM));
        }
        return byTreasury(signer, asked, asked.motion(), () -> olderForms.of(asked));
    }

    /** A treasury's own key pays nothing but approved runs. */
    private Outcome byMember(ActingAccount payer, Operation asked, Supplier<Settlement> settlement) {
        if (isTreasury(payer.number())) {
            return Outcome.of(Verdict.NO_MANDATE);
        }
        return carryOut(asked.credit(payer.number()).orElseThrow(), settlement.get());
    }

    private boolean isTreasury(long account) {
        return debts.accessOf(account).board().areOfficers();
    }

    private Outcome byTreasury(ActingAccount signer, Operation asked, Motion motion, Supplier<Settlement> asPlanned) {
        Operation.Credit credit = asked.credit(signer.number()).orElseThrow();
        Optional<Account> treasury = accounts.get(credit.payer());
        if (treasury.isEmpty() || accounts.get(credit.recipient()).isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_ACCOUNT);
        }
        // This comes first, so that no stranger learns from a verdict what is paid.
        Voter.Result consent = consentTo(signer, credit, motion);
        if (consent.verdict() != Verdict.DONE) {
            return Outcome.of(consent.verdict());
        }
        Access access = consent.access();
        if (treasury.get().frozen() || access.isLocked()) {
            return Outcome.of(Verdict.PAYER_LOCKED);
        }
        Settlement settlement = asPlanned.get();
        if (!settlement.isRefused() && access.hasVoteFor(access.asMoved(motion))) {
            Verdict verdict = accessRules.store(credit.payer(), access);
            return Outcome.of(verdict == Verdict.DONE ? Verdict.APPROVED : verdict);
        }
        // The access does not grow. It is stored before the settlement's effect, which may change it further.
        return carryOut(credit, settlement.after(() -> accessRules.storePrepaid(credit.payer(), access)));
    }

    /** The treasury's access once the signer has drawn on an allowance, or else voted. */
    private Voter.Result consentTo(ActingAccount signer, Operation.Credit credit, Motion motion) {
        Access access = debts.accessOf(credit.payer());
        if (!access.board().areOfficers()) {
            return new Voter.Result(Verdict.NO_MANDATE, access);
        }
        for (Mandate mandate : access.mandates()) {
            if (mandate instanceof Mandate.Allowance allowance
                    && allowance.bookkeeper() == signer.number()
                    && credit.amount() <= allowance.leftAt(timeMillis)) {
                return new Voter.Result(
                        Verdict.DONE,
                        access.withoutVotesFor(access.asMoved(motion))
                                .withMandate(
                                        allowance.name(), Optional.of(allowance.less(credit.amount(), timeMillis))));
            }
        }
        return access.board().placeOf(signer.number()) < 0
                ? new Voter.Result(Verdict.NO_MANDATE, access)
                : accessRules.voterOf(signer).vote(credit.payer(), motion);
    }

    /** It skips the rows that it cannot pay for what their names stand for. A treasury pays nothing but what its officers have approved. */
    public Outcome payBatch(ActingAccount payer, Operation.PayBatch batch) {
        long number = payer.number();
        Access access = debts.accessOf(number);
        long credits = batch.credits().orElse(Long.MAX_VALUE);
        boolean isTreasury = access.board().areOfficers();
        Optional<Mandate.ForRun> approval =
                access.approvalOf(batch.run()).filter(found -> isTreasury && credits <= found.credits());
        if (isTreasury && approval.isEmpty()) {
            return Outcome.of(Verdict.NO_MANDATE);
        }
        Verdict byName = settlements.runs().checkName(number, batch.run(), batch.index());
        if (byName != Verdict.DONE) {
            BatchRows.passOver(records, settlements, number, batch.rows());
            return Outcome.of(byName);
        }
        var rows = new BatchRows(records, settlements, number, batch.run().name(), batch.rows());
        Verdict verdict = settlements.runs().pay(payer, batch, rows.payable(), rows.bytes());
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        rows.save();
        approval.ifPresent(
                used -> accessRules.store(number, debts.accessOf(number).withMandate(used.name(), used.less(credits))));
        return Outcome.skipping(rows.skipped());
    }

    /** Either side may send a standing payment, since all that the sender chooses is the day. It is for all that is left of its month. */
    public Verdict collect(ActingAccount signer, Operation.Collect wanted) {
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
        return month > Months.latestAt(timeMillis) ? Verdict.NOT_DUE : collect(signer.number(), wanted, mandate, month);
    }

    private Verdict collect(long signer, Operation.Collect wanted, Mandate.Monthly rent, long month) {
        long payer = wanted.payer();
        var debt = new Debt.Month(rent.recipient(), rent.name(), month);
        Claim owed = debts.about(payer, debt).find(debt).filter(Claim::isOpen).orElse(null);
        if (owed == null) {
            return Verdict.NOT_DUE;
        }
        if (wanted.amount() != owed.left()) {
            return wanted.amount() > owed.left() ? Verdict.BEYOND_CLAIM : Verdict.NO_MANDATE;
        }
        if (signer == rent.recipient()) {
            debts.claims().acceptTenant(signer, payer);
        }
        Verdict verdict = carryOut(
                        wanted.credit(signer).orElseThrow(), settlements.ofPart(payer, debt, owed, owed.left()))
                .verdict();
        if (verdict == Verdict.INSUFFICIENT_FUNDS && signer != payer) {
            // The payer's statement gets a line, and only a record that is set has its lines chained.
            accounts.change(payer, same -> same);
            debts.rents().keepBounced(payer, rent, month);
            return Verdict.PAYER_SHORT;
        }
        return verdict;
    }

    private Outcome carryOut(Operation.Credit credit, Settlement settlement) {
        if (settlement.isRefused()) {
            return settlement.outcome();
        }
        Verdict verdict = move(credit.payer(), credit.recipient(), credit.amount(), settlement.isOwed());
        if (verdict == Verdict.DONE) {
            settlement.effect().run();
        }
        return Outcome.of(verdict);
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
}
