package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Pay runs, for one block. A batch pays all of its payable rows or none, and one that pays none stays payable. The first that pays binds the run's
 * name; from then on the payer can pay only those rows under it, and each once, whoever signs and whatever they have lost.
 */
public final class PayRuns {
    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final Records records;
    private final PaymentPace pace;

    public PayRuns(Records records, Trees trees, Meter meter, long timeMillis) {
        this.records = records;
        this.pace = new PaymentPace(records.governance().paymentsBusyUntilMicros(), timeMillis);
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
    }

    public boolean blockHasRoomFor(int payments, int coop) {
        return pace.hasRoomFor(payments, coop);
    }

    boolean exists(long payer, String name) {
        return !name.isEmpty()
                && RunRecord.find(trees.of(Sorts.RUNS, payer), name).isPresent();
    }

    /** @param rowsBytes the room that the records of those rows need */
    Verdict pay(ActingAccount payer, Operation.PayBatch batch, List<Operation.Transfer> payable, long rowsBytes) {
        OptionalLong credits = Operation.PayBatch.sumOf(payable);
        Entries<RunRecord.Key, RunRecord> runs = trees.of(Sorts.RUNS, payer.number());
        Optional<RunRecord> known = RunRecord.find(runs, batch.run().name());
        RunRecord run = known.orElseGet(() -> RunRecord.begun(payer.number(), batch.run()));
        Verdict verdict = check(payer, run, batch, credits);
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        if (!meter.limitsOf(payer.account()).allow(rowsBytes + (known.isEmpty() ? Prices.of(run) : 0))) {
            return Verdict.OVER_BUDGET;
        }
        RunRecord paid = run.withPaid(batch.index(), payable.size() < batch.payments());
        runs.put(RunRecord.Key.of(batch.run().name()), paid);
        meter.hold(payer.number(), Prices.of(paid) - known.map(Prices::of).orElse(0L));
        credit(payer.number(), -credits.orElseThrow());
        payable.forEach(row -> credit(row.recipient(), row.amount()));
        pace.spend(batch.payments(), payer.account().coop());
        records.setGovernance(records.governance().withPaymentsBusyUntilMicros(pace.busyUntilMicros()));
        return Verdict.DONE;
    }

    private Verdict check(ActingAccount payer, RunRecord run, Operation.PayBatch batch, OptionalLong credits) {
        if (run.id().isSameAs(batch.run()) && !run.unpaid().get(batch.index())) {
            return Verdict.ALREADY_PAID;
        }
        // A row's receipt is found by the run's name, so all rows are paid under one spelling.
        if (!run.id().equals(batch.run())) {
            return Verdict.RUN_DIFFERS;
        }
        if (!batch.rows().stream().allMatch(row -> trees.hasAccount(row.recipient()))) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        return credits.isPresent() && CreditRules.canPay(payer.account(), credits.getAsLong(), records)
                ? Verdict.DONE
                : Verdict.INSUFFICIENT_FUNDS;
    }

    private void credit(long account, long amount) {
        accounts.change(account, found -> found.withBalance(Math.addExact(found.balance(), amount)));
    }
}
