package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.action.SealedTransfer;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.claim.ClaimKey;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The one place where a claim is written, so that both parties' trees agree with each other and with what is charged. Keys are the creditor's. */
final class ClaimBook {
    /** So many of a creditor's settled claims are looked at for each new one. */
    static final int SETTLED_SAMPLE = 4;

    /** No more of one debtor's are searched for a rent. */
    private static final int FEW_CLAIMS = 16;

    /** An invoice, a refund and a century of rent. */
    private static final int MAX_OF_ONE_NAME = 2 + Months.MAX_UNTOUCHED;

    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final long timeMillis;
    private final int version;
    private final boolean isVersion2;
    private final long lastMillisOfVersion2;

    ClaimBook(Records records, Trees trees, Meter meter, long timeMillis, VersionEnds ends) {
        this.lastMillisOfVersion2 = ends.secondMillis();
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
        this.timeMillis = timeMillis;
        this.version = records.version();
        this.isVersion2 = !records.isSince(Version.THIRD);
    }

    boolean mayHaveAny(long creditor) {
        return accounts.get(creditor).filter(Account::isCreditor).isPresent();
    }

    /** Open or settled. */
    Optional<Claim> find(long creditor, ClaimKey key) {
        return stored(creditor, key).filter(claim -> isVersion2 || !isForgotten(creditor, key, claim));
    }

    /** A refund is remembered as long as its invoice, since only it says how much of that is refunded. */
    private boolean isForgotten(long creditor, ClaimKey key, Claim claim) {
        return claim.hasLapsedAt(timeMillis)
                && (isVersion2
                        || key.slot() != ClaimKey.REFUND
                        || find(key.party(), key.withParty(creditor).withSlot(ClaimKey.INVOICE))
                                .filter(invoice -> canBeRefundOf(invoice, claim))
                                .isEmpty());
    }

    /** For one that has ended. A whole invoice cannot have been refunded before the day on which it was paid. */
    private static boolean canBeRefundOf(Claim invoice, Claim refund) {
        return refund.amount() <= invoice.paid()
                && (refund.amount() < invoice.amount() || invoice.day() <= refund.day());
    }

    /** For one that is {@linkplain #find found}. Version 2 let a new invoice inherit the refund of a forgotten one with its name. */
    boolean mayBeInherited(Claim refund) {
        return !isVersion2 && refund.hasLapsedAt(lastMillisOfVersion2);
    }

    /** An invoice holds its name until it is forgotten, and so does its refund. */
    boolean isNameTaken(long creditor, ClaimKey invoice) {
        return find(creditor, invoice).isPresent()
                || (hasRefundSlot(invoice)
                        && find(invoice.party(), refundOf(creditor, invoice)).isPresent());
    }

    /** For a name that is not {@linkplain #isNameTaken taken}. It must not inherit the refund of a forgotten invoice. */
    void putNew(long creditor, ClaimKey key, Claim invoice) {
        if (hasRefundSlot(key)) {
            ClaimKey refund = refundOf(creditor, key);
            stored(key.party(), refund).ifPresent(old -> list(key.party(), refund, old, false));
        }
        put(creditor, key, invoice);
    }

    private boolean hasRefundSlot(ClaimKey invoice) {
        return !isVersion2 && invoice.party() != ClaimKey.ANYBODY;
    }

    private static ClaimKey refundOf(long seller, ClaimKey invoice) {
        return invoice.withParty(seller).withSlot(ClaimKey.REFUND);
    }

    private Optional<Claim> stored(long creditor, ClaimKey key) {
        if (!mayHaveAny(creditor)) {
            return Optional.empty();
        }
        Optional<Claim> open = trees.of(Sorts.CLAIMS, creditor).get(key);
        return open.isPresent() || key.isOfRent()
                ? open
                : trees.of(Sorts.SETTLED, creditor).get(key);
    }

    /** The open ones with that key's party and name. */
    List<Map.Entry<ClaimKey, Claim>> named(long creditor, ClaimKey key) {
        return mayHaveAny(creditor)
                ? trees.of(Sorts.CLAIMS, creditor)
                        .from(key.withSlot(0), MAX_OF_ONE_NAME, key::hasNameOf)
                        .entries()
                : List.of();
    }

    /** Whether a payment by that debtor could go to, or be refused for, a claim with none of those marks. If there are too many to look at, it could. */
    boolean mayHaveBesides(long creditor, long debtor, List<Long> marks) {
        return mayHaveAny(creditor)
                && Stream.of(Sorts.CLAIMS, Sorts.SETTLED)
                        .map(sort -> trees.of(sort, creditor)
                                .from(ClaimKey.firstOf(debtor), SealedTransfer.MAX_NAMES, key -> key.party() == debtor))
                        .anyMatch(some -> some.next().isPresent()
                                || some.entries().stream()
                                        .filter(claim -> claim.getValue().consent() != Claim.Consent.DECLINED)
                                        .filter(claim ->
                                                isVersion2 || !isForgotten(creditor, claim.getKey(), claim.getValue()))
                                        .anyMatch(claim ->
                                                !marks.contains(claim.getKey().mark())));
    }

