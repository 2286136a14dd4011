package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The one place where a claim is written, so that both parties' trees agree with each other and with what is charged. Keys are the creditor's. */
public final class ClaimBook {
    /** So many records are looked at for each new one, and dropped if they have lapsed. */
    public static final int SWEPT = 4;

    /** No more of a debtor's ended debts to one creditor are held against a sealed transfer. */
    public static final int MAX_ENDED_OF_ONE_PARTY = 256;

    /** No more of one debtor's are searched for a rent. */
    private static final int FEW_CLAIMS = 16;

    /** An invoice, a refund and a century of rent. */
    private static final int MAX_OF_ONE_NAME = 2 + Months.MAX_UNTOUCHED;

    private final Records.Array<Account> accounts;
    private final Trees trees;
    private final Meter meter;
    private final long timeMillis;

    public ClaimBook(Records records, Trees trees, Meter meter, long timeMillis) {
        this.accounts = records.accounts();
        this.trees = trees;
        this.meter = meter;
        this.timeMillis = timeMillis;
    }

    boolean mayHaveAny(long creditor) {
        return accounts.get(creditor).filter(Account::isCreditor).isPresent();
    }

    /** An invoice or a refund, open or ended, or a month that is written down as owed. */
    Optional<Claim> find(long creditor, ClaimKey key) {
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
        return some(creditor, key.withSlot(0), MAX_OF_ONE_NAME);
    }

    /** Of those, the ones up to its slot. It reads no other, since a century of months to come may be written down. */
    List<Map.Entry<ClaimKey, Claim>> namedThrough(long creditor, ClaimKey end) {
        return mayHaveAny(creditor)
                ? trees.of(Sorts.CLAIMS, creditor)
                        .from(end.withSlot(0), MAX_OF_ONE_NAME, key -> end.hasNameOf(key) && key.slot() <= end.slot())
                        .entries()
                : List.of();
    }

    /** Whether one with that key's party and name is open in its slot, or a later one. */
    boolean hasNamedFrom(long creditor, ClaimKey first, Mends mends) {
        return mends.has(Mend.UNCHARGED_READS)
                ? !some(creditor, first, 1).isEmpty()
                : named(creditor, first).stream().anyMatch(open -> open.getKey().slot() >= first.slot());
    }

    private List<Map.Entry<ClaimKey, Claim>> some(long creditor, ClaimKey first, int most) {
        return mayHaveAny(creditor)
                ? trees.of(Sorts.CLAIMS, creditor)
                        .from(first, most, first::hasNameOf)
                        .entries()
                : List.of();
    }

    /** The name with that mark, as far as the two have an open claim or a settled month under it. */
    Stream<String> namesMarked(long debtor, long creditor, long mark, Mends mends) {
        int most = mends.has(Mend.UNCHARGED_READS) ? FEW_CLAIMS : MAX_OF_ONE_NAME;
        var ended = new ClaimKey(creditor, mark, 0);
        return Stream.concat(
                        some(creditor, ended.withParty(debtor), most).stream(),
                        mayHaveAny(creditor)
                                ? trees.of(Sorts.PAID, debtor).from(ended, 1, ended::hasNameOf).entries().stream()
                                : Stream.empty())
                .map(claim -> claim.getValue().name());
    }

    /** The first settled month of that rent, from that month on. Earlier versions left no such records. */
    public OptionalLong firstSettled(long debtor, long creditor, String name, long fromMonth) {
        if (!mayHaveAny(creditor)) {
            return OptionalLong.empty();
        }
        ClaimKey first = ClaimKey.of(creditor, name, ClaimKey.slotOf(Math.max(0, fromMonth)));
        return trees.of(Sorts.PAID, debtor).from(first, 1, first::hasNameOf).entries().stream()
                .mapToLong(month -> month.getKey().month())
                .findFirst();
    }

    /** The debtor's monthly payments to that creditor, as the creditor's tree lists them. */
    public List<Tenancy> tenancies(long debtor, Account record, long creditor) {
        return Tenancy.of(record, creditor, rent -> hasSettledTheMonthBefore(debtor, rent));
    }

    boolean hasSettledTheMonthBefore(long debtor, Mandate.Monthly rent) {
        long month = rent.nextMonth() - 1;
        return firstSettled(debtor, rent.recipient(), rent.name(), month).equals(OptionalLong.of(month));
    }

    /** Whether that payment could go to, or be refused for, a claim whose name it does not list. If there are too many to look at, it could. */
    boolean mayHaveBesides(long debtor, SealedTransfer sealed) {
        long creditor = sealed.recipient();
        Predicate<Map.Entry<ClaimKey, Claim>> isUnlisted =
                claim -> !sealed.otherNames().contains(claim.getKey().mark());
        Predicate<Map.Entry<ClaimKey, Claim>> isMissed = isUnlisted.and(
                ended -> Book.mustBeListed(ended.getKey(), ended.getValue(), sealed.amount(), timeMillis));
        // What ended before version 4 is only in the creditor's tree. The debtor knows it from a statement of 400 days.
        Predicate<Map.Entry<ClaimKey, Claim>> isRecent =
                ended -> !ended.getValue().hasLapsedAt(timeMillis);
        return mayHaveAny(creditor)
                && (mayHave(Sorts.CLAIMS, creditor, debtor, SealedTransfer.MAX_NAMES, isUnlisted)
                        || mayHave(
                                Sorts.RENTS,
                                creditor,
                                debtor,
                                SealedTransfer.MAX_NAMES,
                                rent -> !sealed.otherNames()
                                        .contains(rent.getKey().mark()))
                        || mayHave(Sorts.PAID, debtor, creditor, MAX_ENDED_OF_ONE_PARTY, isMissed)
                        || mayHave(Sorts.SETTLED, creditor, debtor, MAX_ENDED_OF_ONE_PARTY, isMissed.and(isRecent)));
    }

