package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Account;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one account owes, as it will stand after the payments that are noted here. Nothing changes until it is {@linkplain #save saved}.
 *
 * <p>A rent owes each month from its mandate's next one on, with no record. A month gets a claim only when it bounces, is paid or forgiven in
 * part, or is passed over. So no sweep is needed, and a rent that is paid in time costs no room.
 */
final class DebtBook {
    private record Place(long creditor, ClaimKey key) {}

    private final Records.Array<Account> accounts;
    private final ClaimBook claims;
    private final AccessRules accessRules;
    private final long debtor;
    private final long timeMillis;

    /** Each of a batch's rows may be held against sixteen names. */
    private final Map<String, String> folded = new HashMap<>();

    private final Map<Place, Claim> noted = new LinkedHashMap<>();

    /** The open claims of each name that has been looked at. */
    private final Map<Place, SortedMap<ClaimKey, Claim>> open = new HashMap<>();

    private Access access;
    private Collected collected;
    private boolean hasSettledAMonth;

    /** Opens the books of one block. */
    record Opener(Records records, ClaimBook claims, AccessRules accessRules, long timeMillis) {
        DebtBook of(long debtor) {
            return of(debtor, records.accounts().get(debtor).orElseThrow().accessAt(timeMillis));
        }

        DebtBook of(long debtor, Access access) {
            return new DebtBook(this, debtor, access);
        }
    }

    private DebtBook(Opener opener, long debtor, Access access) {
        this.accounts = opener.records.accounts();
        this.claims = opener.claims;
        this.accessRules = opener.accessRules;
        this.timeMillis = opener.timeMillis;
        this.debtor = debtor;
        this.access = access;
        this.collected = accounts.get(debtor).orElseThrow().collected();
    }

    /**
     * A payment goes to what is owed to its recipient under its reference, the oldest first.
     *
     * @return <em>no such claim</em> if it has nothing to do with any
     */
    Verdict pay(long creditor, String reference, long amount) {
        if (reference.isEmpty()) {
            return Verdict.NO_SUCH_CLAIM;
        }
        Optional<Mandate.Monthly> rent = rentCalled(reference, creditor);
        if (rent.isEmpty() && !claims.mayHaveAny(creditor)) {
            return Verdict.NO_SUCH_CLAIM;
        }
        ClaimKey named = ClaimKey.of(debtor, reference, 0);
        SortedMap<ClaimKey, Claim> owed = payableUnder(creditor, named, rent);
        if (owed.isEmpty()) {
            return rent.map(this::isPaidForNow).orElseGet(() -> wasPaid(creditor, named))
                    ? Verdict.ALREADY_PAID
                    : Verdict.NO_SUCH_CLAIM;
        }
        var paid = new TreeMap<ClaimKey, Claim>();
        long rest = amount;
        for (Map.Entry<ClaimKey, Claim> each : owed.entrySet()) {
            long part = Math.min(rest, each.getValue().left());
            paid.put(each.getKey(), each.getValue().withPayment(part));
            rest -= part;
            if (rest == 0) {
                paid.forEach((key, claim) -> note(creditor, key, claim));
                return Verdict.DONE;
            }
        }
        return Verdict.BEYOND_CLAIM;
    }

    /** Whether a payment of that much would settle all that it can go to. */
    boolean hasLeft(long creditor, String reference, long amount) {
        long rest = amount;
        for (Claim claim : payableUnder(creditor, ClaimKey.of(debtor, reference, 0), rentCalled(reference, creditor))
                .values()) {
            rest -= claim.left();
            if (rest < 0) {
                return false;
            }
        }
        return rest == 0;
    }

    /** Whether it is a month of a held rent, which may be a thief's. Only its debtor can make that a debt. */
    boolean isUnconfirmed(long creditor, String name, ClaimKey key) {
        return rentCalled(name, creditor).filter(Mandate.Monthly::held).isPresent()
                && claims.find(creditor, key).isEmpty();
    }

    /** An open one, written down or not. */
    Optional<Claim> find(long creditor, String name, ClaimKey key) {
        return Optional.ofNullable(
                openUnder(creditor, key.withSlot(0), rentCalled(name, creditor)).get(key));
    }

    /** For one that was found here. */
    void note(long creditor, ClaimKey key, Claim claim) {
        SortedMap<ClaimKey, Claim> ofName = Objects.requireNonNull(open.get(new Place(creditor, key.withSlot(0))));
        noted.put(new Place(creditor, key), claim);
        if (claim.isOpen()) {
            ofName.put(key, claim);
            return;
        }
        ofName.remove(key);
        if (key.isOfRent()) {
            hasSettledAMonth = true;
            collected = collected.with(claim.name(), creditor, key.month());
            rentCalled(claim.name(), creditor)
                    .filter(rent -> rent.isDueIn(key.month()))
                    .ifPresent(rent -> {
                        ofName.subMap(key.withSlot(ClaimKey.slotOf(rent.nextMonth())), key)
                                .forEach((passedOver, owed) -> noted.put(new Place(creditor, passedOver), owed));
                        // Version 1 let an account have one payment under two spellings.
                        access = access.withMonthlies(
                                each -> each.amount() == rent.amount() && isCalled(each, rent.name(), creditor)
                                        ? each.notBefore(key.month() + 1)
                                        : each);
                    });
        }
    }

    boolean hasRent(String name, long creditor) {
        return rentCalled(name, creditor).isPresent();
    }

    /** Whether any name without one of those marks could mean something to {@link #pay}. */
    boolean mayHaveNameBesides(long creditor, List<Long> marks) {
        return access.monthlies()
                        .anyMatch(rent -> rent.recipient() == creditor && !marks.contains(ClaimKey.markOf(rent.name())))
                || claims.mayHaveBesides(creditor, debtor, marks);
    }

    Access access() {
        return access;
    }

    /** Paying whole months, the oldest first, needs none. */
    boolean hasRoom() {
        return noted.isEmpty()
                || claims.hasRoom(
                        debtor,
                        noted.entrySet().stream()
                                .filter(each -> each.getValue().isOpen()
                                        && claims.find(each.getKey().creditor, each.getKey().key)
                                                .isEmpty())
                                .mapToLong(each -> Prices.of(each.getValue()))
                                .sum());
    }

    boolean paysAClaim() {
        return !noted.isEmpty();
    }

    void save() {
        noted.forEach((place, claim) -> claims.put(place.creditor, place.key, claim));
        if (hasSettledAMonth) {
            accounts.change(debtor, paid -> paid.withCollected(collected));
            accessRules.store(debtor, access);
        }
    }

    /** A creditor must not catch a rent or a refund with an invoice of its name, and still be owed it. */
    private SortedMap<ClaimKey, Claim> payableUnder(long creditor, ClaimKey named, Optional<Mandate.Monthly> rent) {
        SortedMap<ClaimKey, Claim> all = openUnder(creditor, named, rent);
        SortedMap<ClaimKey, Claim> months = all.tailMap(named.withSlot(ClaimKey.slotOf(0)));
        if (rent.isPresent() || !months.isEmpty()) {
            return months;
        }
        var accepted = new TreeMap<>(all);
        accepted.values().removeIf(claim -> claim.consent() != Claim.Consent.ACCEPTED);
        return accepted.isEmpty() ? all : accepted;
    }

    private SortedMap<ClaimKey, Claim> openUnder(long creditor, ClaimKey named, Optional<Mandate.Monthly> rent) {
        return open.computeIfAbsent(new Place(creditor, named), _ -> {
            var all = new TreeMap<ClaimKey, Claim>();
            rent.ifPresent(found -> Months.owed(found.nextMonth(), Months.latestAt(timeMillis))
                    .forEach(month -> all.put(
                            named.withSlot(ClaimKey.slotOf(month)),
                            Claim.ofRent(found.name(), found.amount(), month))));
            claims.named(creditor, named).forEach(written -> all.put(written.getKey(), written.getValue()));
            return all;
        });
    }

    /** A rent that owes nothing may also have yet to begin. */
    private boolean isPaidForNow(Mandate.Monthly rent) {
        long last = rent.nextMonth() - 1;
        return Months.isOpen(last, timeMillis) && collected.mayHave(rent, last, access);
    }

    private boolean wasPaid(long creditor, ClaimKey named) {
        return Stream.of(named.withSlot(ClaimKey.INVOICE), named.withSlot(ClaimKey.REFUND))
                .anyMatch(key -> noted.containsKey(new Place(creditor, key))
                        || claims.find(creditor, key)
                                .filter(ended -> ended.consent() != Claim.Consent.DECLINED)
                                .isPresent());
    }

    /** The exact spelling comes first. */
    private Optional<Mandate.Monthly> rentCalled(String name, long creditor) {
        return access.mandates().isEmpty()
                ? Optional.empty()
                : access.monthlies()
                        .filter(rent -> isCalled(rent, name, creditor))
                        .reduce((first, next) -> next.name().equals(name) ? next : first);
    }

    private boolean isCalled(Mandate.Monthly rent, String name, long creditor) {
        return rent.recipient() == creditor && fold(rent.name()).equals(fold(name));
    }

    private String fold(String name) {
        return folded.computeIfAbsent(name, PaymentName::fold);
    }
}
