package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.Rent.Collecting;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The one place where a {@link Rent} or its offer is written, and where a rent follows its mandate. A rent has a record only if that
 * says more than its mandate does. The record needs no room: a mandate's covers it, and it costs less than one.
 */
public record RentBook(
        Records records, Trees trees, Meter meter, ClaimBook claims, VersionEnds ends, Mends mends, long timeMillis) {
    /** @param mandate the tenant's with that name, to that landlord */
    Optional<Rent> find(long tenant, long landlord, String name, Optional<Mandate.Monthly> mandate) {
        return recorded(tenant, ClaimKey.of(landlord, name, 0))
                .or(() -> mandate.map(found -> Rent.of(found).firmThrough(noteOfVersion3(tenant, found))));
    }

    Optional<Rent> recorded(long tenant, ClaimKey key) {
        return claims.mayHaveAny(key.party())
                ? trees.of(Sorts.RENTS_OWED, tenant).get(key)
                : Optional.empty();
    }

    /** Takes a settled month out of a record into which version 4 has put it back. */
    void repair(long tenant, long landlord, String name, Optional<Mandate.Monthly> mandate) {
        if (!mends.has(Mend.SETTLED_MONTH_OWED_AGAIN)) {
            return;
        }
        recorded(tenant, ClaimKey.of(landlord, name, 0))
                .ifPresent(rent -> claims.firstSettled(tenant, landlord, name, rent.nextMonth())
                        .ifPresent(month -> put(tenant, landlord, rent.without(month, month + 1), mandate)));
    }

    /** The same for a claim that such a record has led to. It says whether there was one. */
    boolean dropIfSettled(long landlord, ClaimKey key) {
        return mends.has(Mend.SETTLED_MONTH_OWED_AGAIN) && claims.dropIfSettled(landlord, key);
    }

    /** The last month that was owed though its claim had no room, or -1. It goes when the rent is next written. */
    private long noteOfVersion3(long tenant, Mandate.Monthly mandate) {
        return ends.lastMillis() < 0
                ? -1
                : trees.of(Sorts.OWED_THROUGH, tenant)
                        .get(ClaimKey.of(mandate.recipient(), mandate.name(), 0))
                        .orElse(-1L);
    }

    /** @param mandate as it is from now on. Version 1 let one name an account that did not exist */
    void put(long tenant, long landlord, Rent rent, Optional<Mandate.Monthly> mandate) {
        if (!trees.hasAccount(landlord)) {
            return;
        }
        ClaimKey key = ClaimKey.of(landlord, rent.name(), 0);
        Optional<Rent> before = recorded(tenant, key);
        Optional<Rent> record = Optional.of(rent)
                .filter(_ -> mandate.map(found -> !Rent.of(found).equals(rent)).orElse(!rent.isOver()));
        if (!record.equals(before)) {
            records.accounts().change(landlord, Account::asCreditor);
            trees.of(Sorts.RENTS_OWED, tenant).set(key, record);
            trees.of(Sorts.RENTS, landlord).set(key.withParty(tenant), record);
            meter.hold(
                    tenant,
                    record.map(Prices::of).orElse(0L) - before.map(Prices::of).orElse(0L));
        }
        if (ends.lastMillis() >= 0
                && trees.of(Sorts.OWED_THROUGH, tenant).get(key).isPresent()) {
            trees.of(Sorts.OWED_THROUGH, tenant).remove(key);
            trees.of(Sorts.CLAIMED_THROUGH, landlord).remove(key.withParty(tenant));
        }
        if (mandate.isEmpty()) {
            claims.releaseIfQuit(landlord, tenant);
        }
    }

    Optional<RentOffer> offer(long landlord, long tenant, String name) {
        return trees.of(Sorts.RENT_OFFERS, landlord).get(ClaimKey.of(tenant, name, 0));
    }

    /** The caller has seen to the landlord's room. */
    void setOffer(long landlord, long tenant, String name, Optional<RentOffer> offer) {
        Optional<RentOffer> before = offer(landlord, tenant, name);
        if (!before.equals(offer)) {
            trees.of(Sorts.RENT_OFFERS, landlord).set(ClaimKey.of(tenant, name, 0), offer);
            trees.of(Sorts.RENTS_OFFERED, tenant).set(ClaimKey.of(landlord, name, 0), offer);
            meter.hold(
                    landlord,
                    offer.map(Prices::of).orElse(0L) - before.map(Prices::of).orElse(0L));
        }
    }

    /** Writes down the months that it owes through that one, where they have no claim yet. The caller has seen to the room. */
    void accrue(long tenant, long landlord, Rent rent, long lastMonth) {
        for (long month : unwritten(tenant, landlord, rent, lastMonth)) {
            claims.put(landlord, keyOf(tenant, rent, month), rent.month(month).orElseThrow());
        }
    }

    long bytesToAccrue(long tenant, long landlord, Rent rent, long lastMonth) {
        return unwritten(tenant, landlord, rent, lastMonth).length * Prices.of(Claim.ofRent(rent.name(), 1, 0));
    }

    /** Whether settling that month would make a debt of one that has not begun, or that its tenant has yet to confirm. */
    boolean passesOverWhatIsNotOwed(long tenant, long landlord, Rent rent, long month) {
        return month > rent.nextToPayAhead(Months.latestAt(timeMillis))
                || LongStream.of(unwritten(tenant, landlord, rent, month - 1))
                        .anyMatch(earlier -> !rent.isAgreed(earlier));
    }

    private long[] unwritten(long tenant, long landlord, Rent rent, long lastMonth) {
        return rent.months(lastMonth)
                .filter(month -> trees.hasAccount(landlord)
                        && claims.find(landlord, keyOf(tenant, rent, month)).isEmpty())
                .toArray();
    }

    private static ClaimKey keyOf(long tenant, Rent rent, long month) {
        return ClaimKey.of(tenant, rent.name(), ClaimKey.slotOf(month));
    }

    /** A month that has bounced stays owed, whenever its mandate ends. */
    void keepBounced(long tenant, Mandate.Monthly mandate, long month) {
        long landlord = mandate.recipient();
        Rent rent = find(tenant, landlord, mandate.name(), Optional.of(mandate)).orElseThrow();
        if (!rent.isStated() && !tryToAccrue(tenant, landlord, rent.notBefore(month), month)) {
            put(tenant, landlord, rent.firmThrough(month), Optional.of(mandate));
        }
    }

    /** Claims are what older programs list, and what no later change of terms can alter. */
    private boolean tryToAccrue(long tenant, long landlord, Rent rent, long lastMonth) {
        boolean hasRoom = claims.hasRoom(tenant, bytesToAccrue(tenant, landlord, rent, lastMonth));
        if (hasRoom) {
            accrue(tenant, landlord, rent, lastMonth);
        }
        return hasRoom;
    }

    /** @param before the tenant's record, with the access that was stored */
    public void follow(long tenant, Account before, Access changed) {
        List<Mandate.Monthly> earlier =
                before.extended().stream().flatMap(Access::monthlies).toList();
        for (Mandate.Monthly old : earlier) {
            if (!goesOn(old, changed)) {
                Optional<Mandate.Monthly> next = changed.monthly(old.name(), old.recipient());
                repair(tenant, old.recipient(), old.name(), Optional.of(old));
                if (next.isEmpty() && mends.has(Mend.FAR_FORGIVENESS) && !isStated(tenant, old)) {
                    claims.dropUntouchedAhead(old.recipient(), tenant, old.name());
                }
                put(tenant, old.recipient(), after(tenant, before, old, changed), next);
            }
        }
        changed.monthlies()
                .filter(granted -> before.extended()
                        .flatMap(stored -> stored.monthly(granted.name(), granted.recipient()))
                        .isEmpty())
                .forEach(granted -> recorded(tenant, ClaimKey.of(granted.recipient(), granted.name(), 0))
                        .ifPresent(rent ->
                                put(tenant, granted.recipient(), resumed(rent, granted), Optional.of(granted))));
    }

    private boolean isStated(long tenant, Mandate.Monthly mandate) {
        return recorded(tenant, ClaimKey.of(mandate.recipient(), mandate.name(), 0))
                .filter(Rent::isStated)
                .isPresent();
    }

    /** The rent of a mandate that is held, confirmed, replaced or ended. */
    private Rent after(long tenant, Account before, Mandate.Monthly old, Access changed) {
        long landlord = old.recipient();
        Optional<Mandate.Monthly> next = changed.monthly(old.name(), landlord);
        boolean holds = goesOn(old.onHold(), changed);
        Rent rent = find(tenant, landlord, old.name(), Optional.of(old))
                .orElseThrow()
                .stopped(Collecting.HELD, runningMonthOf(tenant, before, old, changed));
        // Confirming a mandate must not undo what its landlord has changed.
        boolean isConfirmed =
                !holds && next.filter(later -> later.amount() == old.amount()).isPresent();
        if (isConfirmed
                && !rent.isStated()
                && recorded(tenant, ClaimKey.of(landlord, old.name(), 0)).isPresent()) {
            return rent.without(rent.firmMonths(), next.get().nextMonth())
                    .with(next.get().held() ? Collecting.HELD : Collecting.ALLOWED);
        }
        rent = holds ? rent : rent.stopped(Collecting.STOPPED, -1);
        if (!rent.isStated() && tryToAccrue(tenant, landlord, rent, rent.firmMonths() - 1)) {
            rent = holds ? rent.withFirmMonths(0) : Rent.none(next.orElse(old).name());
        }
        return holds || next.isEmpty() ? rent : resumed(rent, next.get());
    }

    /** On its landlord's terms, a mandate only allows the collection. */
    private static Rent resumed(Rent rent, Mandate.Monthly granted) {
        return (rent.isStated() ? rent : rent.followedBy(granted))
                .with(granted.held() ? Collecting.HELD : Collecting.ALLOWED);
    }

    /** Whether a new mandate can follow whatever is on record under its name. */
    public boolean hasPlaceFor(long tenant, Mandate.Monthly granted) {
        return recorded(tenant, ClaimKey.of(granted.recipient(), granted.name(), 0))
                .filter(rent -> !rent.isStated() && rent.steps().size() > Rent.MAX_STEPS)
                .filter(rent -> !isMerelyConfirmedBy(granted, rent))
                .isEmpty();
    }

    /** That adds no step, unless it skips months. */
    private static boolean isMerelyConfirmedBy(Mandate.Monthly granted, Rent rent) {
        return rent.collecting() != Collecting.STOPPED
                && rent.ceiling() == granted.amount()
                && rent.without(rent.firmMonths(), granted.nextMonth()).equals(rent);
    }

    /** What the rents whose mandates end may cost from then on. Whatever replaces a mandate must leave them that much of its room. */
    public static long bytesLeftBy(Access stored, Access changed) {
        return stored.monthlies()
                .filter(old -> changed.monthly(old.name(), old.recipient()).isEmpty())
                .mapToLong(old -> Prices.of(Rent.none(old.name())))
                .sum();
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
