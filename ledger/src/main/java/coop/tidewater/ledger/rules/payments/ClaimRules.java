package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import java.util.Optional;

/** Making and ending claims (docs/MEMBERS.md). None of it moves a credit: {@link PaymentRules} pays them. */
public final class ClaimRules {
    /** From one creditor to one debtor. */
    public static final int MAX_OFFERS = 64;

    private final Records.Array<Account> accounts;
    private final ClaimBook claims;
    private final DebtBook debts;
    private final LostRecords lost;
    private final long timeMillis;

    public ClaimRules(Records records, DebtBook debts, LostRecords lost) {
        this.accounts = records.accounts();
        this.lost = lost;
        this.claims = debts.claims();
        this.debts = debts;
        this.timeMillis = debts.timeMillis();
    }

    public Verdict change(ActingAccount signer, long number, ClaimChange change) {
        return ChangePlan.carryOut(
                debts,
                signer,
                number,
                change.party(),
                new Motion.OfClaim(change),
                () -> plan(number, change, signer.actionId())
                        .concedingIf(change.deed().concedes()));
    }

    private ChangePlan plan(long own, ClaimChange change, Hash actionId) {
        return switch (change.deed()) {
            case BILL -> bill(own, change, ClaimCode.secretOf(actionId));
            case ACCEPT -> answer(own, change, Claim.Consent.ACCEPTED);
            case DECLINE -> answer(own, change, Claim.Consent.DECLINED);
            case FORGIVE -> forgive(own, change);
            case REFUND, REFUND_AS_SEARCHED -> refund(own, change);
        };
    }

    private ChangePlan bill(long creditor, ClaimChange bill, int secret) {
        if (bill.party() == creditor) {
            return ChangePlan.refused(Verdict.UNFIT_CHANGE);
        }
        if ((bill.party() != ClaimKey.ANYBODY && isClosed(bill.party())) || isClosed(creditor)) {
            return ChangePlan.refused(Verdict.ACCOUNT_CLOSED);
        }
        if (isNameTaken(creditor, bill.key())) {
            return ChangePlan.refused(Verdict.CLAIM_EXISTS);
        }
        if (bill.party() != ClaimKey.ANYBODY && claims.countOffers(creditor, bill.party(), MAX_OFFERS) == MAX_OFFERS) {
            return ChangePlan.refused(Verdict.TOO_MANY_CLAIMS);
        }
        long dueDay = bill.dueDay() > 0 ? bill.dueDay() : Claim.dayAt(timeMillis);
        var invoice = new Claim(bill.name(), bill.amount(), 0, 0, Claim.Consent.OFFERED, dueDay, secret);
        return claims.hasRoom(creditor, Prices.of(invoice))
                ? ChangePlan.to(() -> claims.put(creditor, bill.key(), invoice))
                : ChangePlan.refused(Verdict.OVER_BUDGET);
    }

    /** An older version may have dropped an invoice and kept its refund. */
    private boolean isNameTaken(long creditor, ClaimKey invoice) {
        return claims.find(creditor, invoice).isPresent()
                || (invoice.party() != ClaimKey.ANYBODY
                        && claims.find(
                                        invoice.party(),
                                        invoice.withParty(creditor).withSlot(ClaimKey.REFUND))
                                .isPresent());
    }

    private boolean isClosed(long account) {
        return accounts.get(account).orElseThrow().isClosed();
    }

    /** What is accepted stays owed. */
    private ChangePlan answer(long debtor, ClaimChange answer, Claim.Consent consent) {
        ClaimKey key = answer.key().withParty(debtor);
        return claims.find(answer.party(), key)
                .filter(invoice -> invoice.amount() == answer.amount())
                .filter(invoice -> invoice.isOpen()
                        && (invoice.consent() == Claim.Consent.OFFERED || invoice.consent() == consent))
                .map(invoice -> putting(answer.party(), key, invoice.withConsent(consent))
                        .madeIf(invoice.consent() == consent))
                .orElseGet(() -> ChangePlan.refused(Verdict.NO_SUCH_CLAIM));
    }

    private ChangePlan forgive(long creditor, ClaimChange change) {
        ClaimKey key = change.key();
        if (key.party() == creditor) {
            return ChangePlan.refused(Verdict.UNFIT_CHANGE);
        }
        Claim claim = (key.isOfRent() ? monthOf(creditor, change) : claims.find(creditor, key))
                .filter(Claim::isOpen)
                .orElse(null);
        if (claim == null) {
            return ChangePlan.refused(Verdict.NO_SUCH_CLAIM);
        }
        long inAll = change.amount();
        if (inAll > claim.amount() - claim.paid() || inAll < claim.forgiven()) {
            return ChangePlan.refused(inAll < claim.forgiven() ? Verdict.UNFIT_CHANGE : Verdict.BEYOND_CLAIM);
        }
        if (key.isOfRent() && isUnconfirmed(creditor, change)) {
            return ChangePlan.refused(Verdict.MANDATE_HELD);
        }
        if (key.isOfRent() && !claim.withForgiven(inAll).isOpen() && isOutOfTurn(creditor, change)) {
            return ChangePlan.refused(Verdict.NOT_DUE);
        }
        return debts.hasRoomFor(creditor, key, claim.withForgiven(inAll))
                ? putting(creditor, key, claim.withForgiven(inAll)).madeIf(inAll == claim.forgiven())
                : ChangePlan.refused(Verdict.OVER_BUDGET);
    }

