package coop.tidewater.ledger;

import coop.tidewater.protocol.claim.Claim.Consent;
import coop.tidewater.protocol.crypto.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that one account owes another under one name, as the comment on protocol.claim tells it. It has no quota, and keeps every month. */
final class ModelTab {
    private static final int REMEMBERED_DAYS = 400;

    /** An invoice, a refund or a month of rent. */
    static final class Debt {
        long amount;
        long paid;
        long forgiven;
        long lastChangeDay;
        Consent consent = Consent.ACCEPTED;
        /** Of a month: it stays owed if its mandate ends. */
        boolean isFirm;
        /** Of an invoice's link. */
        int secret;

        Debt(long amount) {
            this.amount = amount;
        }

        long left() {
            return consent == Consent.DECLINED ? 0 : amount - paid - forgiven;
        }

        boolean isOpen() {
            return left() > 0;
        }

        boolean isSettled() {
            return paid + forgiven == amount;
        }

        void touch(long nowMillis) {
            isFirm = true;
            lastChangeDay = Duration.ofMillis(nowMillis).toDays();
        }

        boolean isForgottenAt(long nowMillis) {
            return !isOpen() && Duration.ofMillis(nowMillis).toDays() - lastChangeDay > REMEMBERED_DAYS;
        }

        @Override
        public String toString() {
            return "%d-%d-%d%s".formatted(amount, paid, forgiven, consent == Consent.ACCEPTED ? "" : " " + consent);
        }
    }

    /** A monthly mandate. */
    static final class Rent {
        static final long NOT_HELD = Long.MAX_VALUE;

        final long amount;
        final long firstMonth;
        PublicKey key;
        /** The first month that was not over when it was held. */
        long heldFrom = NOT_HELD;

        Rent(PublicKey key, long amount, long firstMonth) {
            this.key = key;
            this.amount = amount;
            this.firstMonth = firstMonth;
        }

        boolean isHeld() {
            return heldFrom != NOT_HELD;
        }

        @Override
        public String toString() {
            return amount + " from " + firstMonth + (isHeld() ? ", held from " + heldFrom : "");
        }
    }

    final long debtor;
    final long creditor;
    final String name;
    private long lastOpenMonth = Long.MAX_VALUE;

    /** One that has not begun is here only once a part of it is paid. */
    final TreeMap<Long, Debt> months = new TreeMap<>();
    // Each of these is null while there is none.
    Rent rent;
    Debt invoice;
    Debt refund;
    /** Even if it is forgotten. */
    Debt lastRefund;

    Debt lastInvoice;

    private Debt invoiceInDoubt;

    ModelTab(long debtor, long creditor, String name) {
        this.debtor = debtor;
        this.creditor = creditor;
        this.name = name;
    }

    /** The oldest month that has not ended everywhere. */
    static long firstOpenMonth(long millis) {
        return monthAt(millis, -12);
    }

    /** The newest month that has begun anywhere. */
    static long lastOpenMonth(long millis) {
        return monthAt(millis, 14);
    }

    private static long monthAt(long millis, int offsetHours) {
        var time = Instant.ofEpochMilli(millis).atOffset(ZoneOffset.ofHours(offsetHours));
        return 12L * (time.getYear() - 1970) + time.getMonthValue() - 1;
    }

    /** @param reverse what the creditor owes the debtor under this name */
    void passTo(long nowMillis, ModelTab reverse, boolean forgets) {
        lastOpenMonth = lastOpenMonth(nowMillis);
        if (rent != null) {
            for (long month = rent.firstMonth, last = lastOpenMonth(nowMillis); month <= last; month++) {
                months.computeIfAbsent(month, _ -> new Debt(rent.amount));
            }
        }
        if (forgets && invoice != null && invoice.isForgottenAt(nowMillis)) {
            invoice = null;
        }
        if (forgets
                && refund != null
                && refund.isForgottenAt(nowMillis)
                && (reverse.invoice == null || reverse.invoice.isForgottenAt(nowMillis))) {
            refund = null;
        }
    }

    void endVersion2(long nowMillis, ModelTab reverse) {
        invoiceInDoubt = lastRefund != null && lastRefund.isForgottenAt(nowMillis) ? reverse.invoice : null;
    }

    /** Version 4 remembers what the trees still held. It doubts only the refunds that an older version may have dropped. */
    void endVersion3(long nowMillis, ModelTab reverse, boolean wasVersion2Long) {
        Debt billed = reverse.invoice;
        boolean mayLackIt = billed != null
                && billed.paid > 0
                && (refund == null || refund.isForgottenAt(nowMillis))
                && (wasVersion2Long || billed.isForgottenAt(nowMillis));
        invoiceInDoubt = mayLackIt ? billed : invoiceInDoubt;
    }

    /** Whether version 2 left a lapsed refund that may or may not be of that tab's invoice. */
    boolean hasRefundInDoubt(ModelTab reverse) {
        return invoiceInDoubt != null && invoiceInDoubt.equals(reverse.invoice);
    }

    /** What a payment under this name goes to, in order. */
    List<Debt> payable(boolean rentOnly) {
        List<Debt> owedMonths = months.headMap(lastOpenMonth, true).values().stream()
                .filter(Debt::isOpen)
                .toList();
        if (rentOnly || rent != null || !owedMonths.isEmpty()) {
            return owedMonths;
        }
        List<Debt> open = invoiceAndRefund().filter(Debt::isOpen).toList();
        List<Debt> accepted =
                open.stream().filter(debt -> debt.consent == Consent.ACCEPTED).toList();
        return accepted.isEmpty() ? open : accepted;
    }

    Stream<Debt> invoiceAndRefund() {
        return Stream.of(invoice, refund).filter(Objects::nonNull);
    }

    boolean isSettled(long month) {
        return months.containsKey(month) && months.get(month).isSettled();
    }

    boolean hasAMonthOwed() {
        return months.values().stream().anyMatch(Debt::isOpen);
    }

    boolean hasSettledFrom(long month) {
        return months.tailMap(month).values().stream().anyMatch(Debt::isSettled);
    }

    /** One of its rent that has not begun, or awaits confirmation. */
    boolean hasAMonthNotYetOwedBefore(long month) {
        return month > Math.max(nextMonth(), lastOpenMonth + 1)
                || months.headMap(month).keySet().stream()
                        .anyMatch(earlier -> earlier >= rent.heldFrom && !outlastsItsMandate(earlier));
    }

    boolean outlastsItsMandate(long month) {
        return months.get(month).isFirm || hasSettledFrom(month);
    }

    /** The month after the last that is settled, or the rent's first. */
    long nextMonth() {
        return months.tailMap(rent.firstMonth).keySet().stream()
                .filter(this::isSettled)
                .mapToLong(month -> month + 1)
                .reduce(rent.firstMonth, Math::max);
    }

    /** @param runningMonth the last that stays owed in any case, unless the rent is held */
    void endRent(long runningMonth) {
        long firstUnowed = Math.min(rent.heldFrom, runningMonth + 1);
        months.tailMap(firstUnowed).keySet().removeIf(month -> !outlastsItsMandate(month));
        months.values().forEach(month -> month.isFirm = true);
        rent = null;
    }

    @Override
    public String toString() {
        return "%d owes %d under '%s' (amount-paid-forgiven): rent %s, months %s, invoice %s, refund %s"
                .formatted(debtor, creditor, name, rent, months, invoice, refund);
    }
}
