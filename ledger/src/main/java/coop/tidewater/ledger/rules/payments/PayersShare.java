package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One payer's rows in a batch of a schedule. Nothing changes until it is {@linkplain #pay paid}. */
final class PayersShare {
    private final Records records;
    private final PayRuns runs;
    private final long payer;
    private final BatchRows rows;
    private final List<Escrow> escrows;

    /** Of all its rows, and of those that are not left out. Empty if that is more than there can be. */
    private final OptionalLong listed;

    private final OptionalLong credits;

    PayersShare(Records records, Settlements settlements, ScheduledBatch part, long payer) {
        var direct = new ArrayList<Operation.Transfer>();
        var held = new ArrayList<Operation.Transfer>();
        for (int place = 0; place < part.batch().payments(); place++) {
            Schedule.Leg leg = part.schedule().leg(place);
            if (leg.payer() == payer) {
                (leg.hold().isPresent() ? held : direct).add(part.batch().rows().get(place));
            }
        }
        this.records = records;
        this.runs = settlements.runs();
        this.payer = payer;
        this.rows = new BatchRows(records, settlements, payer, part.schedule().name(), direct);
        this.escrows = part.escrows().stream()
                .filter(escrow -> escrow.payer() == payer)
                .toList();
        this.listed = sumOf(direct, held);
        this.credits = sumOf(rows.payable(), held);
    }

    private static OptionalLong sumOf(List<Operation.Transfer> some, List<Operation.Transfer> others) {
        return Operation.PayBatch.sumOf(
                Stream.concat(some.stream(), others.stream()).toList());
    }

    long payer() {
        return payer;
    }

    Account account() {
        return records.accounts().get(payer).orElseThrow();
    }

    /** What it takes of the payer's approval. */
    OptionalLong listedCredits() {
        return listed;
    }

    /** By place among its rows that are not held. */
    Map<Integer, Verdict> skipped() {
        return rows.skipped();
    }

    /** What the batch brings in does not count, so no row depends on the order of the others. */
    boolean isCovered() {
        return credits.isPresent() && CreditRules.canPay(account(), credits.getAsLong(), records);
    }

    long bytes(RunId run) {
        return rows.bytes()
                + runs.bytesToBegin(payer, run)
                + escrows.stream().mapToLong(Prices::of).sum();
    }

    void pay(ScheduleBook book) {
        runs.credit(payer, -credits.orElseThrow());
        rows.payable().forEach(row -> runs.credit(row.recipient(), row.amount()));
        rows.save();
        escrows.forEach(book::add);
    }
}
