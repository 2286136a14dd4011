package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Motion;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.claim.ClaimChange;
import coop.tidewater.migrate.v3.protocol.claim.ClaimCode;
import coop.tidewater.migrate.v3.protocol.claim.ClaimKey;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.protocol.crypto.Hash;
import java.util.Optional;
import java.util.function.Function;

/** Making and ending claims (docs/MEMBERS.md). None of it moves a credit: {@link PaymentRules} pays them. */
final class ClaimRules {
    /** From one creditor to one debtor. */
    static final int MAX_OFFERS = 64;

    private final Records.Array<Account> accounts;
    private final ClaimBook claims;
    private final DebtBook.Opener debts;
    private final AccessRules accessRules;
    private final long timeMillis;

    /** What a change would come to. Officers vote only on one that could be made, and is not made already. */
    private record Plan(Verdict verdict, Runnable effect, boolean isMade) {
        Plan(Verdict verdict, Runnable effect) {
            this(verdict, effect, false);
        }

        Plan madeIf(boolean holds) {
            return new Plan(verdict, effect, holds);
        }

        static Plan refused(Verdict verdict) {
            return new Plan(verdict, () -> {});
        }
    }

    ClaimRules(DebtBook.Opener debts) {
        this.accounts = debts.records().accounts();
        this.claims = debts.claims();
        this.debts = debts;
        this.accessRules = debts.accessRules();
        this.timeMillis = debts.timeMillis();
    }

    Verdict change(ActingAccount signer, long number, ClaimChange change) {
        Account account = accounts.get(number).orElse(null);
        if (account == null
                || (change.party() != ClaimKey.ANYBODY
                        && accounts.get(change.party()).isEmpty())) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = account.accessAt(timeMillis);
        boolean isOfficer = access.board().areOfficers() && access.board().placeOf(signer.number()) >= 0;
        if (signer.number() != number && !isOfficer) {
            return Verdict.NO_VOTE;
        }
        if (account.frozen() || access.isLocked()) {
            return Verdict.PAYER_LOCKED;
        }
        Plan plan = plan(number, change, signer.actionId());
        Verdict verdict = plan.verdict == Verdict.DONE
                        && access.board().areOfficers()
                        && change.deed().concedes()
                ? approve(signer, number, new Motion.OfClaim(change), plan)
                : plan.verdict;
        if (verdict == Verdict.DONE) {
            plan.effect.run();
            if (change.deed() == ClaimChange.Deed.DECLINE) {
                debts.endApprovalsOf(number, change.party(), change.name());
            }
        }
        return verdict;
    }

    /** A vote after the quorum would keep one of the officer's places for ever. */
    private Verdict approve(ActingAccount officer, long treasury, Motion motion, Plan plan) {
        if (plan.isMade && debts.records().isSince(Version.THIRD)) {
            return accessRules.voterOf(officer).vote(treasury, motion).verdict() == Verdict.NO_VOTE
                    ? Verdict.NO_VOTE
                    : Verdict.DONE;
        }
        return accessRules.approve(officer, treasury, motion);
    }

    private Plan plan(long own, ClaimChange change, Hash actionId) {
        return switch (change.deed()) {
            case BILL -> bill(own, change, ClaimCode.secretOf(actionId));
            case ACCEPT -> answer(own, change, Claim.Consent.ACCEPTED);
            case DECLINE -> answer(own, change, Claim.Consent.DECLINED);
            case FORGIVE -> forgive(own, change);
            case REFUND -> refund(own, change);
        };
    }

    private Plan bill(long creditor, ClaimChange bill, int secret) {
        if (bill.party() == creditor) {
            return Plan.refused(Verdict.UNFIT_CHANGE);
        }
        if ((bill.party() != ClaimKey.ANYBODY && isClosed(bill.party()))
                || (debts.records().isSince(Version.THIRD) && isClosed(creditor))) {
            return Plan.refused(Verdict.ACCOUNT_CLOSED);
        }
        if (claims.isNameTaken(creditor, bill.key())) {
            return Plan.refused(Verdict.CLAIM_EXISTS);
        }
        if (bill.party() != ClaimKey.ANYBODY && claims.countOffers(creditor, bill.party(), MAX_OFFERS) == MAX_OFFERS) {
            return Plan.refused(Verdict.TOO_MANY_CLAIMS);
        }
        long dueDay = bill.dueDay() > 0 ? bill.dueDay() : Claim.dayAt(timeMillis);
        var invoice = new Claim(bill.name(), bill.amount(), 0, 0, Claim.Consent.OFFERED, dueDay, secret);
        return claims.hasRoom(creditor, Prices.of(invoice))
                ? new Plan(Verdict.DONE, () -> claims.putNew(creditor, bill.key(), invoice))
                : Plan.refused(Verdict.OVER_BUDGET);
    }

