package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Account;
import java.util.function.Supplier;

/**
 * What a change of a claim or a rent would come to. Officers vote only on one that could be made, and is not made already.
 *
 * @param concedes it gives up or owns up to something, and so takes a quorum of a treasury's officers
 */
record ChangePlan(Verdict verdict, Runnable writing, boolean isMade, boolean concedes) {
    static ChangePlan to(Runnable writing) {
        return new ChangePlan(Verdict.DONE, writing, false, false);
    }

    static ChangePlan refused(Verdict verdict) {
        return new ChangePlan(verdict, () -> {}, false, false);
    }

    ChangePlan madeIf(boolean holds) {
        return new ChangePlan(verdict, writing, holds, concedes);
    }

    ChangePlan concedingIf(boolean holds) {
        return new ChangePlan(verdict, writing, isMade, holds);
    }

    /** For that account, if the signer speaks for it. Nothing is planned before, so that no stranger learns from a verdict what is owed. */
    static Verdict carryOut(
            DebtBook debts, ActingAccount signer, long own, long party, Motion motion, Supplier<ChangePlan> planning) {
        Verdict standing = party != ClaimKey.ANYBODY && debts.account(party).isEmpty()
                ? Verdict.NO_SUCH_ACCOUNT
                : checkSpeaker(debts, signer, own);
        if (standing != Verdict.DONE) {
            return standing;
        }
        boolean isTreasury = debts.accessOf(own).board().areOfficers();
        ChangePlan plan = planning.get();
        Verdict verdict = plan.verdict;
        if (verdict == Verdict.DONE && isTreasury && plan.concedes) {
            // A vote after the quorum would keep one of the officer's places for ever.
            verdict = !plan.isMade
                    ? debts.accessRules().approve(signer, own, motion)
                    : debts.accessRules().voterOf(signer).vote(own, motion).verdict() == Verdict.NO_VOTE
                            ? Verdict.NO_VOTE
                            : Verdict.DONE;
        }
        if (verdict == Verdict.DONE) {
            plan.writing.run();
        }
        return verdict;
    }

    /** Whether the signer is that account or one of its officers, and the account can act. */
    static Verdict checkSpeaker(DebtBook debts, ActingAccount signer, long own) {
        Account account = debts.account(own).orElse(null);
        if (account == null) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = account.accessAt(debts.timeMillis());
        if (signer.number() != own
                && !(access.board().areOfficers() && access.board().placeOf(signer.number()) >= 0)) {
            return Verdict.NO_VOTE;
        }
        return account.frozen() || access.isLocked() ? Verdict.PAYER_LOCKED : Verdict.DONE;
    }
}
