package coop.tidewater.ledger;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.RentOffer;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rent of one name between two members, as the members' guide tells it. Where the ledger keeps steps, this keeps an amount for every day.
 * Each deed says what its verdict must be, and takes effect if that is done.
 */
final class RentModel {
    /** The last of them stands for all later ones. */
    static final int MONTHS = 48;

    private static final int[] FIRST_DAYS = IntStream.rangeClosed(0, MONTHS)
            .map(month -> (int) YearMonth.of(1970, 1).plusMonths(month).atDay(1).toEpochDay())
            .toArray();
    private static final int DAYS = firstDayOf(MONTHS);
    private static final int NOTICE_DAYS = 30;
    private static final int MOST_CHANGES = 12;

    enum Expected {
        DONE,
        REFUSED,
        /** It changes nothing, and the guide does not say whether that is refused. */
        EITHER
    }

    /** A month that no change of terms alters. */
    static final class Fixed {
        final long amount;
        long paid;
        long forgiven;
        long refunded;
        long paidBack;
        long refundableUntilDay = Long.MAX_VALUE;

        Fixed(long amount) {
            this.amount = amount;
        }

        long left() {
            return amount - paid - forgiven;
        }
    }

    final String name;
    final NavigableMap<Long, Fixed> fixed = new TreeMap<>();
    RentOffer offer;
    /** The mandate's amount, or 0 without one. */
    long permitted;

    boolean isHeld;
    boolean isStated;
    boolean isInVersion4;
    boolean isInVersion5;
    long nowMillis;

    private long[] daily = new long[DAYS];
    private long ceiling;
    private long grantedMonth;

    RentModel(String name) {
        this.name = name;
    }

    Expected offer(RentOffer terms) {
        long month = Months.ofDay(terms.firstDay());
        if (month < earliest() || fixed.ceilingKey(month) != null) {
            return Expected.REFUSED;
        }
        long[] after = under(daily, terms);
        if ((isStated && Arrays.equals(daily, after)) || changesIn(after) > MOST_CHANGES) {
            return Expected.REFUSED;
        }
        offer = terms;
        return Expected.DONE;
    }

    Expected dropOffer() {
        boolean hadOne = offer != null;
        offer = null;
        return doneIf(hadOne);
    }

    Expected accept(RentOffer terms, long most) {
        if (!terms.equals(offer) || fixed.ceilingKey(Months.ofDay(terms.firstDay())) != null) {
            return Expected.REFUSED;
        }
        long[] after = under(awaitsConfirmation() ? new long[DAYS] : daily, terms);
        if (changesIn(after) > MOST_CHANGES) {
            return Expected.REFUSED;
        }
        boolean hasArrears = fixed.values().stream().anyMatch(month -> month.left() > 0);
        long dearest = hasArrears ? Long.MAX_VALUE : Arrays.stream(after).max().orElseThrow();
        long stillCovered = isInVersion5 && !isHeld ? Math.min(permitted, dearest) : 0;
        daily = after;
        offer = null;
        isStated = true;
        permit(most);
        permitted = Math.max(most, stillCovered);
        return Expected.DONE;
    }

    private static long[] under(long[] before, RentOffer terms) {
        long[] after = before.clone();
        IntStream.range((int) terms.firstDay(), DAYS)
                .forEach(day -> after[day] = day <= terms.lastDay() ? terms.amount() : 0);
        return after;
    }

    Expected change(long amount, int fromDay) {
        if (fromDay > lastDay()) {
            return exists() || !isRunning() ? Expected.REFUSED : Expected.EITHER;
        }
        long[] after = daily.clone();
        IntStream.range(fromDay, DAYS).filter(day -> daily[day] > 0).forEach(day -> after[day] = amount);
        boolean isRaise = IntStream.range(0, DAYS).anyMatch(day -> after[day] > daily[day]);
        if ((isRaise && (amount > ceiling || fromDay < today() + NOTICE_DAYS)) || changesIn(after) > MOST_CHANGES) {
            return Expected.REFUSED;
        }
        return alter(after);
    }

    Expected end(int day) {
        if (!isRunning()) {
            return Expected.EITHER;
        }
        if (day > lastDay()) {
            return Expected.REFUSED;
        }
        long[] after = daily.clone();
        Arrays.fill(after, day + 1, DAYS, 0);
        return alter(after);
    }

