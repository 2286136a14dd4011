package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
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
    /** Or a tenant who changed a mandate in every block would hold the list up. Theirs may then show a month that has just been paid. */
    private static final int MAX_READINGS = 4;

    public interface Reader {
        <T> Reading<T> read(Query<T> query);
    }

    /** @param twinsAmount 0, unless version 1 left two rents that differ only in spelling and amount, and so share their keys */
    private record Place(ClaimKey key, long twinsAmount) {
        static final Comparator<Place> ORDER = Comparator.comparing(Place::key).thenComparingLong(Place::twinsAmount);
    }

    private final PartyLists lists;
    private final Rents rents;
    private final long account;

    private Dues(PartyLists lists) {
        this.lists = lists;
        this.rents = new Rents(lists);
        this.account = lists.account();
    }

    public static Dues of(LedgerClient client, long account) {
        return of(client, account, false);
    }

    /** If no node proves a current answer, it goes by the newest. */
    public static Dues ofAnyAge(LedgerClient client, long account) {
        return of(client, account, true);
    }

    /** For planning a payment. It goes by that reading of an account that exists, and reads no short list again that has not changed. */
    public static Dues at(LedgerClient client, long account, Reading<Account> own) {
        return Version1Forms.versionOf(client.verifier()) < Version.FOURTH
                ? ofAnyAge(client, account)
                : of(client.shortLists.readerAt(client, account, own), client.verifier(), account);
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
        return new Dues(new PartyLists(reader, verifier, account, OptionalLong.empty()));
    }

    /** Only those with that account, or with {@link ClaimKey#ANYBODY}. */
    public Dues with(long other) {
        return new Dues(lists.with(other));
    }

    public Schedules schedules() {
        return new Schedules(lists);
    }

    public Rents rents() {
        return rents;
    }

    /**
     * Both are by debtor. Rents run through the month that it is on this device.
     *
     * @param owed with the invoices that are not yet accepted
     * @param promised the rents of those from whom the account has never collected, and who have accepted none of its own. Anybody can set one up
     */
    public record Receivables(List<Due> owed, List<Due> promised) {
        public List<Due> all() {
            return Stream.concat(owed.stream(), promised.stream()).toList();
        }
    }

    public Receivables receivables() {
        List<Due> all = steadily(Sorts.CLAIMS, rents::toIt);
        var accepted = new HashSet<Long>();
        if (!lists.isInVersion1() && all.stream().anyMatch(due -> due.key().isOfRent())) {
            lists.forEach(
                    Sorts.ACCEPTED_TENANTS,
                    lists.party().orElse(0),
                    lists::isMeant,
                    (tenant, _) -> accepted.add(tenant));
        }
        Predicate<Due> isOwed = due -> !due.key().isOfRent() || accepted.contains(due.debtor());
        return new Receivables(
                all.stream().filter(isOwed).toList(),
                all.stream().filter(isOwed.negate()).toList());
    }

    /** Those of the {@link #receivables} that are owed. For a party that is {@linkplain #with named} it gives all, so that a first rent can be collected. */
    public List<Due> owedTo() {
        return lists.party().isPresent()
                ? steadily(Sorts.CLAIMS, rents::toIt)
                : receivables().owed();
    }

    /** By creditor. A month that is partly paid {@linkplain Due#isAhead ahead} is among them. */
    public List<Due> owedBy() {
        return steadily(Sorts.DEBTS, rents::byIt);
    }

    /** The invoices to it that it has not accepted. Anybody can send one. */
    public List<Due> offered() {
        return steadily(Sorts.OFFERS, List::of);
    }

    /** Its invoices, and the refunds to it, that have ended. Before version 4 they were dropped after 400 days. */
    public List<Due> settled() {
        return steadily(Sorts.SETTLED, List::of);
    }

    /** What it owed and is now paid or forgiven, since version 4. Strangers can add to it, so read it {@linkplain #with by party}. */
    public List<Due> paidBy() {
        return lists.version() > Version.THIRD ? steadily(Sorts.PAID, List::of) : List.of();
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
        Reading<Account> own = lists.own();
        long next = Months.at(own.block().timeMillis(), ZoneId.systemDefault()) + 1;
        var coming = new ArrayList<Due>();
        for (Rents.Running each : rents.byIt(own)) {
            long month = each.rent().notBefore(next).nextMonth();
            ClaimKey key = ClaimKey.of(each.party(), each.rent().name(), ClaimKey.slotOf(month));
            boolean isListed = listed.stream()
                    .anyMatch(due ->
                            due.key().equals(key) || (due.isAhead() && due.key().hasNameOf(key)));
            if (!isListed
                    && each.rent().isAgreed(month)
                    && each.rent().month(month).isPresent()) {
                bookAt(own)
                        .flatMap(book -> book.find(
                                new Debt.Month(each.party(), each.rent().name(), month)))
                        .filter(Claim::isOpen)
                        .ifPresent(
                                claim -> coming.add(new Due(each.party(), account, key, claim, each.mandate(), true)));
            }
        }
        return coming;
    }

    /** Those to whom it pays a rent or owes anything. For an account without a tree that takes no read. */
    public Set<Long> creditorsAt(Reading<Account> own) {
        var creditors = new HashSet<Long>();
        rents.byIt(own).forEach(each -> creditors.add(each.party()));
        if (own.value().flatMap(Account::tree).isPresent()) {
            lists.byClaimKey(Sorts.DEBTS).keySet().forEach(key -> creditors.add(key.party()));
        }
        return creditors;
    }

    /** The first row that goes to a creditor and names none of those debts. */
    public OptionalInt firstRowBesideDebts(PaymentRun run) {
        Set<Long> creditors = creditorsAt(lists.own());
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
        return bookAt(lists.own()).flatMap(book -> book.find(debt));
    }

    private Optional<Book> bookAt(Reading<Account> own) {
        Book.Source ownTree = new Book.Source() {
            @Override
            public <K, V> Optional<Map.Entry<K, V>> first(Sort<K, V> sort, long owner, K key) {
                boolean isNew =
                        sort.equals(Sorts.PAID) || sort.equals(Sorts.PAID_LINKS) || sort.equals(Sorts.RENTS_OWED);
                return owner != account || lists.isInVersion1() || (isNew && lists.version() <= Version.THIRD)
                        ? Optional.empty()
                        : lists.reader()
                                .read(new Query.OfEntries<>(sort, owner, key, 1))
                                .value()
                                .flatMap(range -> range.entries().stream().findFirst());
            }
        };
        long timeMillis = own.block().timeMillis();
        return own.value()
                .map(found -> new Book(
                        ownTree, account, found.accessAt(timeMillis), timeMillis, lists.firstSecondOfVersion4()));
    }

    /** The mandates for monthly payments to the account, by payer. */
    public Map<Long, List<Tenancy>> tenants() {
        return mandatesOf(rents.toIt());
    }

    /** Its own, by recipient. */
    public Map<Long, List<Tenancy>> landlords() {
        return mandatesOf(rents.byIt());
    }

    private static Map<Long, List<Tenancy>> mandatesOf(List<Rents.Running> all) {
        return all.stream()
                .filter(each -> each.mandate().isPresent())
                .collect(Collectors.groupingBy(
                        Rents.Running::party,
                        Collectors.mapping(each -> each.mandate().orElseThrow(), Collectors.toList())));
    }

    private static Map<Long, List<Rents.Running>> byParty(List<Rents.Running> all) {
        return all.stream().collect(Collectors.groupingBy(Rents.Running::party));
    }

    /** The rents and the claims are read at different blocks. They fit together for each party whose rents are the same before and after. */
    private List<Due> steadily(Sort<ClaimKey, Claim> sort, Supplier<List<Rents.Running>> readRents) {
        long timeMillis = lists.own().block().timeMillis();
        var all = new TreeMap<Place, Due>(Place.ORDER);
        Map<Long, List<Rents.Running>> running = byParty(readRents.get());
        Predicate<Long> isWanted = _ -> true;
        for (int reading = 1; ; reading++) {
            Map<Long, List<Rents.Running>> before = running;
            Map<Place, Due> dues = read(sort, before, timeMillis);
            Map<Long, List<Rents.Running>> after = reading == MAX_READINGS ? before : byParty(readRents.get());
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
            running = after;
        }
    }

    private Map<Place, Due> read(Sort<ClaimKey, Claim> sort, Map<Long, List<Rents.Running>> running, long timeMillis) {
        long month = Months.at(timeMillis, ZoneId.systemDefault());
        var claims = new ArrayList<Map.Entry<ClaimKey, Claim>>();
        var mandates = new HashMap<ClaimKey, List<Tenancy>>();
        running.forEach((other, own) -> own.forEach(each -> {
            Rent rent = each.rent();
            ClaimKey named = ClaimKey.of(other, rent.name(), 0);
            each.mandate()
                    .ifPresent(mandate -> mandates.computeIfAbsent(named, _ -> new ArrayList<>())
                            .add(mandate));
            rent.months(month)
                    .forEach(owed -> claims.add(Map.entry(named.withSlot(ClaimKey.slotOf(owed)), claimOf(rent, owed))));
        }));
        if (!lists.isInVersion1()) {
            claims.addAll(lists.byClaimKey(sort).entrySet());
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

    /** For a month that the ledger has not written down. Nothing is due before the rent begins. */
    private static Claim claimOf(Rent rent, long month) {
        Claim claim = rent.month(month).orElseThrow();
        Claim.Consent consent = rent.isAgreed(month) ? Claim.Consent.ACCEPTED : Claim.Consent.OFFERED;
        long day = Math.max(claim.day(), rent.steps().getFirst().day());
        return new Claim(claim.name(), claim.amount(), 0, 0, consent, day, claim.secret());
    }
}
