package coop.tidewater.protocol.claim;

import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.state.HasDeadlines;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One payer's mandates to a landlord, each with what the rest of the landlord's tree says of it. */
public record Tenant(List<Terms> mandates) implements HasDeadlines<Tenant> {
    /** @param rent its record, if that says more than the mandate does */
    public record Terms(Tenancy mandate, Optional<Rent> rent, Optional<RentStop> stop) {
        /** On its first unsettled day. The mandate's own amount is the most that can be collected. */
        public long monthlyAmount() {
            return rent.map(found ->
                            found.isOver() ? 0 : found.steps().getFirst().amount())
                    .orElse(mandate.amount());
        }
    }

    public static Tenant in(OwnerTree landlords, long payer, List<Tenancy> mandates) {
        return new Tenant(mandates.stream()
                .map(mandate -> {
                    ClaimKey key = ClaimKey.of(payer, mandate.name(), 0);
                    return new Terms(
                            mandate,
                            landlords.entries(Sorts.RENTS).get(key),
                            landlords.entries(Sorts.RENT_STOPS).get(key));
                })
                .toList());
    }

    /** With any motion carried out whose time has come. */
    public List<Terms> at(long timeMillis) {
        var left = new ArrayList<Terms>();
        for (Terms each : mandates) {
            RentStop stop =
                    each.stop.filter(found -> found.dueMillis() <= timeMillis).orElse(null);
            if (stop == null) {
                left.add(each);
            } else if (!stop.ends()) {
                left.add(new Terms(each.mandate.onHold(), each.rent, Optional.empty()));
            }
        }
        return left;
    }

    @Override
    public Tenant putOff(long millis) {
        return new Tenant(mandates.stream()
                .map(each -> new Terms(each.mandate, each.rent, each.stop.map(stop -> stop.putOff(millis))))
                .toList());
    }
}
