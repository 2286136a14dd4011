package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What an account is owed and what it owes, proved complete: its claims, and the months of rent that have none yet. It blocks.
 *
 * {@snippet :
 * List<Due> owed = Dues.of(client, landlord).owedTo();
 * outbox.collect(landlord, key, owed.stream().flatMap(due -> due.collection().stream()).toList(), listener);
 * }
 */
public final class Dues {
    /** One party seldom has more. */
    private static final int FEW_ENTRIES = 32;

    /** Or a tenant who changed a mandate in every block would hold the list up. Theirs may then show a month that has just been paid. */
    private static final int MAX_READINGS = 4;

    public interface Reader {
        <T> Reading<T> read(Query<T> query);
    }

    /** @param owedThrough the last month that is owed though the rent is held or has ended, or -1 */
    private record Rent(Tenancy terms, boolean hasEnded, long owedThrough) {
        boolean hasStopped() {
            return hasEnded || terms.held();
        }
    }

    /** @param twinsAmount 0, unless version 1 left two rents that differ only in spelling and amount, and so share their keys */
    private record Place(ClaimKey key, long twinsAmount) {
        static final Comparator<Place> ORDER = Comparator.comparing(Place::key).thenComparingLong(Place::twinsAmount);
    }

    private final Reader reader;
    private final Verifier verifier;
    private final long account;
    private final OptionalLong party;

    private Dues(Reader reader, Verifier verifier, long account, OptionalLong party) {
        this.reader = reader;
        this.verifier = verifier;
        this.account = account;
        this.party = party;
    }

    public static Dues of(LedgerClient client, long account) {
        return of(client, account, false);
    }

    /** If no node proves a current answer, it goes by the newest. */
    public static Dues ofAnyAge(LedgerClient client, long account) {
        return of(client, account, true);
    }

    private static Dues of(LedgerClient client, long account, boolean mayBeOld) {
        Reader reader = new Reader() {
            @Override
            public <T> Reading<T> read(Query<T> query) {
                return (mayBeOld ? client.readNewest(query) : client.read(query)).join();
            }
        };
        return of(reader, client.verifier(), account);
    }

    /** For a caller that has a policy of its own for old answers. */
    public static Dues of(Reader reader, Verifier verifier, long account) {
        return new Dues(reader, verifier, account, OptionalLong.empty());
    }

    /** Only those with that account, or with {@link ClaimKey#ANYBODY}. */
    public Dues with(long other) {
        return new Dues(reader, verifier, account, OptionalLong.of(other));
    }

    /**
     * Both are by debtor. Rents run through the month that it is on this device.
     *
     * @param owed with the invoices that are not yet accepted
     * @param promised the rents of those from whom the account has never collected. Anybody can set one up
     */
    public record Receivables(List<Due> owed, List<Due> promised) {
        public List<Due> all() {
            return Stream.concat(owed.stream(), promised.stream()).toList();
        }
    }

    public Receivables receivables() {
        List<Due> all = steadily(Sorts.CLAIMS, this::rentsToIt);
        var accepted = new HashSet<Long>();
        if (!isInVersion1() && all.stream().anyMatch(due -> due.key().isOfRent())) {
            forEach(Sorts.ACCEPTED_TENANTS, party.orElse(0), this::isMeant, (tenant, _) -> accepted.add(tenant));
        }
        Predicate<Due> isOwed = due -> !due.key().isOfRent() || accepted.contains(due.debtor());
        return new Receivables(
                all.stream().filter(isOwed).toList(),
                all.stream().filter(isOwed.negate()).toList());
    }

    /** Those of the {@link #receivables} that are owed. For a party that is {@linkplain #with named} it gives all, so that a first rent can be collected. */
    public List<Due> owedTo() {
        return party.isPresent()
                ? steadily(Sorts.CLAIMS, this::rentsToIt)
                : receivables().owed();
    }

    /** By creditor. A month that is partly paid {@linkplain Due#isAhead ahead} is among them. */
    public List<Due> owedBy() {
        return steadily(Sorts.DEBTS, this::ownRents);
    }

