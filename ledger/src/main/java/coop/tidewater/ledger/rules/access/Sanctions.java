package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import java.util.function.Function;

/**
 * What a co-op can do about an account that abuses the network. None of it moves a credit. It is for operators and not
 * for stewards, or one steward could stop a whole co-op.
 */
public final class Sanctions {
    private final Records records;

    public Sanctions(Records records) {
        this.records = records;
    }

    public Verdict dismiss(int coop, long steward) {
        return withinCoop(coop, steward, account -> {
            if (!account.steward()) {
                return Verdict.NOT_A_STEWARD;
            }
            records.accounts().set(steward, account.dismissed());
            return Verdict.DONE;
        });
    }

    public Verdict setFrozen(int coop, long number, boolean frozen) {
        return withinCoop(coop, number, _ -> setFrozen(number, frozen));
    }

    public Verdict setFrozen(long number, boolean frozen) {
        Verdict verdict = checkFreezing(number, frozen);
        if (verdict == Verdict.DONE) {
            records.accounts().change(number, account -> account.withFrozen(frozen));
        }
        return verdict;
    }

    /** A seat always keeps its vote, and its power to undo a freeze. */
    private Verdict checkFreezing(long number, boolean frozen) {
        if (records.accounts().get(number).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        return frozen && records.governance().seatOperatedBy(number).isPresent()
                ? Verdict.OPERATOR_ACCOUNT
                : Verdict.DONE;
    }

    private Verdict withinCoop(int coop, long number, Function<Account, Verdict> act) {
        return records.accounts()
                .get(number)
                .map(account -> account.coop() == coop ? act.apply(account) : Verdict.ANOTHER_COOP)
                .orElse(Verdict.NO_SUCH_ACCOUNT);
    }
}