    private boolean isClosed(long account) {
        return accounts.get(account).orElseThrow().isClosed();
    }

    /** What is accepted stays owed. */
    private Plan answer(long debtor, ClaimChange answer, Claim.Consent consent) {
        ClaimKey key = answer.key().withParty(debtor);
        return claims.find(answer.party(), key)
                .filter(invoice -> invoice.amount() == answer.amount())
                .filter(invoice -> invoice.isOpen()
                        && (invoice.consent() == Claim.Consent.OFFERED || invoice.consent() == consent))
                .map(invoice -> putting(answer.party(), key, invoice.withConsent(consent))
                        .madeIf(invoice.consent() == consent))
                .orElseGet(() -> Plan.refused(Verdict.NO_SUCH_CLAIM));
    }

    private Plan forgive(long creditor, ClaimChange change) {
        ClaimKey key = change.key();
        if (key.party() == ClaimKey.ANYBODY) {
            return forgive(
                    claims.find(creditor, key).filter(Claim::isOpen),
                    change.amount(),
                    rest -> putting(creditor, key, rest));
        }
        DebtBook book = debts.of(key.party());
        return key.party() == creditor
                ? Plan.refused(Verdict.UNFIT_CHANGE)
                : forgive(book.find(creditor, change.name(), key), change.amount(), rest -> {
                    if (book.isUnconfirmed(creditor, change.name(), key)) {
                        return Plan.refused(Verdict.MANDATE_HELD);
                    }
                    book.note(creditor, key, rest);
                    return book.hasRoom() ? new Plan(Verdict.DONE, book::save) : Plan.refused(Verdict.OVER_BUDGET);
                });
    }

    private static Plan forgive(Optional<Claim> found, long inAll, Function<Claim, Plan> write) {
        if (found.isEmpty()) {
            return Plan.refused(Verdict.NO_SUCH_CLAIM);
        }
        Claim claim = found.get();
        if (inAll > claim.amount() - claim.paid()) {
            return Plan.refused(Verdict.BEYOND_CLAIM);
        }
        return inAll < claim.forgiven()
                ? Plan.refused(Verdict.UNFIT_CHANGE)
                : write.apply(claim.withForgiven(inAll)).madeIf(inAll == claim.forgiven());
    }

    /** An invoice has one refund, which can be raised. */
    private Plan refund(long seller, ClaimChange refund) {
        Optional<Claim> invoice = claims.find(seller, refund.key().withSlot(ClaimKey.INVOICE));
        if (invoice.isEmpty() || refund.amount() > invoice.get().paid()) {
            return Plan.refused(invoice.isEmpty() ? Verdict.NO_SUCH_CLAIM : Verdict.BEYOND_CLAIM);
        }
        ClaimKey key = refund.key().withParty(seller);
        Optional<Claim> before = claims.find(refund.party(), key);
        if (before.filter(claims::mayBeInherited).isPresent()) {
            return Plan.refused(Verdict.CANNOT_TELL);
        }
        if (before.filter(earlier -> earlier.amount() >= refund.amount()).isPresent()) {
            return Plan.refused(Verdict.CLAIM_EXISTS);
        }
        var owed = new Claim(
                invoice.get().name(),
                refund.amount(),
                before.map(Claim::paid).orElse(0L),
                before.map(Claim::forgiven).orElse(0L),
                Claim.Consent.ACCEPTED,
                Claim.dayAt(timeMillis),
                0);
        return claims.hasRoom(seller, Prices.of(owed))
                ? putting(refund.party(), key, owed)
                : Plan.refused(Verdict.OVER_BUDGET);
    }

    private Plan putting(long creditor, ClaimKey key, Claim claim) {
        return new Plan(Verdict.DONE, () -> claims.put(creditor, key, claim));
    }
}