    /** The invoices to it that it has not accepted. Anybody can send one. */
    public List<Due> offered() {
        return steadily(Sorts.OFFERS, Map::of);
    }

    /** Its invoices, and the refunds to it, that have ended. Before version 4 they were dropped after 400 days. */
    public List<Due> settled() {
        return steadily(Sorts.SETTLED, Map::of);
    }

    /** What it owed and is now paid or forgiven, since version 4. Strangers can add to it, so read it {@linkplain #with by party}. */
    public List<Due> paidBy() {
        return version() > Version.THIRD ? steadily(Sorts.PAID, Map::of) : List.of();
    }

    /** What a payment to the party that is {@linkplain #with named} could be for. */
    public Payables payables() {
        // In this order, an invoice that is accepted meanwhile is in one of the lists.
        List<Due> invoices = offered();
        List<Due> owed = owedBy();
        Map<Boolean, List<Due>> byConsent = Stream.of(owed, comingMonths(owed), invoices)
                .flatMap(List::stream)
                .collect(Collectors.partitioningBy(due -> due.claim().consent() == Claim.Consent.ACCEPTED));
        return new Payables(byConsent.getOrDefault(true, List.of()), byConsent.getOrDefault(false, List.of()));
    }

    /** Of each rent, the first month after this device's that is not settled, unless that is listed already. */
    private List<Due> comingMonths(List<Due> listed) {
        Reading<Account> own = reader.read(new Query.OfAccount(account));
        long next = Months.at(own.block().timeMillis(), ZoneId.systemDefault()) + 1;
        var coming = new ArrayList<Due>();
        landlordsIn(own)
                .forEach((landlord, rents) -> rents.stream()
                        .filter(rent -> !rent.held())
                        .forEach(rent -> {
                            long month = Math.max(next, rent.nextMonth());
                            ClaimKey key = ClaimKey.of(landlord, rent.name(), ClaimKey.slotOf(month));
                            if (listed.stream()
                                    .noneMatch(due -> due.key().equals(key)
                                            || (due.isAhead() && due.key().hasNameOf(key)))) {
                                bookAt(own)
                                        .flatMap(book -> book.find(new Debt.Month(
                                                landlord, rent.name(), Months.number(Months.named(month)))))
                                        .filter(Claim::isOpen)
                                        .ifPresent(claim -> coming.add(
                                                new Due(landlord, account, key, claim, Optional.of(rent), true)));
                            }
                        }));
        return coming;
    }

    /** Those to whom it pays a rent or owes anything. For an account without a tree that takes no read. */
    public Set<Long> creditorsAt(Reading<Account> own) {
        var creditors = new HashSet<Long>();
        own.value().flatMap(Account::extended).stream()
                .flatMap(Access::monthlies)
                .map(Mandate.Monthly::recipient)
                .filter(this::isMeant)
                .forEach(creditors::add);
        if (own.value().flatMap(Account::tree).isPresent()) {
            byClaimKey(Sorts.DEBTS).keySet().forEach(key -> creditors.add(key.party()));
        }
        return creditors;
    }

    /** The first row that goes to a creditor and names none of those debts. */
    public OptionalInt firstRowBesideDebts(PaymentRun run) {
        Set<Long> creditors = creditorsAt(reader.read(new Query.OfAccount(account)));
        var payables = new HashMap<Long, Payables>();
        return IntStream.range(0, creditors.isEmpty() ? 0 : run.rows().size())
                .filter(place -> {
                    Operation.Transfer row = run.rows().get(place);
                    if (!creditors.contains(row.recipient())) {
                        return false;
                    }
                    Payables owed = payables.computeIfAbsent(
                            row.recipient(), payee -> with(payee).payables());
                    // The ledger pays or leaves out a row that names a rent. One without a reference bears the run's
                    // name.
                    String shown = row.reference().isEmpty() ? run.id().name() : row.reference();
                    return owed.needsChoice(row.reference())
                            && owed.all().noneMatch(due -> due.key().isOfRent() && due.isCalled(shown));
                })
                .findFirst();
    }