    /** One that has not begun is a debt only once a part of it is paid. */
    private Optional<Claim> monthOf(long creditor, ClaimChange change) {
        ClaimKey key = change.key();
        if (key.party() == ClaimKey.ANYBODY) {
            return claims.find(creditor, key);
        }
        if (key.month() <= Months.latestAt(timeMillis)) {
            return find(key.party(), new Debt.Month(creditor, change.name(), key.month()));
        }
        if (debts.mends().has(Mend.SETTLED_MONTH_OWED_AGAIN)) {
            debts.openRent(key.party(), creditor, change.name());
            debts.rents().dropIfSettled(creditor, key);
        }
        return claims.find(creditor, key);
    }

    private Optional<Claim> find(long tenant, Debt.Month month) {
        return debts.about(tenant, month).find(month);
    }

    /** Settling a month writes down the earlier ones. */
    private boolean isOutOfTurn(long creditor, ClaimChange change) {
        long month = change.key().month();
        return debts.mends().has(Mend.FAR_FORGIVENESS)
                && debts.rent(change.party(), creditor, change.name())
                        .filter(rent -> debts.rents().passesOverWhatIsNotOwed(change.party(), creditor, rent, month))
                        .isPresent();
    }

    /** Whether it is a month of a held rent, which may be a thief's. Only its debtor can make that a debt. */
    private boolean isUnconfirmed(long creditor, ClaimChange change) {
        return claims.find(creditor, change.key()).isEmpty()
                && debts.rent(change.party(), creditor, change.name())
                        .filter(rent -> !rent.isAgreed(change.key().month()))
                        .isPresent();
    }

    /** An invoice or a month has one refund, which can be raised. */
    private ChangePlan refund(long seller, ClaimChange refund) {
        boolean isOfRent = refund.key().isOfRent();
        Claim invoice = (isOfRent
                        ? monthToRefund(seller, refund)
                        : claims.find(seller, refund.key().withSlot(ClaimKey.INVOICE)))
                .orElse(null);
        if (invoice == null || refund.amount() > invoice.paid()) {
            return ChangePlan.refused(invoice == null ? Verdict.NO_SUCH_CLAIM : Verdict.BEYOND_CLAIM);
        }
        ClaimKey invoiceKey = ClaimKey.of(refund.party(), invoice.name(), ClaimKey.INVOICE);
        if (isOfRent && claims.find(seller, invoiceKey).isPresent()) {
            return ChangePlan.refused(Verdict.CLAIM_EXISTS);
        }
        ClaimKey key = invoiceKey.withParty(seller).withSlot(ClaimKey.REFUND);
        Optional<Claim> recorded = claims.find(refund.party(), key);
        boolean isInDoubt = !isOfRent && lost.mayHaveRefunded(seller, invoiceKey, invoice, recorded);
        if (isInDoubt && refund.deed() != ClaimChange.Deed.REFUND_AS_SEARCHED) {
            return ChangePlan.refused(Verdict.CANNOT_TELL);
        }
        Optional<Claim> before = recorded.filter(_ -> !isInDoubt);
        if (before.filter(earlier -> earlier.amount() >= refund.amount()).isPresent()) {
            return ChangePlan.refused(Verdict.CLAIM_EXISTS);
        }
        var owed = new Claim(
                invoice.name(),
                refund.amount(),
                before.map(Claim::paid).orElse(0L),
                before.map(Claim::forgiven).orElse(0L),
                Claim.Consent.ACCEPTED,
                Claim.dayAt(timeMillis),
                0);
        if (!claims.hasRoom(seller, Prices.of(owed))) {
            return ChangePlan.refused(Verdict.OVER_BUDGET);
        }
        return ChangePlan.to(() -> {
            lost.endDoubtAboutRefundOf(seller, invoiceKey);
            debts.put(refund.party(), key, owed);
        });
    }

    /** Under the name of its refund. */
    private Optional<Claim> monthToRefund(long landlord, ClaimChange refund) {
        long month = refund.key().month();
        return Optional.of(month)
                .filter(_ -> Months.number(Months.named(month)) == month)
                .flatMap(_ -> find(refund.party(), new Debt.Month(landlord, refund.name(), month)))
                .map(found -> found.withName(ClaimReference.ofRefund(found.name(), month)));
    }

    private ChangePlan putting(long creditor, ClaimKey key, Claim claim) {
        return ChangePlan.to(() -> debts.put(creditor, key, claim));
    }
}
