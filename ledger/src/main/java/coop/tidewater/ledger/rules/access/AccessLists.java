package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.payments.ClaimBook;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists an account in the trees of those whom its access names: its guardians or officers, and its landlords. */
public record AccessLists(Trees trees, ClaimBook claims) {
    public void update(long number, Optional<Access> stored, Account changed) {
        Access before = stored.orElseGet(() -> Access.of(changed.key()));
        Access after = changed.extended().orElseGet(() -> Access.of(changed.key()));
        SortedMap<Long, Office> offices = Office.in(after);
        forEachChanged(
                Office.in(before),
                offices,
                trustee -> trees.of(Sorts.WARDS, trustee).set(number, Optional.ofNullable(offices.get(trustee))));
        forEachChanged(
                rentsIn(before),
                rentsIn(after),
                landlord -> trees.of(Sorts.TENANTS, landlord)
                        .set(
                                number,
                                Optional.of(claims.tenancies(number, changed, landlord))
                                        .filter(rents -> !rents.isEmpty())));
        updateStops(number, before, after);
    }

    /** Tells the landlords what the pending motion will do to their rents. It gives the number of entries that have changed. */
    public int updateStops(long tenant, Access before, Access after) {
        Map<ClaimKey, RentStop> earlier = stopsIn(before);
        Map<ClaimKey, RentStop> stops = stopsIn(after);
        List<ClaimKey> changed = Stream.concat(earlier.keySet().stream(), stops.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(earlier.get(key), stops.get(key)))
                .sorted()
                .toList();
        changed.forEach(key -> trees.of(Sorts.RENT_STOPS, key.party())
                .set(key.withParty(tenant), Optional.ofNullable(stops.get(key))));
        return changed.size();
    }

    private Map<ClaimKey, RentStop> stopsIn(Access access) {
        var stops = new HashMap<ClaimKey, RentStop>();
        access.monthlies()
                .filter(rent -> trees.hasAccount(rent.recipient()))
                .forEach(rent -> RentStop.of(rent, access)
                        .ifPresent(stop -> stops.put(ClaimKey.of(rent.recipient(), rent.name(), 0), stop)));
        return stops;
    }

    private static Map<Long, List<Mandate.Monthly>> rentsIn(Access access) {
        return access.monthlies().collect(Collectors.groupingBy(Mandate.Monthly::recipient));
    }

    /** Version 1 let a rent name an account that did not exist. */
    private <V> void forEachChanged(Map<Long, V> before, Map<Long, V> after, LongConsumer write) {
        Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .sorted()
                .filter(named -> !Objects.equals(before.get(named), after.get(named)) && trees.hasAccount(named))
                .forEachOrdered(write::accept);
    }
}
