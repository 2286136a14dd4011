package coop.tidewater.client;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is left to do of a list of invoices. The ledger takes each name once from a creditor to a debtor, so it is safe to repeat.
 * web/src/billing.ts is its twin.
 *
 * @param unsent for {@code Outbox.bill}
 * @param standing those that the ledger has already, open or ended
 * @param clashing the ledger's invoices that have a row's debtor and name, but another amount
 */
public record Billing(List<Operation.ChangeClaim> unsent, List<Due> standing, List<Due> clashing) {
    /** It blocks. */
    public static Billing of(long creditor, Dues creditors, List<ClaimChange> bills) {
        var seen = new HashSet<ClaimKey>();
        for (ClaimChange bill : bills) {
            if (!seen.add(bill.key())) {
                throw new IllegalArgumentException(AccountName.of(bill.party())
                        + " has two rows of one name: add them up, or give each its own reference");
            }
        }
        var known = new HashMap<ClaimKey, Due>();
        // The open ones come first, since one may be settled between the two reads.
        Stream.concat(creditors.owedTo().stream(), creditors.settled().stream())
                .forEach(due -> known.put(due.key(), due));
        var billing = new Billing(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (ClaimChange bill : bills) {
            Due found = known.get(bill.key());
            if (found == null) {
                billing.unsent.add(new Operation.ChangeClaim(creditor, bill));
            } else {
                (found.claim().amount() == bill.amount() ? billing.standing : billing.clashing).add(found);
            }
        }
        return billing;
    }
}
