package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.claim.ClaimReference;
import java.util.stream.Stream;

/** Version 1 let an account have two rents to one landlord that differ only in spelling and amount. Their claims have the same keys. */
final class TwinRents {
    private TwinRents() {}

    static Stream<Mandate.Monthly> of(Mandate.Monthly rent, Access access) {
        return access.monthlies()
                .filter(other -> other.recipient() == rent.recipient()
                        && other.amount() != rent.amount()
                        && PaymentName.same(other.name(), rent.name()));
    }

    static boolean isMonthOf(Mandate.Monthly rent, Claim claim) {
        return claim.name().equals(rent.name()) && claim.amount() == rent.amount();
    }

    /** Under a name of its own, for months that its mandate no longer keeps owed. */
    static Mandate.Monthly apart(Mandate.Monthly rent) {
        String name = ClaimReference.of(rent.name()) + " (" + rent.amount() + ")";
        return new Mandate.Monthly(rent.key(), name, rent.recipient(), rent.amount(), rent.nextMonth(), rent.held());
    }
}