    /** How a debt of the account stands, as the ledger would judge it. Empty if there is none in the account's own records. */
    public Optional<Claim> find(Debt debt) {
        return bookAt(reader.read(new Query.OfAccount(account))).flatMap(book -> book.find(debt));
    }

    private Optional<Book> bookAt(Reading<Account> own) {
        Book.Source ownTree = new Book.Source() {
            @Override
            public <K, V> Optional<Map.Entry<K, V>> first(Sort<K, V> sort, long owner, K key) {
                boolean isNew = sort.equals(Sorts.PAID) || sort.equals(Sorts.PAID_LINKS);
                return owner != account || isInVersion1() || (isNew && version() <= Version.THIRD)
                        ? Optional.empty()
                        : reader.read(new Query.OfEntries<>(sort, owner, key, 1))
                                .value()
                                .flatMap(range -> range.entries().stream().findFirst());
            }
        };
        long timeMillis = own.block().timeMillis();
        return own.value()
                .map(found ->
                        new Book(ownTree, account, found.accessAt(timeMillis), timeMillis, firstSecondOfVersion4()));
    }

    private long firstSecondOfVersion4() {
        return verifier.lineage()
                .map(known -> known.firstSecondOf(Version.FOURTH))
                .orElse(0L);
    }

    /** The monthly payments to the account, by payer. */
    public Map<Long, List<Tenancy>> tenants() {
        var all = new HashMap<Long, List<Tenancy>>();
        presentTenants()
                .forEach((payer, rents) -> rents.stream()
                        .filter(rent -> !rent.hasEnded)
                        .forEach(rent -> all.computeIfAbsent(payer, _ -> new ArrayList<>())
                                .add(rent.terms)));
        return all;
    }

    /** When a tenant's pending motion will next change these lists, without any action. */
    public OptionalLong nextChangeMillis() {
        long timeMillis = timeMillis();
        return stops().values().stream()
                .mapToLong(RentStop::dueMillis)
                .filter(dueMillis -> dueMillis > timeMillis)
                .min();
    }

    private Map<ClaimKey, RentStop> stops() {
        return version() >= Version.FOURTH ? byClaimKey(Sorts.RENT_STOPS) : Map.of();
    }

    private long timeMillis() {
        return reader.read(new Query.OfAccount(account)).block().timeMillis();
    }

    private Map<Long, List<Rent>> presentTenants() {
        Map<Long, List<Rent>> rents = asRents(listedTenants());
        Map<ClaimKey, RentStop> stops = rents.isEmpty() ? Map.of() : stops();
        long timeMillis = stops.isEmpty() ? 0 : timeMillis();
        rents.forEach((payer, own) -> own.replaceAll(rent -> {
            RentStop stop = stops.get(ClaimKey.of(payer, rent.terms.name(), 0));
            return stop == null || stop.dueMillis() > timeMillis ? rent : stopped(rent.terms, stop);
        }));
        return rents;
    }

    private Map<Long, List<Tenancy>> listedTenants() {
        var all = new HashMap<Long, List<Tenancy>>();
        if (party.isEmpty()) {
            forEach(Sorts.TENANTS, 0L, _ -> true, all::put);
        } else if (party.getAsLong() != ClaimKey.ANYBODY) {
            long payer = party.getAsLong();
            Optional<List<Tenancy>> rents = isInVersion1()
                    ? reader.read(new Query.OfAccount(payer)).value().map(found -> Tenancy.of(found, account))
                    : reader.read(new Query.OfEntry<>(Sorts.TENANTS, account, payer))
                            .value();
            rents.filter(found -> !found.isEmpty()).ifPresent(found -> all.put(payer, found));
        }
        return all;
    }

    /** Its own monthly payments, by recipient. */
    public Map<Long, List<Tenancy>> landlords() {
        return landlordsIn(reader.read(new Query.OfAccount(account)));
    }

    private Map<Long, List<Tenancy>> landlordsIn(Reading<Account> own) {
        var all = new HashMap<Long, List<Tenancy>>();
        own.value().ifPresent(found -> {
            Access access = found.accessAt(own.block().timeMillis());
            access.monthlies()
                    .map(Mandate.Monthly::recipient)
                    .filter(this::isMeant)
                    .forEach(recipient -> all.put(recipient, Tenancy.of(found.withAccess(access), recipient)));
        });
        return all;
    }

