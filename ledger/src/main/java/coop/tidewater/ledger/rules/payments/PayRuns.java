package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunRecord;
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
        return !name.isEmpty() && find(payer, name).isPresent();
    }

    /**
     * The caller has {@linkplain #checkName checked its name}.
     *
     * @param rowsBytes the room that the records of those rows need
     */
    Verdict pay(ActingAccount payer, Operation.PayBatch batch, List<Operation.Transfer> payable, long rowsBytes) {
        OptionalLong credits = Operation.PayBatch.sumOf(payable);
        if (!batch.rows().stream().allMatch(row -> trees.hasAccount(row.recipient()))) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (credits.isEmpty() || !CreditRules.canPay(payer.account(), credits.getAsLong(), records)) {
            return Verdict.INSUFFICIENT_FUNDS;
        }
        if (!meter.limitsOf(payer.account()).allow(rowsBytes + bytesToBegin(payer.number(), batch.run()))) {
            return Verdict.OVER_BUDGET;
        }
        notePaid(payer.number(), batch.run(), batch.index(), payable.size() < batch.payments());
        credit(payer.number(), -credits.getAsLong());
        payable.forEach(row -> credit(row.recipient(), row.amount()));
        spend(batch.payments(), payer.account().coop());
        return Verdict.DONE;
    }

    /** Whether that batch is still to be paid under the run's name. */
    Verdict checkName(long payer, RunId id, int batch) {
        RunRecord run = find(payer, id.name()).orElse(null);
        if (run == null) {
            return RunRecord.hasMarkOf(trees.of(Sorts.RUNS, payer), id.name()) ? Verdict.RUN_DIFFERS : Verdict.DONE;
        }
        if (run.id().isSameAs(id) && !run.unpaid().get(batch)) {
            return Verdict.ALREADY_PAID;
        }
        // A row's receipt is found by the run's name, so all rows are paid under one spelling.
        return run.id().equals(id) ? Verdict.DONE : Verdict.RUN_DIFFERS;
    }

    Optional<RunRecord> find(long payer, String name) {
        return RunRecord.find(trees.of(Sorts.RUNS, payer), name);
    }

    long bytesToBegin(long payer, RunId id) {
        return find(payer, id.name()).isPresent() ? 0 : Prices.of(RunRecord.begun(payer, id));
    }

    RunRecord notePaid(long payer, RunId id, int batch, boolean hasSkipped) {
        Optional<RunRecord> known = find(payer, id.name());
        RunRecord paid = known.orElseGet(() -> RunRecord.begun(payer, id)).withPaid(batch, hasSkipped);
        trees.of(Sorts.RUNS, payer).put(RunRecord.Key.of(id.name()), paid);
        meter.hold(payer, Prices.of(paid) - known.map(Prices::of).orElse(0L));
        return paid;
    }

    /** Of the block's room for rows. */
    void spend(int payments, int coop) {
        pace.spend(payments, coop);
        records.setGovernance(records.governance().withPaymentsBusyUntilMicros(pace.busyUntilMicros()));
    }

    void credit(long account, long amount) {
        accounts.change(account, found -> found.withBalance(Math.addExact(found.balance(), amount)));
    }
}
