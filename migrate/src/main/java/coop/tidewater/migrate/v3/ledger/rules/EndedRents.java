package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import java.util.List;
import java.util.Optional;

/**
 * A rent that ends or is held leaves a claim for each unpaid month that was over by then. Without room for them, one that ends leaves one
 * claim for all. One that is held notes its last month, which its mandate's room covers, and leaves its claims when it ends.
 */
record EndedRents(Trees trees, ClaimBook claims, long timeMillis, int version) {
    private record Stopped(Mandate.Monthly rent, long lastMonth) {}

    void accrue(long payer, Access stored, Access changed) {
        List<Stopped> all = stopped(payer, stored, changed);
        stored.monthlies()
                .filter(rent -> endsBesideATwin(rent, stored, changed))
                .forEach(rent -> claims.setApart(payer, rent));
        boolean lacksRoom = version >= Version.THIRD
                && !claims.hasRoom(
                        payer,
                        all.stream()
                                .mapToLong(each -> claims.bytesToAccrue(payer, each.rent, each.lastMonth))
                                .sum());
        for (Stopped each : all) {
            if (hasTwin(each.rent, stored) && goesOn(each.rent.onHold(), changed)) {
                claims.noteTwinOwedThrough(payer, each.rent, each.lastMonth);
            } else if (!lacksRoom) {
                claims.accrue(payer, each.rent, each.lastMonth);
            } else if (each.rent.isDueIn(each.lastMonth)) {
                accrueWithoutRoom(payer, each, changed);
            }
        }
        stored.monthlies().filter(rent -> !goesOn(rent, changed)).forEach(rent -> {
            if (hasEnded(rent, changed)) {
                claims.dropOwedThrough(payer, rent);
            }
            claims.releaseIfQuit(rent.recipient(), payer);
        });
    }

    private void accrueWithoutRoom(long payer, Stopped stopped, Access changed) {
        if (goesOn(stopped.rent.onHold(), changed)) {
            claims.noteOwedThrough(payer, stopped.rent, stopped.lastMonth);
        } else {
            claims.accrueTogether(payer, stopped.rent, lastUnconfirmed(stopped.rent, stopped.lastMonth, changed));
        }
    }

    /** A held rent can be replaced by another, which frees no room for its claim. */
    long bytesToReplace(long payer, Access stored, Access changed) {
        return stored.monthlies().noneMatch(Mandate.Monthly::held)
                ? 0
                : stopped(payer, stored, changed).stream()
                        .filter(each -> each.rent.held())
                        .mapToLong(each -> Prices.of(Claim.ofRent(each.rent.name(), each.rent.amount(), 0)))
                        .sum();
    }

    private List<Stopped> stopped(long payer, Access stored, Access changed) {
        // Version 1 let a rent name an account that did not exist.
        return stored.monthlies()
                .filter(rent -> !goesOn(rent, changed) && trees.hasAccount(rent.recipient()))
                .flatMap(rent -> lastMonthOf(payer, rent, stored, changed)
                        .map(last -> new Stopped(
                                endsBesideATwin(rent, stored, changed) ? TwinRents.apart(rent) : rent, last))
                        .stream())
                .toList();
    }

    private Optional<Long> lastMonthOf(long payer, Mandate.Monthly rent, Access stored, Access changed) {
        if (rent.held()) {
            return claims.owedThrough(payer, rent)
                    .map(last -> lastUnconfirmed(rent, last, changed))
                    .filter(rent::isDueIn);
        }
        long endMillis = goesOn(rent, stored.at(timeMillis))
                ? timeMillis
                : stored.pending().orElseThrow().dueMillis();
        return Optional.of(Math.max(
                Months.earliestAt(endMillis) - 1,
                claims.owedThrough(payer, rent).orElse(-1L)));
    }

    /** A mandate that confirms the rent owes its months from then on. */
    private static long lastUnconfirmed(Mandate.Monthly rent, long lastMonth, Access access) {
        return access.monthlies()
                .filter(later -> !later.held() && later.isFor(rent.name(), rent.recipient(), rent.amount()))
                .mapToLong(later -> later.nextMonth() - 1)
                .reduce(lastMonth, Math::min);
    }

    private boolean endsBesideATwin(Mandate.Monthly rent, Access stored, Access changed) {
        return !goesOn(rent, changed) && hasEnded(rent, changed) && hasTwin(rent, stored);
    }

    private boolean hasTwin(Mandate.Monthly rent, Access access) {
        return version >= Version.THIRD && TwinRents.of(rent, access).findAny().isPresent();
    }

    private static boolean hasEnded(Mandate.Monthly rent, Access access) {
        return access.monthlies().noneMatch(later -> later.isFor(rent.name(), rent.recipient(), rent.amount()));
    }

    private static boolean goesOn(Mandate.Monthly rent, Access access) {
        return access.monthlies().anyMatch(later -> later.equals(rent.notBefore(later.nextMonth())));
    }
}