    private Map<Long, List<Rent>> rentsToIt() {
        return withNotes(Sorts.CLAIMED_THROUGH, presentTenants());
    }

    /** A motion whose time has come may have stopped some. Their months get claims only with the account's next action. */
    private Map<Long, List<Rent>> ownRents() {
        Reading<Account> own = reader.read(new Query.OfAccount(account));
        var rents = new HashMap<Long, List<Rent>>();
        own.value()
                .ifPresent(found -> found.extended()
                        .ifPresent(stored -> stored.monthlies()
                                .filter(mandate -> isMeant(mandate.recipient()))
                                .forEach(mandate -> {
                                    Tenancy terms = Tenancy.of(mandate, found, false);
                                    rents.computeIfAbsent(mandate.recipient(), _ -> new ArrayList<>())
                                            .add(RentStop.of(mandate, stored)
                                                    .filter(stop -> stop.dueMillis()
                                                            <= own.block().timeMillis())
                                                    .map(stop -> stopped(terms, stop))
                                                    .orElseGet(() -> new Rent(terms, false, -1)));
                                })));
        return withNotes(Sorts.OWED_THROUGH, rents);
    }

    /** Since version 4 the running month stays owed. If that may be a held rent's first, it is listed as held until the ledger has said. */
    private Rent stopped(Tenancy terms, RentStop stop) {
        long month = Months.earliestAt(stop.dueMillis());
        boolean keepsIt = version() >= Version.FOURTH
                && stop.dueMillis() / 1000 >= firstSecondOfVersion4()
                && (stop.ends() || terms.nextMonth() < month || terms.hasBegun());
        return new Rent(terms.onHold(), stop.ends(), terms.held() ? -1 : keepsIt ? month : month - 1);
    }

    private static Map<Long, List<Rent>> asRents(Map<Long, List<Tenancy>> tenancies) {
        var rents = new HashMap<Long, List<Rent>>();
        tenancies.forEach((other, all) -> all.forEach(
                terms -> rents.computeIfAbsent(other, _ -> new ArrayList<>()).add(new Rent(terms, false, -1))));
        return rents;
    }

    /** Where a tenant had no room for claims, the ledger has noted only the last month. */
    private Map<Long, List<Rent>> withNotes(Sort<ClaimKey, Long> sort, Map<Long, List<Rent>> rents) {
        if (version() >= Version.THIRD
                && rents.values().stream().flatMap(List::stream).anyMatch(Rent::hasStopped)) {
            Map<ClaimKey, Long> notes = byClaimKey(sort);
            rents.forEach((other, between) -> between.replaceAll(rent -> {
                ClaimKey named = ClaimKey.of(other, rent.terms.name(), 0);
                long noted = Math.max(
                        notes.getOrDefault(named, -1L), notes.getOrDefault(named.withSlot(rent.terms.amount()), -1L));
                return new Rent(rent.terms, rent.hasEnded, Math.max(rent.owedThrough, noted));
            }));
        }
        return rents;
    }

    /** The rents and the claims are read at different blocks. They fit together for each party whose rents are the same before and after. */
    private List<Due> steadily(Sort<ClaimKey, Claim> sort, Supplier<Map<Long, List<Rent>>> readRents) {
        long timeMillis = timeMillis();
        var all = new TreeMap<Place, Due>(Place.ORDER);
        Map<Long, List<Rent>> rents = readRents.get();
        Predicate<Long> isWanted = _ -> true;
        for (int reading = 1; ; reading++) {
            Map<Long, List<Rent>> before = rents;
            Map<Place, Due> dues = read(sort, before, timeMillis);
            Map<Long, List<Rent>> after = reading == MAX_READINGS ? before : readRents.get();
            Set<Long> unsteady = Stream.concat(before.keySet().stream(), after.keySet().stream())
                    .filter(isWanted.and(other -> !Objects.equals(before.get(other), after.get(other))))
                    .collect(Collectors.toSet());
            Predicate<Long> isKept = isWanted.and(other -> !unsteady.contains(other));
            dues.keySet().removeIf(place -> !isKept.test(place.key.party()));
            all.putAll(dues);
            if (unsteady.isEmpty()) {
                return List.copyOf(all.values());
            }
            isWanted = unsteady::contains;
            rents = after;
        }
    }

