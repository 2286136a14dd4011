package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.state.DroppedRequests;
import coop.tidewater.migrate.v3.protocol.state.PaidRequests;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.Entries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/** The requests that each account has paid, by their links or by the rows of its runs. */
final class RequestBook {
    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final long day;
    private final boolean keepsRequests;

    /** A row's mark goes first, since forgetting it puts no other row in doubt. */
    private final Comparator<PaidRequests.Entry> forgetting;

    RequestBook(Records records, Trees trees, Meter meter, long timeMillis) {
        this.day = Claim.dayAt(timeMillis);
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
        this.keepsRequests = records.isSince(Version.THIRD);
        this.forgetting = Comparator.<PaidRequests.Entry, Boolean>comparing(entry -> keepsRequests && !entry.byRow())
                .thenComparingLong(PaidRequests.Entry::madeSecond);
    }

    Optional<PaidRequests.Entry> find(long payer, Operation.PayRequest request) {
        return trees.of(Sorts.REQUESTS, payer).get(PaidRequests.markOf(request));
    }

    PaidRequests summaryOf(long payer) {
        return trees.of(Sorts.REQUESTS_SUMMARY, payer).get(true).orElse(PaidRequests.NONE);
    }

    /** Version 2's rules know of none. */
    DroppedRequests droppedBy(long payer, boolean byRow) {
        return !keepsRequests || summaryOf(payer).completeFromSecond() == 0
                ? DroppedRequests.NONE
                : trees.of(Sorts.DROPPED_REQUESTS, payer).get(byRow).orElse(DroppedRequests.OF_VERSION_2);
    }

    /** Whether those terms may have been paid, by a request or a row, though they have no mark. */
    boolean mayHaveDropped(long payer, Operation.PayRequest request) {
        return droppedBy(payer, false).mayHave(request)
                || droppedBy(payer, true).mayHave(request);
    }

    /** It never fails for room. The co-op alone answers for these entries, so that they cost no member a rent. */
    void note(long payer, Operation.PayRequest request, boolean byRow) {
        Entries<Long, PaidRequests.Entry> paid = trees.of(Sorts.REQUESTS, payer);
        long mark = PaidRequests.markOf(request);
        if (paid.get(mark).isPresent()) {
            return;
        }
        paid.put(mark, new PaidRequests.Entry(request.madeSecond(), byRow));
        Account account = accounts.get(payer).orElseThrow();
        PaidRequests before = summaryOf(payer);
        var after = new PaidRequests(before.completeFromSecond(), before.count() + 1);
        if (Prices.of(after) > 0 && !meter.limitsOf(account).canSpare(Prices.of(after))) {
            Map.Entry<Long, PaidRequests.Entry> forgotten = forgetOneNear(mark, paid);
            after = new PaidRequests(
                    Math.max(before.completeFromSecond(), forgotten.getValue().madeSecond() + 1), before.count());
            if (keepsRequests) {
                noteDropped(payer, forgotten);
            }
        }
        trees.of(Sorts.REQUESTS_SUMMARY, payer).put(true, after);
        meter.holdForCoop(account.coop(), Prices.of(after) - Prices.of(before));
    }

    /** Before the summary changes, which until then says what version 2 dropped. */
    private void noteDropped(long payer, Map.Entry<Long, PaidRequests.Entry> mark) {
        Entries<Boolean, DroppedRequests> dropped = trees.of(Sorts.DROPPED_REQUESTS, payer);
        boolean byRow = mark.getValue().byRow();
        if (summaryOf(payer).completeFromSecond() == 0) {
            dropped.put(!byRow, DroppedRequests.NONE);
        }
        dropped.put(byRow, droppedBy(payer, byRow).with(mark.getKey()));
    }

    /** Marks are hashes, so those that follow one are a fair sample, on pages that are at hand. */
    private Map.Entry<Long, PaidRequests.Entry> forgetOneNear(long mark, Entries<Long, PaidRequests.Entry> paid) {
        var sample =
                new ArrayList<>(paid.from(mark, PaidRequests.MIN_ENTRIES + 1).entries());
        if (sample.size() <= PaidRequests.MIN_ENTRIES) {
            sample.addAll(
                    paid.from(0L, PaidRequests.MIN_ENTRIES + 1 - sample.size()).entries());
        }
        Map.Entry<Long, PaidRequests.Entry> oldest = Collections.min(sample, Map.Entry.comparingByValue(forgetting));
        paid.remove(oldest.getKey());
        return oldest;
    }
}