    Expected leave(int day) {
        return day >= today() + NOTICE_DAYS ? end(day) : day >= lastDay() ? Expected.EITHER : Expected.REFUSED;
    }

    private Expected alter(long[] after) {
        if (!Arrays.equals(daily, after)) {
            offer = null;
        }
        daily = after;
        endIfOver();
        return Expected.DONE;
    }

    Expected allow(long most) {
        if (!isStated || IntStream.range(firstDayOf(earliest()), DAYS).anyMatch(day -> daily[day] > most)) {
            return Expected.REFUSED;
        }
        permit(most);
        return Expected.DONE;
    }

    private void permit(long most) {
        ceiling = most;
        permitted = most;
        isHeld = false;
    }

    /** Of a tenant who has no mandate of this name. */
    Expected grant(long amount, long askedMonth) {
        long firstMonth = Math.max(askedMonth, earliest());
        if (firstMonth <= lastSettled()) {
            return Expected.REFUSED;
        }
        if (isStated) {
            permitted = amount;
            return Expected.DONE;
        }
        Arrays.fill(daily, firstDayOf(firstMonth), DAYS, amount);
        grantedMonth = firstMonth;
        permit(amount);
        return Expected.DONE;
    }

    Expected cancel() {
        if (permitted == 0) {
            return Expected.REFUSED;
        }
        if (!isStated) {
            if (!isHeld) {
                fixWhatHasBegun();
            }
            daily = new long[DAYS];
        }
        if (isInVersion5 && !isStated) {
            fixed.tailMap(latest(), false).values().removeIf(month -> month.left() == month.amount);
        }
        permitted = 0;
        isHeld = false;
        endIfOver();
        return Expected.DONE;
    }

    void hold() {
        if (permitted == 0 || isHeld) {
            return;
        }
        isHeld = true;
        boolean isInItsFirstMonth = grantedMonth >= earliest() && lastSettled() < earliest() - 1;
        if (!isStated && !isInItsFirstMonth) {
            fixWhatHasBegun();
        }
    }

    Expected confirm() {
        isHeld = false;
        return Expected.DONE;
    }

    /** Version 3 let the running month go. */
    private void fixWhatHasBegun() {
        owedThrough(isInVersion4 ? earliest() : earliest() - 1).forEach(this::fix);
    }

    Expected collect(long month, long amount, long balance) {
        if (permitted == 0 || isHeld || month > latest() || amount != left(month) || amount > permitted) {
            return Expected.REFUSED;
        }
        if (amount > balance) {
            if (!isStated) {
                fix(month);
            }
            return Expected.REFUSED;
        }
        settle(month, amount, 0);
        return Expected.DONE;
    }

    Expected pay(long month, long paid, long amount, long balance) {
        boolean passesOne = month > latest() && owedThrough(month - 1).anyMatch(earlier -> earlier > latest());
        if (paid != paidOf(month) || amount > left(month) || passesOne || amount > balance) {
            return Expected.REFUSED;
        }
        settle(month, amount, 0);
        return Expected.DONE;
    }

    Expected transfer(long amount, long balance) {
        long owed = owedThrough(latest()).map(this::left).sum();
        if (amount > balance || (owed > 0 && amount > owed)) {
            return Expected.REFUSED;
        }
        if (owed == 0) {
            return doneIf(!exists() && lastSettled() < earliest());
        }
        long rest = amount;
        for (long month : owedThrough(latest()).toArray()) {
            long part = Math.min(rest, left(month));
            if (part > 0) {
                settle(month, part, 0);
            }
            rest -= part;
        }
        return Expected.DONE;
    }

    Expected forgive(long month, long inAll) {
        long more = inAll - (fixed.containsKey(month) ? fixed.get(month).forgiven : 0);
        if (more <= 0) {
            return Expected.EITHER;
        }
        boolean isOwedYet = fixed.containsKey(month) || (month <= latest() && !awaitsConfirmation());
        boolean passesOne = isInVersion5
                && more == left(month)
                && owedThrough(month - 1)
                        .anyMatch(earlier -> costsByTheDay(earlier)
                                && (earlier > latest() || (awaitsConfirmation() && !fixed.containsKey(earlier))));
        if (more > left(month) || !isOwedYet || passesOne) {
            return Expected.REFUSED;
        }
        settle(month, 0, more);
        return Expected.DONE;
    }