    /** Whether a month of that rent is written down as owed. It reads only the debtor's tree. */
    boolean owesRent(long debtor, long creditor, String name) {
        if (!mayHaveAny(creditor)) {
            return false;
        }
        ClaimKey first = ClaimKey.of(creditor, name, ClaimKey.slotOf(0));
        return !trees.of(Sorts.DEBTS, debtor)
                .from(first, 1, first::hasNameOf)
                .entries()
                .isEmpty();
    }

    int countOffers(long creditor, long debtor, int most) {
        return trees.of(Sorts.OFFERS, debtor)
                .from(ClaimKey.firstOf(creditor), most, key -> key.party() == creditor)
                .entries()
                .size();
    }

    boolean hasRoom(long holder, long bytes) {
        return meter.limitsOf(accounts.get(holder).orElseThrow()).allow(bytes);
    }

    /** Writes down a month of rent, unless it is there or its debtor has no room. */
    private void keepOwed(long creditor, ClaimKey key, Claim month) {
        // Version 1 let a rent name an account that did not exist.
        if (trees.hasAccount(creditor) && find(creditor, key).isEmpty() && hasRoom(key.party(), Prices.of(month))) {
            put(creditor, key, month);
        }
    }

    /** A month that has bounced stays owed, even if its mandate ends before it is over. */
    void keepBounced(Mandate.Monthly rent, ClaimKey key, Claim month) {
        keepOwed(rent.recipient(), key, month);
        if (!isVersion2 && find(rent.recipient(), key).isEmpty()) {
            noteOwedThrough(key.party(), rent, key.month());
        }
    }

    /** For months whose claims have no room. Their mandate's room covers the note. */
    void noteOwedThrough(long debtor, Mandate.Monthly rent, long month) {
        setNote(
                debtor,
                keyOfNote(rent),
                Optional.of(Math.max(month, owedThrough(debtor, rent).orElse(month))));
    }

    /** The same for one of {@link TwinRents} that is held, whose claims would be taken for the other's. */
    void noteTwinOwedThrough(long debtor, Mandate.Monthly rent, long month) {
        setNote(debtor, keyOfNote(rent).withSlot(rent.amount()), Optional.of(month));
    }

    private void setNote(long debtor, ClaimKey key, Optional<Long> month) {
        trees.of(Sorts.OWED_THROUGH, debtor).set(key, month);
        trees.of(Sorts.CLAIMED_THROUGH, key.party()).set(key.withParty(debtor), month);
    }

    Optional<Long> owedThrough(long debtor, Mandate.Monthly rent) {
        return notesOf(debtor, rent).stream().map(Map.Entry::getValue).max(Long::compare);
    }

    void dropOwedThrough(long debtor, Mandate.Monthly rent) {
        notesOf(debtor, rent).forEach(note -> setNote(debtor, note.getKey(), Optional.empty()));
    }

    private List<Map.Entry<ClaimKey, Long>> notesOf(long debtor, Mandate.Monthly rent) {
        if (isVersion2 || !trees.hasAccount(rent.recipient())) {
            return List.of();
        }
        ClaimKey named = keyOfNote(rent);
        return Stream.of(named, named.withSlot(rent.amount()))
                .flatMap(key ->
                        trees.of(Sorts.OWED_THROUGH, debtor).get(key).map(month -> Map.entry(key, month)).stream())
                .toList();
    }

    /** Moves the written months of a rent that ends out of its twin's way. */
    void setApart(long debtor, Mandate.Monthly rent) {
        Mandate.Monthly apart = TwinRents.apart(rent);
        for (Map.Entry<ClaimKey, Claim> each : named(rent.recipient(), keyOf(debtor, rent, 0))) {
            if (each.getKey().isOfRent() && TwinRents.isMonthOf(rent, each.getValue())) {
                list(rent.recipient(), each.getKey(), each.getValue(), false);
                put(
                        rent.recipient(),
                        keyOf(debtor, apart, each.getKey().month()),
                        each.getValue().withName(apart.name()));
            }
        }
    }

    private static ClaimKey keyOfNote(Mandate.Monthly rent) {
        return ClaimKey.of(rent.recipient(), rent.name(), 0);
    }

