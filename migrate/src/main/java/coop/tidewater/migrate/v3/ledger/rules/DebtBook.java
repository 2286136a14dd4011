package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.access.Collected;
import coop.tidewater.migrate.v3.protocol.access.Mandate;
import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.access.Motion;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.claim.Claim;
import coop.tidewater.migrate.v3.protocol.claim.ClaimKey;
import coop.tidewater.migrate.v3.protocol.claim.ClaimReference;
import coop.tidewater.migrate.v3.protocol.state.Account;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What one account owes, as it will stand after the payments that are noted here. Every way of paying asks it first. No debt changes until it
 * is {@linkplain #save saved}.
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
    private final boolean isVersion2;

    /** Each of a batch's rows may be held against sixteen names. */
    private final Map<String, String> folded = new HashMap<>();

    private final Map<Place, Claim> noted = new LinkedHashMap<>();

    /** The open claims of each name that has been looked at. */
    private final Map<Place, SortedMap<ClaimKey, Claim>> open = new HashMap<>();

    private Access access;
    private Collected collected;
    private boolean hasSettledAMonth;
    private boolean hasSettledTooMany;
    private boolean hasEndedApprovals;

    /** Opens the books of one block. */
    record Opener(Records records, ClaimBook claims, AccessRules accessRules, long timeMillis) {
        DebtBook of(long debtor) {
            return of(debtor, records.accounts().get(debtor).orElseThrow().accessAt(timeMillis));
        }

        DebtBook of(long debtor, Access access) {
            return new DebtBook(this, debtor, access);
        }

        /** For an invoice that ends without its debtor's book. */
        void endApprovalsOf(long debtor, long creditor, String name) {
            DebtBook book = of(debtor);
            book.endApprovalsOf(creditor, name);
            book.save();
        }
    }

    private DebtBook(Opener opener, long debtor, Access access) {
        this.accounts = opener.records.accounts();
        this.claims = opener.claims;
        this.accessRules = opener.accessRules;
        this.timeMillis = opener.timeMillis;
        this.isVersion2 = !opener.records.isSince(Version.THIRD);
        this.debtor = debtor;
        this.access = access;
        this.collected = accounts.get(debtor).orElseThrow().collected();
    }

    /**
     * A payment goes to what is owed to its recipient under its reference, the oldest first.
     *
     * @return <em>no such claim</em> if it has nothing to do with any, or else why it cannot be paid
     */
    Verdict pay(long creditor, String reference, long amount) {
        if (reference.isEmpty()) {
            return Verdict.NO_SUCH_CLAIM;
        }
        String name = nameFor(creditor, reference);
        SortedMap<ClaimKey, Claim> owed = payableUnder(creditor, name);
        if (owed.isEmpty()) {
            return whyNothingIsOwed(creditor, name);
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

    /** The same for a run's row. One without a reference bears its run's name, but can pay only a rent, so that wages read no recipient's tree. */
    Verdict payRow(Operation.Transfer row, String run) {
        long creditor = row.recipient();
        if (!row.reference().isEmpty()) {
            return pay(creditor, row.reference(), row.amount());
        }
        settleWith(creditor);
        return rentCalled(run, creditor).isPresent() || (!isVersion2 && hasArrears(creditor, run))
                ? pay(creditor, run, row.amount())
                : ofSettledMonths(creditor, run);
    }

    /** Of a rent that has ended. An earlier row may have paid the last. */
    private boolean hasArrears(long creditor, String name) {
        return claims.owesRent(debtor, creditor, name)
                && payableUnder(creditor, name).keySet().stream().anyMatch(ClaimKey::isOfRent);
    }

    /** Whether such a payment would go to anything that is owed. */
    boolean awaits(Operation.Transfer payment) {
        return !payableUnder(payment.recipient(), nameFor(payment.recipient(), payment.reference()))
                .isEmpty();
    }

    /** Whether a payment of that much would settle all that it can go to. */
    boolean hasLeft(long creditor, String reference, long amount) {
        long rest = amount;
        for (Claim claim : payableUnder(creditor, nameFor(creditor, reference)).values()) {
            rest -= claim.left();
            if (rest < 0) {
                return false;
            }
        }
        return rest == 0;
    }

    /** Whether it is a month of a held rent, which may be a thief's. Only its debtor can make that a debt. */
    boolean isUnconfirmed(long creditor, String name, ClaimKey key) {
        return rentCalled(name, creditor)
                        .filter(Mandate.Monthly::held)
                        .filter(rent ->
                                key.month() > claims.owedThrough(debtor, rent).orElse(-1L))
                        .isPresent()
                && claims.find(creditor, key).isEmpty();
    }

    /** An open one, written down or not. */
    Optional<Claim> find(long creditor, String name, ClaimKey key) {
        settleWith(creditor);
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
        endApprovalsOf(creditor, claim.name());
        if (key.isOfRent()) {
            hasSettledAMonth = true;
            hasSettledTooMany |= !collected.hasRoomIn(key.month()) && Months.isOpen(key.month(), timeMillis);
            collected = isVersion2
                    ? collected.withInVersion2(claim.name(), creditor, key.month())
                    : collected.with(claim.name(), creditor, key.month());
            rentCalled(claim.name(), creditor)
                    .filter(rent -> rent.isDueIn(key.month()))
                    .ifPresent(rent -> {
                        ofName.subMap(key.withSlot(ClaimKey.slotOf(rent.nextMonth())), key)
                                .forEach((passedOver, owed) -> passOver(rent, passedOver, owed));
                        // Version 1 let an account have one payment under two spellings.
                        access = access.withMonthlies(
                                each -> each.amount() == rent.amount() && isCalled(each, rent.name(), creditor)
                                        ? each.notBefore(key.month() + 1)
                                        : each);
                    });
        }
    }

    /** For a debt that has ended. An officer's approval of paying it would stay, and one day help another to pay it again. */
    private void endApprovalsOf(long creditor, String name) {
        if (isVersion2) {
            return;
        }
        for (Access.Vote vote : access.votes()) {
            if (vote.motion() instanceof Motion.Pay pay
                    && pay.recipient() == creditor
                    && names(pay.reference(), name)) {
                access = access.withoutVotesFor(pay);
                hasEndedApprovals = true;
            }
        }
    }

    private boolean names(String reference, String name) {
        return Stream.of(name, ClaimReference.of(name))
                .map(this::fold)
                .anyMatch(plain -> List.of(plain, plain + PaymentName.CHECKED).contains(fold(reference)));
    }

    private void passOver(Mandate.Monthly rent, ClaimKey key, Claim owed) {
        if (isVersion2
                || owed.amount() == rent.amount()
                || TwinRents.of(rent, access).noneMatch(twin -> TwinRents.isMonthOf(twin, owed))) {
            noted.put(new Place(rent.recipient(), key), owed);
        } else {
            String name = TwinRents.apart(rent).name();
            noted.put(
                    new Place(rent.recipient(), ClaimKey.of(debtor, name, key.slot())),
                    Claim.ofRent(name, rent.amount(), key.month()));
        }
    }

    /** Whether any name, to anybody, could be another spelling of a rent that is settled for this month. */
    boolean hasSettledAnUnknownRent() {
        return !isVersion2
                && !collected.marks().isEmpty()
                && Months.openAt(timeMillis).anyMatch(month -> collected.hasUnknownSpelling(month, access));
    }

    /** Whether any name without one of those marks could mean something to {@link #pay}. */
    boolean mayHaveNameBesides(long creditor, List<Long> marks) {
        return access.monthlies()
                        .anyMatch(rent -> rent.recipient() == creditor && !marks.contains(ClaimKey.markOf(rent.name())))
                || (!isVersion2
                        && !collected.marks().isEmpty()
                        && Months.openAt(timeMillis)
                                .anyMatch(month -> collected.explainedBy(access).hasBesides(creditor, month, marks)))
                || claims.mayHaveBesides(creditor, debtor, marks);
    }

    Access access() {
        return access;
    }

    /** Paying whole months, the oldest first, needs none. A month that could not be remembered as settled stays owed until it is over. */
    boolean hasRoom() {
        if (hasSettledTooMany) {
            return false;
        }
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
        }
        if (hasSettledAMonth || hasEndedApprovals) {
            accessRules.store(debtor, access);
        }
    }

    /** Before any of their claims is read. This book's access has the motion already. */
    private void settleWith(long creditor) {
        if (!isVersion2) {
            accessRules.settleRents(debtor, creditor);
        }
    }

    /** The long name that a {@link ClaimReference} stands for. Were it any name, one invoice could be called so that it pays another. */
    private String nameFor(long creditor, String reference) {
        settleWith(creditor);
        OptionalLong mark = isVersion2 ? OptionalLong.empty() : ClaimReference.markIn(reference);
        if (mark.isEmpty()) {
            return reference;
        }
        return Stream.concat(
                        access.monthlies()
                                .filter(rent -> rent.recipient() == creditor)
                                .map(Mandate.Monthly::name),
                        claims.named(creditor, new ClaimKey(debtor, mark.getAsLong(), 0)).stream()
                                .map(written -> written.getValue().name()))
                .filter(name -> ClaimKey.markOf(name) == mark.getAsLong()
                        && !ClaimReference.of(name).equals(name))
                .findFirst()
                .orElse(reference);
    }

    /** A creditor must not catch a rent or a refund with an invoice of its name, and still be owed it. */
    private SortedMap<ClaimKey, Claim> payableUnder(long creditor, String name) {
        Optional<Mandate.Monthly> rent = rentCalled(name, creditor);
        if (rent.isEmpty() && !claims.mayHaveAny(creditor)) {
            return Collections.emptySortedMap();
        }
        ClaimKey named = ClaimKey.of(debtor, name, 0);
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
            rent.ifPresent(found -> claims.monthsOwed(found, Months.latestAt(timeMillis))
                    .forEach(month -> all.put(
                            named.withSlot(ClaimKey.slotOf(month)),
                            Claim.ofRent(found.name(), found.amount(), month))));
            claims.named(creditor, named).forEach(written -> all.put(written.getKey(), written.getValue()));
            return all;
        });
    }

    private Verdict whyNothingIsOwed(long creditor, String name) {
        Optional<Mandate.Monthly> rent = rentCalled(name, creditor);
        Verdict ofMonths = ofSettledMonths(creditor, name);
        if (rent.isEmpty()) {
            return claims.mayHaveAny(creditor)
                    ? ofEndedClaims(creditor, ClaimKey.of(debtor, name, 0), ofMonths)
                    : ofMonths;
        }
        if (isVersion2) {
            long last = rent.get().nextMonth() - 1;
            return Months.isOpen(last, timeMillis) && collected.mayHaveInVersion2(rent.get(), last, access)
                    ? Verdict.ALREADY_PAID
                    : Verdict.NO_SUCH_CLAIM;
        }
        // It has yet to begin. The payment may be meant for its first month, or for one before.
        return ofMonths == Verdict.NO_SUCH_CLAIM ? Verdict.NOT_DUE : ofMonths;
    }

    /** A month stays settled when its mandate ends. While two are open and only the earlier is, a payment may be meant for either. */
    private Verdict ofSettledMonths(long creditor, String name) {
        if (isVersion2
                || collected.marks().isEmpty()
                || !collected.mayHaveAny(creditor, Months.earliestAt(timeMillis))) {
            return Verdict.NO_SUCH_CLAIM;
        }
        LongPredicate isSettled = month -> collected.of(name, creditor, month, access) == Collected.Known.SETTLED;
        if (isSettled.test(Months.latestAt(timeMillis))) {
            return Verdict.ALREADY_PAID;
        }
        return Months.openAt(timeMillis).anyMatch(isSettled) ? Verdict.CANNOT_TELL : Verdict.NO_SUCH_CLAIM;
    }

    private Verdict ofEndedClaims(long creditor, ClaimKey named, Verdict ofMonths) {
        if (ofMonths == Verdict.ALREADY_PAID || wasPaid(creditor, named)) {
            return Verdict.ALREADY_PAID;
        }
        return claims.find(creditor, named.withSlot(ClaimKey.REFUND))
                        .filter(claims::mayBeInherited)
                        .isPresent()
                ? Verdict.CANNOT_TELL
                : ofMonths;
    }

    private boolean wasPaid(long creditor, ClaimKey named) {
        return Stream.of(named.withSlot(ClaimKey.INVOICE), named.withSlot(ClaimKey.REFUND))
                .anyMatch(key -> noted.containsKey(new Place(creditor, key))
                        || claims.find(creditor, key)
                                .filter(ended ->
                                        ended.consent() != Claim.Consent.DECLINED && !claims.mayBeInherited(ended))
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
