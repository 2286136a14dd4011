package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;

/** A rent that ends or is held leaves a claim for each unpaid month that had begun everywhere by then. */
public record EndedRents(ClaimBook claims, long timeMillis) {
    /** @param before the payer's record, with the access that is stored */
    public void accrue(long payer, Account before, Access changed) {
        Access stored = before.extended().orElseThrow();
        stored.monthlies().filter(rent -> !goesOn(rent, changed)).forEach(rent -> {
            if (!rent.held()) {
                claims.accrue(payer, rent, lastMonthOf(payer, before, rent, changed));
            }
            claims.releaseIfQuit(rent.recipient(), payer);
        });
    }

    /** One that is held in its first month may be a thief's, so its payer must confirm that month too. */
    private long lastMonthOf(long payer, Account before, Mandate.Monthly rent, Access changed) {
        Access stored = before.extended().orElseThrow();
        Access present = stored.at(timeMillis);
        boolean stopsNow = goesOn(rent, present);
        long month = Months.earliestAt(
                stopsNow ? timeMillis : stored.pending().orElseThrow().dueMillis());
        boolean isNew = rent.nextMonth() == month
                && goesOn(rent.onHold(), stopsNow ? changed : present)
                && claims.tenancies(payer, before, rent.recipient()).stream()
                        .noneMatch(listed -> listed.name().equals(rent.name()) && listed.hasBegun());
        return isNew ? month - 1 : month;
    }

    private static boolean goesOn(Mandate.Monthly rent, Access access) {
        return access.monthlies().anyMatch(later -> later.equals(rent.notBefore(later.nextMonth())));
    }
}
