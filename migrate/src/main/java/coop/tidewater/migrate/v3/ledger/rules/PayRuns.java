package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.RunRecord;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.Entries;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Pay runs, for one block. A batch pays all of its payable rows or none, and one that pays none stays payable. The first that pays binds the run's
 * name; from then on the payer can pay only those rows under it, and each once, whoever signs and whatever they have lost.
 */
final class PayRuns {
    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final Records records;
    private final PaymentPace pace;

    PayRuns(Records records, Trees trees, Meter meter, long timeMillis) {
        this.records = records;
        this.pace = new PaymentPace(records.governance().paymentsBusyUntilMicros(), timeMillis, records.version());
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
    }

    boolean blockHasRoomFor(int payments, int coop) {
        return pace.hasRoomFor(payments, coop);
    }

    boolean exists(long payer, String name) {
        return !name.isEmpty()
                && RunRecord.find(trees.of(Sorts.RUNS, payer), name).isPresent();
    }

    Verdict pay(ActingAccount payer, Operation.PayBatch batch, List<Operation.Transfer> payable) {
        OptionalLong credits = Operation.PayBatch.sumOf(payable);
        Entries<RunRecord.Key, RunRecord> runs = trees.of(Sorts.RUNS, payer.number());
        Optional<RunRecord> known = RunRecord.find(runs, batch.run().name());
        RunRecord run = known.orElseGet(() -> RunRecord.begun(payer.number(), batch.run()));
        Verdict verdict = check(payer, run, batch, credits);
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        if (known.isEmpty() && !meter.limitsOf(payer.account()).allow(Prices.of(run))) {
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
        // Accounts are numbered without gaps.
        if (accounts.get(batch.rows().stream()
                        .mapToLong(Operation.Transfer::recipient)
                        .max()
                        .orElseThrow())
                .isEmpty()) {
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
