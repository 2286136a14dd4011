package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.state.Account;

/**
 * A rent that ends or is held leaves a claim for each unpaid month that had begun everywhere by then. Without room for them, one that ends
 * adds up the months that are over, and one that is held only notes its last month. Its mandate's room covers either.
 */
public record EndedRents(ClaimBook claims, VersionEnds ends, long timeMillis) {
    /** One for the months that are over, and one for each that can be open. */
    private static final int MOST_CLAIMS_WITHOUT_ROOM = 3;

    /** @param before the payer's record, with the access that is stored */
    public void accrue(long payer, Account before, Access changed) {
        before.extended()
                .orElseThrow()
                .monthlies()
                .filter(rent -> !goesOn(rent, changed))
                .forEach(rent -> {
                    long lastMonth = lastMonthOf(payer, before, rent, changed);
                    if (claims.hasRoom(payer, claims.bytesToAccrue(payer, rent, lastMonth))) {
                        claims.accrue(payer, rent, lastMonth);
                    } else if (goesOn(rent.onHold(), changed)) {
                        claims.noteOwedThrough(payer, rent, lastMonth);
                    } else {
                        long thisMonth = Months.earliestAt(timeMillis);
                        claims.accrueTogether(payer, rent, Math.min(lastMonth, thisMonth - 1));
                        claims.accrue(payer, rent.notBefore(thisMonth), lastMonth);
                    }
                    if (changed.monthlies()
                            .noneMatch(later -> later.isFor(rent.name(), rent.recipient(), rent.amount()))) {
                        claims.dropOwedThrough(payer, rent);
                    }
                    claims.releaseIfQuit(rent.recipient(), payer);
                });
    }

    /** What the claims of the rents that end take in any case. Whatever replaces a mandate must leave them that much of its room. */
    public long leastBytes(long payer, Account before, Access changed) {
        return before.extended().stream()
                .flatMap(Access::monthlies)
                .filter(rent -> !goesOn(rent, changed) && !goesOn(rent.onHold(), changed))
                .mapToLong(rent -> Math.min(
                        claims.bytesToAccrue(payer, rent, lastMonthOf(payer, before, rent, changed)),
                        MOST_CLAIMS_WITHOUT_ROOM * Prices.of(Claim.ofRent(rent.name(), rent.amount(), 0))))
                .sum();
    }

    /** A mandate that confirms the rent owes its months from then on. */
    private long lastMonthOf(long payer, Account before, Mandate.Monthly rent, Access changed) {
        long noted = claims.owedThrough(payer, rent);
        return changed.monthlies()
                .filter(later -> !later.held() && later.isFor(rent.name(), rent.recipient(), rent.amount()))
                .mapToLong(later -> later.nextMonth() - 1)
                .reduce(rent.held() ? noted : Math.max(noted, runningMonthOf(payer, before, rent, changed)), Math::min);
    }

    /** One that is held in its first month may be a thief's, so its payer must confirm that month too. */
    private long runningMonthOf(long payer, Account before, Mandate.Monthly rent, Access changed) {
        Access stored = before.extended().orElseThrow();
        Access present = stored.at(timeMillis);
        boolean stopsNow = goesOn(rent, present);
        long stopMillis = stopsNow ? timeMillis : stored.pending().orElseThrow().dueMillis();
        long month = Months.earliestAt(stopMillis);
        // An older version may not have written down a motion whose time had come.
        if (!stopsNow && stopMillis <= ends.lastMillis()) {
            return month - 1;
        }
        boolean isNew = rent.nextMonth() == month
                && goesOn(rent.onHold(), stopsNow ? changed : present)
                && !claims.hasSettledTheMonthBefore(payer, rent)
                && before.collected().of(rent.name(), rent.recipient(), month - 1, stored) != Collected.Known.SETTLED;
        return isNew ? month - 1 : month;
    }

    private static boolean goesOn(Mandate.Monthly rent, Access access) {
        return access.monthlies().anyMatch(later -> later.equals(rent.notBefore(later.nextMonth())));
    }
}
