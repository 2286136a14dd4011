package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Account;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Which rows of one batch can be paid, and why the others cannot. Nothing changes until they are {@linkplain #save saved}. */
final class BatchRows {
    private final Records.Array<Account> accounts;
    private final Settlements settlements;
    private final long payer;
    private final String run;
    private final PaymentsByName byName;

    /** Officers approve a run by its name, so that is where its payer says that the statement has been searched. */
    private final boolean isSearched;

    private final boolean hasCollectedAnUnknownRent;
    private final List<Operation.Transfer> payable = new ArrayList<>();
    private final Map<Integer, Verdict> skipped = new HashMap<>();

    BatchRows(Records records, Settlements settlements, long payer, String run, List<Operation.Transfer> rows) {
        this.accounts = records.accounts();
        this.settlements = settlements;
        this.payer = payer;
        this.run = run;
        this.byName = settlements.byName(payer);
        this.isSearched = PaymentName.isChecked(run);
        this.hasCollectedAnUnknownRent = settlements.lost().hasCollectedAnUnknownRent(payer);
        for (int place = 0; place < rows.size(); place++) {
            Operation.Transfer row = rows.get(place);
            Verdict verdict = judge(row);
            if (verdict == Verdict.DONE) {
                payable.add(row);
            } else {
                skipped.put(place, verdict);
            }
        }
    }

    /** For rows that are refused unseen. To judge them would write down a motion whose time has come, so that is still done. */
    static void passOver(Records records, Settlements settlements, long payer, List<Operation.Transfer> rows) {
        if (records.accounts().get(payer).flatMap(Account::extended).isPresent()) {
            rows.stream()
                    .filter(row -> !isToARetired(row, records.accounts()))
                    .forEach(row -> settlements.debts().accessRules().settleRents(payer, row.recipient()));
        }
    }

    private static boolean isToARetired(Operation.Transfer row, Records.Array<Account> accounts) {
        return accounts.get(row.recipient()).filter(Account::isRetired).isPresent();
    }

    /** What is owed comes first: a request's record does not say which month or part it was for. */
    private Verdict judge(Operation.Transfer row) {
        if (isToARetired(row, accounts)) {
            return Verdict.ACCOUNT_CLOSED;
        }
        Verdict verdict = byName.payRow(row, run);
        if (verdict != Verdict.NO_SUCH_CLAIM) {
            return verdict;
        }
        boolean isNamed = !row.reference().isEmpty();
        if (isNamed && hasPaidARequestLike(termsOf(row))) {
            return Verdict.ALREADY_PAID;
        }
        boolean isInDoubt = hasCollectedAnUnknownRent
                || (isNamed && settlements.lost().mayHaveDroppedARequestLike(payer, termsOf(row)));
        return isInDoubt && !isSearched ? Verdict.CANNOT_TELL : Verdict.DONE;
    }

    /** Another row does not count, since next month's wage may have the same terms. */
    private boolean hasPaidARequestLike(Debt.Request terms) {
        return settlements
                .requests()
                .termsOf(payer, terms)
                .filter(paid -> !paid.byRow())
                .isPresent();
    }

    List<Operation.Transfer> payable() {
        return payable;
    }

    Map<Integer, Verdict> skipped() {
        return skipped;
    }

    /** The room that their records need. */
    long bytes() {
        return settlements.requests().bytesFor(payer, named()) + byName.bytes();
    }

    void save() {
        named().forEach(terms -> settlements.requests().noteTerms(payer, terms, true));
        byName.save();
    }

    private Stream<Debt.Request> named() {
        return payable.stream().filter(row -> !row.reference().isEmpty()).map(this::termsOf);
    }

    private Debt.Request termsOf(Operation.Transfer row) {
        return new Debt.Request(
                row.recipient(),
                row.reference(),
                row.amount(),
                settlements.debts().timeMillis() / 1000);
    }
}
