package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Rent;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One account's payments that give only a reference, such as transfers and rows. Each goes to what is owed under that name, the oldest
 * first, and never to a month that has not begun. Each sees those before it, but no debt changes until they are {@linkplain #save saved}.
 */
final class PaymentsByName {
    private record Place(long creditor, ClaimKey key) {}

    private final DebtBook debts;
    private final ClaimBook claims;
    private final LostRecords lost;
    private final long payer;
    private final long timeMillis;
    private final List<Mandate.Monthly> rents;

    /** Each of a batch's rows may be held against sixteen names. */
    private final Map<String, String> folded = new HashMap<>();

    private final Map<Place, Claim> paid = new LinkedHashMap<>();

    /** The open claims of each name that has been looked at. */
    private final Map<Place, SortedMap<ClaimKey, Claim>> open = new HashMap<>();

    /** The names of which a month that is not over has been settled here. */
    private final Set<Place> paidUp = new HashSet<>();

    PaymentsByName(DebtBook debts, LostRecords lost, long payer) {
        this.debts = debts;
        this.claims = debts.claims();
        this.lost = lost;
        this.payer = payer;
        this.timeMillis = debts.timeMillis();
        this.rents = debts.accessOf(payer).monthlies().toList();
    }

    /** @return <em>no such claim</em> if the reference is no debt's name, or else whether it can be paid */
    Verdict pay(Operation.Transfer payment) {
        return payment.reference().isEmpty()
                ? Verdict.NO_SUCH_CLAIM
                : pay(payment.recipient(), nameFor(payment.recipient(), payment.reference()), payment.amount());
    }

    private Verdict pay(long creditor, String name, long amount) {
        SortedMap<ClaimKey, Claim> owed = payableUnder(creditor, name);
        if (owed.isEmpty()) {
            return whyNothingIsOwed(creditor, name);
        }
        var parts = new TreeMap<ClaimKey, Claim>();
        long rest = amount;
        for (Map.Entry<ClaimKey, Claim> each : owed.entrySet()) {
            long part = Math.min(rest, each.getValue().left());
            parts.put(each.getKey(), each.getValue().withPayment(part));
            rest -= part;
            if (rest == 0) {
                parts.forEach((key, claim) -> note(creditor, key, claim));
                return Verdict.DONE;
            }
        }
        return Verdict.BEYOND_CLAIM;
    }

    /** The same for a run's row. One without a reference bears its run's name, but can pay only a rent, so that wages read no recipient's tree. */
    Verdict payRow(Operation.Transfer row, String run) {
        long creditor = row.recipient();
        if (!row.reference().isEmpty()) {
            return pay(row);
        }
        debts.accessRules().settleRents(payer, creditor);
        if (rentCalled(run, creditor).isPresent() || hasArrears(creditor, run)) {
            return pay(creditor, run, row.amount());
        }
        return isPaidUp(creditor, run) ? Verdict.ALREADY_PAID : Verdict.NO_SUCH_CLAIM;
    }

    /** Of a rent that has ended. An earlier row may have paid the last. */
    private boolean hasArrears(long creditor, String name) {
        return claims.owesRent(payer, creditor, name)
                && payableUnder(creditor, name).keySet().stream().anyMatch(ClaimKey::isOfRent);
    }

    /** All that a payment with its recipient and reference could go to. It stops at the largest long. */
    long owedUnder(Operation.Transfer payment) {
        return payment.reference().isEmpty()
                ? 0
                : leftOf(payableUnder(payment.recipient(), nameFor(payment.recipient(), payment.reference())));
    }

    /** The same with the debts of other kinds, to which it would go once those are paid. */
    long owedInAllUnder(Operation.Transfer payment) {
        long creditor = payment.recipient();
        String name = nameFor(creditor, payment.reference());
        return leftOf(openUnder(creditor, ClaimKey.of(payer, name, 0), rentCalled(name, creditor)));
    }

    private static long leftOf(SortedMap<ClaimKey, Claim> debts) {
        return debts.values().stream()
                .mapToLong(Claim::left)
                .reduce(0, (sum, left) -> sum + Math.min(left, Long.MAX_VALUE - sum));
    }

    /** Whether any name that it does not list could mean something to {@link #pay}. */
    boolean mayHaveNameBesides(SealedTransfer sealed) {
        long creditor = sealed.recipient();
        List<Long> marks = sealed.otherNames();
        debts.accessRules().settleRents(payer, creditor);
        return rents.stream()
                        .anyMatch(rent -> rent.recipient() == creditor && !marks.contains(ClaimKey.markOf(rent.name())))
                || lost.hasCollectedBesides(payer, creditor, marks)
                || claims.mayHaveBesides(payer, sealed);
    }

    /** The room that they need, for months that are paid in part. */
    long bytes() {
        return paid.entrySet().stream()
                .mapToLong(each -> debts.bytesToWrite(each.getKey().creditor, each.getKey().key, each.getValue()))
                .sum();
    }

    void save() {
        paid.forEach((place, claim) -> debts.put(place.creditor, place.key, claim));
    }

    private void note(long creditor, ClaimKey key, Claim claim) {
        var name = new Place(creditor, key.withSlot(0));
        paid.put(new Place(creditor, key), claim);
        Objects.requireNonNull(open.get(name)).compute(key, (_, _) -> claim.isOpen() ? claim : null);
        if (!claim.isOpen() && key.isOfRent() && key.month() >= Months.earliestAt(timeMillis)) {
            paidUp.add(name);
        }
    }

    /** The long name that a {@link ClaimReference} stands for. Were it any name, one invoice could be called so that it pays another. */
    private String nameFor(long creditor, String reference) {
        debts.accessRules().settleRents(payer, creditor);
        OptionalLong mark = ClaimReference.markIn(reference);
        if (mark.isEmpty()) {
            return reference;
        }
        return Stream.of(
                        rents.stream()
                                .filter(rent -> rent.recipient() == creditor)
                                .map(Mandate.Monthly::name),
                        debts.rents().recorded(payer, new ClaimKey(creditor, mark.getAsLong(), 0)).stream()
                                .map(Rent::name),
                        claims.namesMarked(payer, creditor, mark.getAsLong(), debts.mends()))
                .flatMap(names -> names)
                .filter(name -> ClaimKey.markOf(name) == mark.getAsLong()
                        && !ClaimReference.of(name).equals(name))
                .findFirst()
                .orElse(reference);
    }

    /** A creditor must not catch a rent or a refund with an invoice of its name, and still be owed it. */
    private SortedMap<ClaimKey, Claim> payableUnder(long creditor, String name) {
        Optional<Rent> rent = rentCalled(name, creditor);
        if (rent.isEmpty() && !claims.mayHaveAny(creditor)) {
            return Collections.emptySortedMap();
        }
        ClaimKey named = ClaimKey.of(payer, name, 0);
        SortedMap<ClaimKey, Claim> all =
                open.computeIfAbsent(new Place(creditor, named), _ -> openUnder(creditor, named, rent));
        SortedMap<ClaimKey, Claim> months = all.tailMap(named.withSlot(ClaimKey.slotOf(0)));
        if (rent.isPresent() || !months.isEmpty()) {
            return months;
        }
        var accepted = new TreeMap<>(all);
        accepted.values().removeIf(claim -> claim.consent() != Claim.Consent.ACCEPTED);
        return accepted.isEmpty() ? all : accepted;
    }

    private SortedMap<ClaimKey, Claim> openUnder(long creditor, ClaimKey named, Optional<Rent> rent) {
        long lastMonth = Months.latestAt(timeMillis);
        var all = new TreeMap<ClaimKey, Claim>();
        rent.ifPresent(found -> found.months(lastMonth)
                .forEach(month -> all.put(
                        named.withSlot(ClaimKey.slotOf(month)),
                        found.month(month).orElseThrow())));
        claims.namedThrough(creditor, named.withSlot(ClaimKey.slotOf(lastMonth))).stream()
                .filter(written -> !debts.rents().dropIfSettled(creditor, written.getKey()))
                .forEach(written -> all.put(written.getKey(), written.getValue()));
        return all;
    }

    private Verdict whyNothingIsOwed(long creditor, String name) {
        if (isPaidUp(creditor, name)) {
            return Verdict.ALREADY_PAID;
        }
        if (rentCalled(name, creditor).isPresent()) {
            return Verdict.NOT_DUE;
        }
        if (!claims.mayHaveAny(creditor)) {
            return Verdict.NO_SUCH_CLAIM;
        }
        ClaimKey named = ClaimKey.of(payer, name, 0);
        if (lost.doubtsRefundOf(payer, named.withParty(creditor))) {
            return Verdict.CANNOT_TELL;
        }
        boolean wasPaid = Stream.of(named.withSlot(ClaimKey.INVOICE), named.withSlot(ClaimKey.REFUND))
                .anyMatch(key -> paid.containsKey(new Place(creditor, key))
                        || claims.find(creditor, key)
                                .filter(ended -> ended.consent() != Claim.Consent.DECLINED)
                                .isPresent());
        return wasPaid ? Verdict.ALREADY_PAID : Verdict.NO_SUCH_CLAIM;
    }

    /** Whether a month that is not over is settled. It stays so when its mandate ends. */
    private boolean isPaidUp(long creditor, String name) {
        return (!paidUp.isEmpty() && paidUp.contains(new Place(creditor, ClaimKey.of(payer, name, 0))))
                || claims.firstSettled(payer, creditor, name, Months.earliestAt(timeMillis))
                        .isPresent()
                || lost.hasCollected(payer, creditor, name);
    }

    private Optional<Rent> rentCalled(String name, long creditor) {
        for (Mandate.Monthly mandate : rents) {
            if (mandate.recipient() == creditor && fold(mandate.name()).equals(fold(name))) {
                return repairedRent(name, creditor, Optional.of(mandate));
            }
        }
        return claims.mayHaveAny(creditor) ? repairedRent(name, creditor, Optional.empty()) : Optional.empty();
    }

    private Optional<Rent> repairedRent(String name, long creditor, Optional<Mandate.Monthly> mandate) {
        debts.rents().repair(payer, creditor, name, mandate);
        return debts.rents().find(payer, creditor, name, mandate);
    }

    private String fold(String name) {
        return folded.computeIfAbsent(name, PaymentName::fold);
    }
}
