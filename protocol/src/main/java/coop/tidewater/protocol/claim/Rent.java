package coop.tidewater.protocol.claim;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A repeating invoice: what it costs from its first unsettled day on. A month that has a {@link Claim} goes by that instead. A monthly
 * mandate without such a record stands for {@linkplain #of one} at its own amount, so the mandates of older versions are rents too.
 *
 * @param steps in order of their days. The first has an amount, and no two neighbours have the same. None, if nothing is left to owe
 * @param ceiling up to which the landlord may raise it
 * @param firmMonths the months before this one stay owed whatever becomes of the mandate
 */
public record Rent(String name, List<Step> steps, long ceiling, long firmMonths, Collecting collecting) {
    /** Of a raise, and of a tenant's leaving. */
    public static final int NOTICE_DAYS = 30;

    /** No change of terms may leave more. The rest is for what cannot be refused: a gap, and an end. */
    public static final int MAX_STEPS = 12;

    private static final int MAX_STORED_STEPS = MAX_STEPS + 4;
    private static final long END_DAY = Claim.LAST_DAY + 1L;
    private static final long ALL_MONTHS = Months.ofDay(END_DAY);

    /** From that day on it costs so much a month, or nothing. Days count from 1970. */
    public record Step(long day, long amount) {}

    /** How the tenant's mandate stands. */
    public enum Collecting {
        ALLOWED,
        HELD,
        STOPPED
    }

    public Rent {
        long[] before = {-1, 0};
        for (Step step : steps) {
            require(
                    step.day > before[0] && step.day < END_DAY && step.amount != before[1],
                    "a rent's steps are in order, and each changes its amount");
            before = new long[] {step.day, step.amount};
        }
    }

    /** One that its tenant has set up. */
    public static Rent of(String name, long amount, long nextMonth, boolean isHeld) {
        return none(name)
                .withCeiling(amount)
                .with(isHeld ? Collecting.HELD : Collecting.ALLOWED)
                .changed(firstDayOf(nextMonth), END_DAY, _ -> amount);
    }

    public static Rent of(Mandate.Monthly mandate) {
        return of(mandate.name(), mandate.amount(), mandate.nextMonth(), mandate.held());
    }

    public static Rent none(String name) {
        return new Rent(name, List.of(), 0, 0, Collecting.STOPPED);
    }

    /** Whether it is on its landlord's terms, and so is owed until it is ended, with or without a mandate. */
    public boolean isStated() {
        return firmMonths == ALL_MONTHS;
    }

    public boolean isOver() {
        return steps.isEmpty();
    }

    /** The month after the last that is settled. */
    public long nextMonth() {
        return isOver() ? ALL_MONTHS : Months.ofDay(steps.getFirst().day);
    }

    /** {@link Claim#LAST_DAY} if it has no end, and -1 if it is over. */
    public long lastDay() {
        return isOver() ? -1 : (steps.getLast().amount == 0 ? steps.getLast().day : END_DAY) - 1;
    }

    public long amountOn(long day) {
        long amount = 0;
        for (Step step : steps) {
            amount = step.day <= day ? step.amount : amount;
        }
        return amount;
    }

    public long highestAmount() {
        return steps.stream().mapToLong(Step::amount).max().orElse(0);
    }

    /** Each day costs an equal share of its amount, and the sum is rounded down, but not to nothing. Empty if it runs on none. */
    public Optional<Claim> month(long month) {
        long first = firstDayOf(month);
        long end = firstDayOf(month + 1);
        BigInteger sum = BigInteger.ZERO;
        for (int place = 0; place < steps.size(); place++) {
            long until = place + 1 < steps.size() ? Math.min(end, steps.get(place + 1).day) : end;
            long days = Math.max(0, until - Math.max(first, steps.get(place).day));
            sum = sum.add(BigInteger.valueOf(steps.get(place).amount).multiply(BigInteger.valueOf(days)));
        }
        if (sum.signum() == 0) {
            return Optional.empty();
        }
        long amount = sum.divide(BigInteger.valueOf(end - first)).longValueExact();
        return Optional.of(Claim.ofRent(name, Math.max(1, amount), month));
    }

    /** Those that it owes through that one. */
    public LongStream months(long lastMonth) {
        return Months.owed(nextMonth(), Math.min(lastMonth, Months.ofDay(Math.max(0, lastDay()))))
                .filter(month -> month(month).isPresent());
    }

    /** A held mandate may be a thief's, so its payer has yet to agree to the later months. */
    public boolean isAgreed(long month) {
        return collecting != Collecting.HELD || month < firmMonths;
    }

    /** Months that have not begun are paid in their order. This is the one whose turn it is. */
    public long nextToPayAhead(long latestMonth) {
        return notBefore(latestMonth + 1).nextMonth();
    }

    /** Whether it costs more than the other on any day. */
    public boolean exceeds(Rent other) {
        return Stream.concat(steps.stream(), other.steps.stream())
                .anyMatch(step -> amountOn(step.day) > other.amountOn(step.day));
    }

    public Rent notBefore(long month) {
        return without(0, month);
    }

    /** Without the months from the first up to the second. */
    public Rent without(long fromMonth, long untilMonth) {
        return changed(firstDayOf(fromMonth), firstDayOf(untilMonth), _ -> 0);
    }

    public Rent endingOn(long lastDay) {
        return changed(lastDay + 1, END_DAY, _ -> 0);
    }

    /** It runs on the same days as before. */
    public Rent costing(long amount, long fromDay) {
        return changed(fromDay, END_DAY, before -> before == 0 ? 0 : amount);
    }

    /** The offer takes its place from the offer's first day. */
    public Rent under(RentOffer offer) {
        return changed(offer.firstDay(), END_DAY, _ -> offer.amount())
                .endingOn(offer.lastDay())
                .withFirmMonths(ALL_MONTHS);
    }

    /** The days that an ended mandate has left keep their amounts. */
    public Rent followedBy(Mandate.Monthly next) {
        return changed(Math.max(lastDay() + 1, firstDayOf(next.nextMonth())), END_DAY, _ -> next.amount())
                .withCeiling(next.amount());
    }

    /**
     * Once its mandate is held or has ended. One that its tenant set up then ends too.
     *
     * @param runningMonth the last that stays owed, unless the mandate was held already
     */
    public Rent stopped(Collecting now, long runningMonth) {
        Rent firm = collecting == Collecting.HELD ? this : firmThrough(runningMonth);
        return (now == Collecting.STOPPED ? firm.without(firm.firmMonths, ALL_MONTHS) : firm).with(now);
    }

    public Rent firmThrough(long month) {
        return withFirmMonths(Math.max(firmMonths, Math.min(month, ALL_MONTHS - 2) + 1));
    }

    public Rent withFirmMonths(long months) {
        return new Rent(name, steps, ceiling, months > nextMonth() || months == ALL_MONTHS ? months : 0, collecting);
    }

    public Rent withCeiling(long most) {
        return new Rent(name, steps, most, firmMonths, collecting);
    }

    public Rent with(Collecting now) {
        return new Rent(name, steps, ceiling, firmMonths, now);
    }

    private Rent changed(long fromDay, long untilDay, LongUnaryOperator change) {
        var days = new TreeSet<>(List.of(fromDay, untilDay));
        steps.forEach(step -> days.add(step.day));
        var changed = new ArrayList<Step>();
        for (long day : days.headSet(END_DAY)) {
            long amount = day >= fromDay && day < untilDay ? change.applyAsLong(amountOn(day)) : amountOn(day);
            if (amount != (changed.isEmpty() ? 0 : changed.getLast().amount)) {
                changed.add(new Step(day, amount));
            }
        }
        return new Rent(name, List.copyOf(changed), ceiling, 0, collecting).withFirmMonths(firmMonths);
    }

    private static long firstDayOf(long month) {
        return month >= ALL_MONTHS ? END_DAY : Months.named(month).atDay(1).toEpochDay();
    }

    public static Rent decode(Decoder from) {
        return new Rent(
                Mandate.decodeName(from),
                from.list(MAX_STORED_STEPS, in -> new Step(in.varint(), in.varint())),
                from.varint(),
                from.varint(),
                from.choice(Collecting.values()));
    }

    public void encode(Encoder into) {
        into.text(name)
                .list(steps, (step, out) -> out.varint(step.day).varint(step.amount))
                .varint(ceiling)
                .varint(firmMonths)
                .choice(collecting);
    }
}
