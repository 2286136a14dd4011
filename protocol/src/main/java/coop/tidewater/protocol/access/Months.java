package coop.tidewater.protocol.access;

import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.stream.LongStream;

/**
 * Calendar months, numbered from January 1970. A member's device says which month it is there. The rules ask only whether it is that
 * month anywhere on earth, which takes no table of time zones.
 */
public final class Months {
    private static final YearMonth FIRST = YearMonth.of(1970, 1);
    private static final YearMonth LAST = YearMonth.of(9999, 12);
    private static final ZoneOffset FURTHEST_WEST = ZoneOffset.ofHours(-12);
    private static final ZoneOffset FURTHEST_EAST = ZoneOffset.ofHours(14);

    /** A century. No rent owes a month from before it was granted, so this only bounds the work of an action under an absurd clock. */
    public static final int MAX_UNTOUCHED = 1_200;

    private Months() {}

    /** It stops at the year 9999, like the months that a debt can name. */
    public static long at(long timeMillis, ZoneId zone) {
        return Math.min(
                number(LAST),
                number(YearMonth.from(Instant.ofEpochMilli(timeMillis).atZone(zone))));
    }

    /** The one or two that have begun somewhere and not ended everywhere, the earlier first. */
    public static LongStream openAt(long timeMillis) {
        return LongStream.rangeClosed(earliestAt(timeMillis), latestAt(timeMillis));
    }

    public static long earliestAt(long timeMillis) {
        return at(timeMillis, FURTHEST_WEST);
    }

    public static long latestAt(long timeMillis) {
        return at(timeMillis, FURTHEST_EAST);
    }

    /** Those that a rent owes from its next month through that one. */
    public static LongStream owed(long nextMonth, long lastMonth) {

        return LongStream.rangeClosed(Math.max(nextMonth, lastMonth + 1 - MAX_UNTOUCHED), lastMonth);
    }

    public static boolean isOpen(long month, long timeMillis) {
        return openAt(timeMillis).anyMatch(open -> open == month);
    }

    /** Of a day that is counted from 1970. */
    public static long ofDay(long day) {
        return number(YearMonth.from(LocalDate.ofEpochDay(day)));
    }

    public static long number(YearMonth month) {
        return FIRST.until(month, ChronoUnit.MONTHS);
    }

    /** For showing. It stops at the year 9999. */
    public static YearMonth named(long month) {
        return FIRST.plusMonths(Math.min(month, number(LAST)));
    }
}