    private Map<Place, Due> read(Sort<ClaimKey, Claim> sort, Map<Long, List<Rent>> rents, long timeMillis) {
        long month = Months.at(timeMillis, ZoneId.systemDefault());
        var claims = new ArrayList<Map.Entry<ClaimKey, Claim>>();
        var mandates = new HashMap<ClaimKey, List<Tenancy>>();
        rents.forEach((other, own) -> own.forEach(rent -> {
            Tenancy terms = rent.terms;
            ClaimKey named = ClaimKey.of(other, terms.name(), 0);
            if (!rent.hasEnded) {
                mandates.computeIfAbsent(named, _ -> new ArrayList<>()).add(terms);
            }
            // One that is held may be a thief's. Its payer has yet to agree to its later months.
            Months.owed(terms.nextMonth(), rent.hasEnded ? rent.owedThrough : month)
                    .forEach(owed -> claims.add(Map.entry(
                            named.withSlot(ClaimKey.slotOf(owed)),
                            Claim.ofRent(terms.name(), terms.amount(), owed)
                                    .withConsent(
                                            terms.held() && owed > rent.owedThrough
                                                    ? Claim.Consent.OFFERED
                                                    : Claim.Consent.ACCEPTED))));
        }));
        if (!isInVersion1()) {
            claims.addAll(byClaimKey(sort).entrySet());
        }
        boolean isCreditor = sort.equals(Sorts.CLAIMS) || sort.equals(Sorts.SETTLED);
        var dues = new HashMap<Place, Due>();
        for (Map.Entry<ClaimKey, Claim> each : claims) {
            ClaimKey key = each.getKey();
            Claim claim = each.getValue();
            List<Tenancy> named = key.isOfRent() ? mandates.getOrDefault(key.withSlot(0), List.of()) : List.of();
            boolean hasTwins = named.stream()
                    .anyMatch(rent -> rent.amount() != named.getFirst().amount());
            dues.put(
                    new Place(key, hasTwins ? claim.amount() : 0),
                    new Due(
                            isCreditor ? account : key.party(),
                            isCreditor ? key.party() : account,
                            key,
                            claim,
                            named.stream().reduce((first, next) -> first.name().equals(claim.name()) ? first : next),
                            key.isOfRent() && key.month() > Months.latestAt(timeMillis)));
        }
        return dues;
    }

    private <V> Map<ClaimKey, V> byClaimKey(Sort<ClaimKey, V> sort) {
        var all = new HashMap<ClaimKey, V>();
        forEach(sort, ClaimKey.firstOf(party.orElse(ClaimKey.ANYBODY)), key -> isMeant(key.party()), all::put);
        return all;
    }

    private <K, V> void forEach(Sort<K, V> sort, K first, Predicate<K> isWanted, BiConsumer<K, V> visitor) {
        int limit = party.isPresent() ? FEW_ENTRIES : Query.OfEntries.MAX_LIMIT;
        for (Optional<K> next = Optional.of(first); next.isPresent(); ) {
            Optional<Entries.Range<K, V>> part = reader.read(new Query.OfEntries<>(sort, account, next.get(), limit))
                    .value();
            part.stream()
                    .flatMap(range -> range.entries().stream())
                    .filter(entry -> isWanted.test(entry.getKey()))
                    .forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
            next = part.flatMap(Entries.Range::next).filter(isWanted);
        }
    }

    private boolean isMeant(long other) {
        return party.orElse(other) == other;
    }

    private int version() {
        return Version1Forms.versionOf(verifier);
    }

    /** It has no claims, and shows any account. */
    private boolean isInVersion1() {
        return Version1Forms.isInVersion1(verifier);
    }
}