    private <V> boolean mayHave(
            Sort<ClaimKey, V> sort, long owner, long party, int most, Predicate<Map.Entry<ClaimKey, V>> test) {
        Entries.Range<ClaimKey, V> some =
                trees.of(sort, owner).from(ClaimKey.firstOf(party), most, key -> key.party() == party);
        return some.next().isPresent() || some.entries().stream().anyMatch(test);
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

    /** The caller has seen to the room. A month is settled even without any, by at most two records for each mandate. */
    void put(long creditor, ClaimKey key, Claim claim) {
        Optional<Claim> before = remove(creditor, key);
        accounts.change(creditor, Account::asCreditor);
        list(creditor, key, claim.isOpen() ? claim : claim.endedOn(Claim.dayAt(timeMillis)), true);
        if (key.isOfRent() && !claim.isOpen()) {
            dropLapsedMonths(creditor, key);
            before.ifPresent(_ -> releaseIfQuit(creditor, key.party()));
        }
    }

    /** Gives the one that was there. */
    Optional<Claim> remove(long creditor, ClaimKey key) {
        Optional<Claim> before = find(creditor, key);
        before.ifPresent(old -> list(creditor, key, old, false));
        return before;
    }

    /** Removes the open claim of a month that is on record as settled, and says whether there was one. */
    boolean dropIfSettled(long creditor, ClaimKey key) {
        boolean isBoth = key.isOfRent()
                && find(creditor, key).isPresent()
                && trees.of(Sorts.PAID, key.party())
                        .get(key.withParty(creditor))
                        .isPresent();
        if (isBoth) {
            remove(creditor, key);
            releaseIfQuit(creditor, key.party());
        }
        return isBoth;
    }

    /** Removes the claims of months that have not begun, and of which nothing is paid or forgiven. It reads little unless it finds some. */
    void dropUntouchedAhead(long creditor, long debtor, String name) {
        ClaimKey first = ClaimKey.of(debtor, name, ClaimKey.slotOf(Months.latestAt(timeMillis) + 1));
        for (Optional<ClaimKey> next = Optional.of(first).filter(_ -> mayHaveAny(creditor)); next.isPresent(); ) {
            Entries.Range<ClaimKey, Claim> some =
                    trees.of(Sorts.CLAIMS, creditor).from(next.get(), FEW_CLAIMS, first::hasNameOf);
            List<ClaimKey> untouched = some.entries().stream()
                    .filter(month -> month.getValue().left() == month.getValue().amount())
                    .map(Map.Entry::getKey)
                    .toList();
            untouched.forEach(key -> remove(creditor, key));
            next = some.next().filter(_ -> !untouched.isEmpty());
        }
    }

    /** The room of the tenant's mandate, or of a month that is owed, covers the entry. */
    void acceptTenant(long landlord, long tenant) {
        var accepted = trees.of(Sorts.ACCEPTED_TENANTS, landlord);
        if (accepted.get(tenant).isEmpty()) {
            accepted.put(tenant, true);
        }
    }

    /** Forgets a tenant who has no rent with the landlord any more, and owes no month. */
    void releaseIfQuit(long landlord, long tenant) {
        if (trees.hasAccount(landlord)
                && trees.of(Sorts.TENANTS, landlord).get(tenant).isEmpty()
                && trees.of(Sorts.ACCEPTED_TENANTS, landlord).get(tenant).isPresent()
                && !mayHave(Sorts.RENTS, landlord, tenant, 1, _ -> true)
                && !mayHave(
                        Sorts.CLAIMS,
                        landlord,
                        tenant,
                        FEW_CLAIMS,
                        claim -> claim.getKey().isOfRent())) {
            trees.of(Sorts.ACCEPTED_TENANTS, landlord).remove(tenant);
        }
    }

    /** Whoever brought a claim about answers for its room: the creditor for an invoice, and the debtor for a rent or a refund. */
    private void list(long creditor, ClaimKey key, Claim claim, boolean isThere) {
        Optional<Claim> value = Optional.of(claim).filter(_ -> isThere);
        if (claim.isOpen() || !key.isOfRent()) {
            trees.of(claim.isOpen() ? Sorts.CLAIMS : Sorts.SETTLED, creditor).set(key, value);
        }
        if (key.party() != ClaimKey.ANYBODY) {
            Sort<ClaimKey, Claim> open = claim.consent() == Claim.Consent.ACCEPTED ? Sorts.DEBTS : Sorts.OFFERS;
            trees.of(claim.isOpen() ? open : Sorts.PAID, key.party()).set(key.withParty(creditor), value);
        }
        meter.hold(key.slot() == ClaimKey.INVOICE ? creditor : key.party(), (isThere ? 1 : -1) * Prices.of(claim));
    }

    /**
     * No mandate can owe a month that was over before it was granted, so such a month is not paid again without its record. The newest
     * stays, since it shows that the rent has begun.
     */
    private void dropLapsedMonths(long creditor, ClaimKey key) {
        ClaimKey first = key.withParty(creditor).withSlot(ClaimKey.slotOf(0));
        long thisMonth = Months.earliestAt(timeMillis);
        boolean isFull = !hasRoom(key.party(), 1);
        List<Map.Entry<ClaimKey, Claim>> oldest = trees.of(Sorts.PAID, key.party())
                .from(first, SWEPT + 1, first::hasNameOf)
                .entries();
        oldest.subList(0, oldest.size() - 1).stream()
                .filter(old -> old.getKey().month() < thisMonth
                        && (isFull || old.getValue().hasLapsedAt(timeMillis)))
                .forEach(old -> list(creditor, old.getKey().withParty(key.party()), old.getValue(), false));
    }
}
