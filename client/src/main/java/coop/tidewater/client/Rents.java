package coop.tidewater.client;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * An account's rents and the offers of them, proved complete, in order of the other party. It blocks.
 *
 * {@snippet :
 * Rents.Offered offer = Dues.of(client, tenant).rents().offeredToIt().getFirst();
 * outbox.perform(Intention.of(tenant, key, new ChangeRent(tenant, RentChange.accept(offer.party(), offer.terms(), 700))));
 * }
 */
public final class Rents {
    /**
     * @param party the tenant of a rent to the account, or the landlord of one that it pays
     * @param mandate unless that has ended
     */
    public record Running(long party, Rent rent, Optional<Tenancy> mandate) {}

    public record Offered(long party, RentOffer terms) {}

    /** @param stop what a motion has done to it, if the ledger has not yet written that down */
    private record Listed(long party, Tenancy mandate, Optional<RentStop> stop) {
        ClaimKey key() {
            return ClaimKey.of(party, mandate.name(), 0);
        }
    }

    private final PartyLists lists;

    Rents(PartyLists lists) {
        this.lists = lists;
    }

    /** Those of which it is the landlord. Anybody can set one up that is not {@linkplain Rent#isStated stated}. */
    public List<Running> toIt() {
        Map<Long, List<Tenancy>> tenants = listedTenants();
        Map<ClaimKey, RentStop> stops = tenants.isEmpty() ? Map.of() : lists.sinceVersion4(Sorts.RENT_STOPS);
        long timeMillis = stops.isEmpty() ? 0 : lists.own().block().timeMillis();
        var mandates = new ArrayList<Listed>();
        tenants.forEach((payer, own) -> own.forEach(mandate -> mandates.add(new Listed(
                payer,
                mandate,
                Optional.ofNullable(stops.get(ClaimKey.of(payer, mandate.name(), 0)))
                        .filter(stop -> stop.dueMillis() <= timeMillis)))));
        return combined(mandates, lists.sinceVersion4(Sorts.RENTS), Sorts.CLAIMED_THROUGH);
    }

    /** Those that it pays. */
    public List<Running> byIt() {
        return byIt(lists.own());
    }

    List<Running> byIt(Reading<Account> own) {
        var mandates = new ArrayList<Listed>();
        own.value()
                .ifPresent(found -> found.extended()
                        .ifPresent(stored -> stored.monthlies()
                                .filter(mandate -> lists.isMeant(mandate.recipient()))
                                .forEach(mandate -> mandates.add(new Listed(
                                        mandate.recipient(),
                                        Tenancy.of(mandate, found, false),
                                        RentStop.of(mandate, stored)
                                                .filter(stop -> stop.dueMillis()
                                                        <= own.block().timeMillis()))))));
        boolean hasTree = own.value().flatMap(Account::tree).isPresent();
        return combined(mandates, hasTree ? lists.sinceVersion4(Sorts.RENTS_OWED) : Map.of(), Sorts.OWED_THROUGH);
    }

    /** Those that their tenants have yet to answer. */
    public List<Offered> offeredByIt() {
        return offers(Sorts.RENT_OFFERS);
    }

    /** Anybody can offer one. */
    public List<Offered> offeredToIt() {
        return offers(Sorts.RENTS_OFFERED);
    }

    private List<Offered> offers(Sort<ClaimKey, RentOffer> sort) {
        if (lists.verifier().lineage().isEmpty() || lists.version() < Version.FOURTH) {
            // Any answer tells which version the network runs.
            lists.own();
        }
        return lists.sinceVersion4(sort).entrySet().stream()
                .map(offer -> new Offered(offer.getKey().party(), offer.getValue()))
                .toList();
    }

    /** When a tenant's pending motion will next change a rent to the account, without any action. */
    public OptionalLong nextChangeMillis() {
        long timeMillis = lists.own().block().timeMillis();
        return lists.sinceVersion4(Sorts.RENT_STOPS).values().stream()
                .mapToLong(RentStop::dueMillis)
                .filter(dueMillis -> dueMillis > timeMillis)
                .min();
    }

    private Map<Long, List<Tenancy>> listedTenants() {
        var all = new TreeMap<Long, List<Tenancy>>();
        if (lists.party().isEmpty()) {
            lists.forEach(Sorts.TENANTS, 0L, _ -> true, all::put);
        } else if (lists.party().getAsLong() != ClaimKey.ANYBODY) {
            long payer = lists.party().getAsLong();
            Optional<List<Tenancy>> rents = lists.isInVersion1()
                    ? lists.reader()
                            .read(new Query.OfAccount(payer))
                            .value()
                            .map(found -> Tenancy.of(found, lists.account()))
                    : lists.reader()
                            .read(new Query.OfEntry<>(Sorts.TENANTS, lists.account(), payer))
                            .value();
            rents.ifPresent(found -> all.put(payer, found));
        }
        return all;
    }

    /** @param ofNotes where version 3 noted the last month that was owed, if a tenant had no room for claims */
    private List<Running> combined(List<Listed> mandates, Map<ClaimKey, Rent> records, Sort<ClaimKey, Long> ofNotes) {
        boolean needsNotes = lists.version() >= Version.THIRD
                && mandates.stream().anyMatch(each -> each.mandate.held() || each.stop.isPresent());
        Map<ClaimKey, Long> notes = needsNotes ? lists.byClaimKey(ofNotes) : Map.of();
        var rest = new HashMap<>(records);
        var all = new ArrayList<Running>();
        for (Listed each : mandates) {
            Tenancy mandate = each.mandate;
            Rent rent = Optional.ofNullable(rest.remove(each.key()))
                    .orElseGet(() -> Rent.of(mandate.name(), mandate.amount(), mandate.nextMonth(), mandate.held())
                            .firmThrough(notes.getOrDefault(each.key(), -1L))
                            .firmThrough(notes.getOrDefault(each.key().withSlot(mandate.amount()), -1L)));
            all.add(each.stop
                    .map(stop -> stopped(each, rent, stop))
                    .orElseGet(() -> new Running(each.party, rent, Optional.of(mandate))));
        }
        rest.forEach((key, rent) -> all.add(new Running(key.party(), rent, Optional.empty())));
        all.removeIf(each -> each.rent.isOver() && each.mandate.isEmpty());
        all.sort(Comparator.comparingLong(Running::party).thenComparing(each -> each.rent.name()));
        return all;
    }

    /** Since version 4 the running month stays owed. If that may be a held rent's first, it is listed as held until the ledger has said. */
    private Running stopped(Listed listed, Rent rent, RentStop stop) {
        long month = Months.earliestAt(stop.dueMillis());
        boolean keepsIt = lists.version() >= Version.FOURTH
                && stop.dueMillis() / 1000 >= lists.firstSecondOfVersion4()
                && (stop.ends() || listed.mandate.nextMonth() < month || listed.mandate.hasBegun());
        return new Running(
                listed.party,
                rent.stopped(stop.ends() ? Rent.Collecting.STOPPED : Rent.Collecting.HELD, keepsIt ? month : month - 1),
                Optional.of(listed.mandate.onHold()).filter(_ -> !stop.ends()));
    }
}