    private boolean costsByTheDay(long month) {
        return Arrays.stream(daily, firstDayOf(month), firstDayOf(month + 1)).anyMatch(amount -> amount > 0);
    }

    Expected refund(long month, long inAll) {
        Fixed paid = fixed.get(month);
        if (paid == null || inAll > paid.paid || paid.refundableUntilDay < 0) {
            return Expected.REFUSED;
        }
        if (inAll <= paid.refunded) {
            return Expected.EITHER;
        }
        paid.refunded = inAll;
        return Expected.DONE;
    }

    /** The guide leaves it open whether such a month can still be refunded. */
    boolean mayHaveLapsed(long month) {
        return fixed.containsKey(month)
                && fixed.get(month).refundableUntilDay >= 0
                && fixed.get(month).refundableUntilDay < today();
    }

    Expected payBack(long month, long paid, long amount, long balance) {
        Fixed of = fixed.get(month);
        if (of == null || paid != of.paidBack || amount > of.refunded - of.paidBack || amount > balance) {
            return Expected.REFUSED;
        }
        of.paidBack += amount;
        return Expected.DONE;
    }

    private void settle(long month, long paid, long forgiven) {
        Fixed of = fix(month);
        of.paid += paid;
        of.forgiven += forgiven;
        if (of.left() == 0) {
            of.refundableUntilDay = isInVersion4 ? today() + Claim.KEPT_DAYS : -1;
            owedThrough(month).forEach(this::fix);
            Arrays.fill(daily, 0, firstDayOf(month + 1), 0);
            endIfOver();
        }
    }

    private void endIfOver() {
        if (!isRunning() && (permitted == 0 || owedThrough(MONTHS - 1).findAny().isEmpty())) {
            permitted = 0;
            isHeld = false;
            isStated = false;
        }
    }

    private Fixed fix(long month) {
        return fixed.computeIfAbsent(month, _ -> new Fixed(costOf(month)));
    }

    /** What is left of each month, the coming ones too. */
    Map<Long, Long> listed() {
        var left = new TreeMap<Long, Long>();
        owedThrough(MONTHS - 1)
                .filter(month -> fixed.containsKey(month) || !awaitsConfirmation())
                .forEach(month -> left.put(month, left(month)));
        return left;
    }

    LongStream owedThrough(long last) {
        return LongStream.rangeClosed(0, last).filter(month -> left(month) > 0);
    }

    long left(long month) {
        return fixed.containsKey(month) ? fixed.get(month).left() : costOf(month);
    }

    long paidOf(long month) {
        return fixed.containsKey(month) ? fixed.get(month).paid : 0;
    }

    private long costOf(long month) {
        if (fixed.containsKey(month)) {
            return fixed.get(month).amount;
        }
        long sum = 0;
        for (int day = firstDayOf(month), end = firstDayOf(month + 1); day < end; day++) {
            sum += daily[day];
        }
        return sum == 0 ? 0 : Math.max(1, sum / (firstDayOf(month + 1) - firstDayOf(month)));
    }

    long lastSettled() {
        return fixed.descendingMap().entrySet().stream()
                .filter(month -> month.getValue().left() == 0)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(-1);
    }

    private boolean awaitsConfirmation() {
        return isHeld && !isStated;
    }

    private boolean exists() {
        return permitted > 0 || isStated;
    }

    private boolean isRunning() {
        return lastDay() >= 0;
    }

    private int lastDay() {
        int day = DAYS - 1;
        while (day >= 0 && daily[day] == 0) {
            day--;
        }
        return day;
    }

    private static long changesIn(long[] amounts) {
        return IntStream.range(0, DAYS)
                .filter(day -> amounts[day] != (day == 0 ? 0 : amounts[day - 1]))
                .count();
    }

    int today() {
        return (int) Claim.dayAt(nowMillis);
    }

    long earliest() {
        return Months.earliestAt(nowMillis);
    }

    long latest() {
        return Months.latestAt(nowMillis);
    }

    static int firstDayOf(long month) {
        return FIRST_DAYS[(int) month];
    }

    private static Expected doneIf(boolean isAllowed) {
        return isAllowed ? Expected.DONE : Expected.REFUSED;
    }
}