    /** The caller has seen to the room. */
    void put(long creditor, ClaimKey key, Claim claim) {
        Optional<Claim> before = stored(creditor, key);
        // A mandate's next month is what stops a rent's repeat.
        boolean isKept = claim.isOpen() || !key.isOfRent();
        before.ifPresent(old -> list(creditor, key, old, false));
        if (isKept) {
            accounts.change(creditor, Account::asCreditor);
            list(creditor, key, claim.isOpen() ? claim : claim.endedOn(Claim.dayAt(timeMillis)), true);
        }
        if (isKept && !claim.isOpen()) {
            forgetOldOnesAfter(creditor, key);
        }
        if (!isKept && before.isPresent()) {
            releaseIfQuit(creditor, key.party());
        }
    }

    /** The room of the tenant's mandate, or of a month that is owed, covers the entry. */
    void acceptTenant(long landlord, long tenant) {
        var accepted = trees.of(Sorts.ACCEPTED_TENANTS, landlord);
        if (accepted.get(tenant).isEmpty()) {
            accepted.put(tenant, true);
        }
    }

    /** Forgets a tenant who has no monthly payment to the landlord any more, and owes no month. */
    void releaseIfQuit(long landlord, long tenant) {
        if (trees.hasAccount(landlord)
                && trees.of(Sorts.TENANTS, landlord).get(tenant).isEmpty()
                && trees.of(Sorts.ACCEPTED_TENANTS, landlord).get(tenant).isPresent()
                && !mayOweRent(landlord, tenant)) {
            trees.of(Sorts.ACCEPTED_TENANTS, landlord).set(tenant, Optional.empty());
        }
    }

    private boolean mayOweRent(long landlord, long tenant) {
        List<Map.Entry<ClaimKey, Claim>> some = trees.of(Sorts.CLAIMS, landlord)
                .from(ClaimKey.firstOf(tenant), FEW_CLAIMS, key -> key.party() == tenant)
                .entries();
        return some.size() == FEW_CLAIMS
                || some.stream().anyMatch(claim -> claim.getKey().isOfRent());
    }

    LongStream monthsOwed(Mandate.Monthly rent, long lastMonth) {
        return Months.owed(rent.nextMonth(), lastMonth, version);
    }

    /** Writes down the months that a rent owes through that one, where they have no claim yet, as far as there is room. */
    void accrue(long debtor, Mandate.Monthly rent, long lastMonth) {
        monthsOwed(rent, lastMonth)
                .forEach(month -> keepOwed(
                        rent.recipient(), keyOf(debtor, rent, month), Claim.ofRent(rent.name(), rent.amount(), month)));
    }

    long bytesToAccrue(long debtor, Mandate.Monthly rent, long lastMonth) {
        return unwritten(debtor, rent, lastMonth).length * Prices.of(Claim.ofRent(rent.name(), rent.amount(), 0));
    }

    /** The same as one claim, under the oldest month. That takes less room than the mandate which has ended. */
    void accrueTogether(long debtor, Mandate.Monthly rent, long lastMonth) {
        long[] months = unwritten(debtor, rent, lastMonth);
        if (months.length > 0) {
            long amount = rent.amount() * Math.min(months.length, Long.MAX_VALUE / rent.amount());
            put(rent.recipient(), keyOf(debtor, rent, months[0]), Claim.ofRent(rent.name(), amount, months[0]));
        }
    }

    private long[] unwritten(long debtor, Mandate.Monthly rent, long lastMonth) {
        return monthsOwed(rent, lastMonth)
                .filter(month -> trees.hasAccount(rent.recipient())
                        && find(rent.recipient(), keyOf(debtor, rent, month)).isEmpty())
                .toArray();
    }

    private static ClaimKey keyOf(long debtor, Mandate.Monthly rent, long month) {
        return ClaimKey.of(debtor, rent.name(), ClaimKey.slotOf(month));
    }

    /** Whoever brought a claim about answers for its room: the creditor for an invoice, and the debtor for a rent or a refund. */
    private void list(long creditor, ClaimKey key, Claim claim, boolean isThere) {
        Optional<Claim> value = Optional.of(claim).filter(_ -> isThere);
        trees.of(claim.isOpen() ? Sorts.CLAIMS : Sorts.SETTLED, creditor).set(key, value);
        if (claim.isOpen() && key.party() != ClaimKey.ANYBODY) {
            trees.of(claim.consent() == Claim.Consent.ACCEPTED ? Sorts.DEBTS : Sorts.OFFERS, key.party())
                    .set(key.withParty(creditor), value);
        }
        meter.hold(key.slot() == ClaimKey.INVOICE ? creditor : key.party(), (isThere ? 1 : -1) * Prices.of(claim));
    }

    private void forgetOldOnesAfter(long creditor, ClaimKey key) {
        trees.of(Sorts.SETTLED, creditor).from(key, SETTLED_SAMPLE + 1).entries().stream()
                .filter(old -> isForgotten(creditor, old.getKey(), old.getValue()))
                .forEach(old -> list(creditor, old.getKey(), old.getValue(), false));
    }
}
