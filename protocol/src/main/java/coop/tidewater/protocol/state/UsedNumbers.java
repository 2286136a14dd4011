package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * The action numbers that a signer has used, as ranges, so that actions may arrive in any order and a gap blocks nothing.
 *
 * <p>The account holds only its highest ranges. Lower ones lie in {@link NumberPage}s, which are records of their own, so
 * that using a number, or paying the account, costs about the same however many ranges there are. An account that may
 * have no more pages gives up its lowest, and every number up to that page's end is <em>retired</em>: it can never be
 * used, but the state no longer says whether it was.
 *
 * <p>This is the one part of a record that is changed in place, and only by the ledger, in its own decoded copy.
 */
public final class UsedNumbers {
    public static final int MAX_RECENT_RANGES = 8;
    public static final int MAX_PAGES = 256;

    public enum Use {
        FREE,
        USED,
        RETIRED
    }

    /** The state's array of pages. */
    public interface Pages {
        NumberPage get(long page);

        void set(long page, NumberPage changed);

        /** Gives the new page's number. */
        long add(NumberPage page);
    }

    /** The numbers from the end of the stretch before up to {@code end} are in that page, whose size is {@code bytes}. */
    private record Stretch(long end, long page, int bytes) {
        boolean isFull() {
            return bytes >= NumberPage.FULL_BYTES;
        }
    }

    private long retiredBelow;
    private final List<Stretch> stretches;
    private Ranges recent;

    private UsedNumbers(long retiredBelow, List<Stretch> stretches, Ranges recent) {
        this.retiredBelow = retiredBelow;
        this.stretches = stretches;
        this.recent = recent;
    }

    public static UsedNumbers none() {
        return of();
    }

    /** Distinct numbers, so few that they need no page. */
    public static UsedNumbers of(long... numbers) {
        Ranges ranges = Ranges.NONE;
        for (long number : numbers) {
            ranges = ranges.with(number);
        }
        require(ranges.count() <= MAX_RECENT_RANGES, "an account holds at most " + MAX_RECENT_RANGES + " ranges");
        return new UsedNumbers(0, new ArrayList<>(), ranges);
    }

    /** The page that says whether this number is used; empty if the account says so itself. */
    public OptionalLong pageOf(long number) {
        return isPaged(number) ? OptionalLong.of(stretches.get(indexOf(number)).page) : OptionalLong.empty();
    }

    /** @param pages is asked for {@linkplain #pageOf the number's page}, if it has one */
    public Use use(long number, LongFunction<NumberPage> pages) {
        if (number < retiredBelow) {
            return Use.RETIRED;
        }
        return rangesAround(number, pages).contains(number) ? Use.USED : Use.FREE;
    }

    /** The lowest used number from that one up, which must not be retired. It reads no other page than {@link #use}, since each ends with a used number. */
    public Optional<Long> firstUsedFrom(long number, LongFunction<NumberPage> pages) {
        return rangesAround(number, pages).firstFrom(number);
    }

    /** Whether the account alone shows that this number is free. */
    public boolean showsFree(long number) {
        return number >= recentFrom() && !recent.contains(number);
    }

    /** The lowest number above all that are used. */
    public long next() {
        return recent.count() == 0 ? recentFrom() : recent.end();
    }

    public int pageCount() {
        return stretches.size();
    }

    /** Whether using this free number takes one more page, or else retires numbers. */
    public boolean needsPageFor(long number, LongFunction<NumberPage> pages) {
        if (!isPaged(number) && (recent.count() < MAX_RECENT_RANGES || !recent.isApartFrom(number))) {
            return false;
        }
        return stretches.isEmpty()
                || (stretches.get(indexOf(number)).isFull()
                        && rangesAround(number, pages).isApartFrom(number)
                        && mergeablePair() < 0);
    }

    /**
     * Uses a free number. It reads and writes at most four pages.
     *
     * @param mayGrow whether it may add a page, rather than retire numbers
     */
    public void add(long number, Pages pages, boolean mayGrow) {
        if (use(number, pages::get) != Use.FREE) {
            throw new IllegalArgumentException("number " + number + " is not free");
        }
        if (isPaged(number)) {
            int index = indexOf(number);
            Ranges before = rangesOf(index, pages);
            grow(index, stretches.get(index).end, before.with(number), before.isApartFrom(number), pages, mayGrow);
            return;
        }
        recent = recent.with(number);
        if (recent.count() > MAX_RECENT_RANGES) {
            Ranges lowest = recent.lowest(1);
            recent = recent.withoutLowest(1);
            spill(lowest, pages, mayGrow);
        }
    }

    private void spill(Ranges lowest, Pages pages, boolean mayGrow) {
        if (stretches.isEmpty() && !mayGrow) {
            retiredBelow = lowest.end();
            return;
        }
        if (stretches.isEmpty()) {
            stretches.add(new Stretch(retiredBelow, pages.add(NumberPage.EMPTY), 0));
        }
        int last = stretches.size() - 1;
        grow(last, lowest.end(), rangesOf(last, pages).followedBy(lowest), true, pages, mayGrow);
    }

    /** Gives a stretch its new ranges. One that was full, and has a range more, is split in two. */
    private void grow(int index, long end, Ranges ranges, boolean hasMore, Pages pages, boolean mayGrow) {
        Stretch stretch = stretches.get(index);
        if (!hasMore || !stretch.isFull()) {
            stretches.set(index, write(end, stretch.page, ranges, pages));
            return;
        }
        int pair = mergeablePair();
        Ranges lower = ranges.lowest(ranges.count() / 2);
        stretches.set(index, write(end, stretch.page, ranges.withoutLowest(lower.count()), pages));
        if (pair >= 0) {
            long spare = merge(pair, pages);
            stretches.add(pair < index ? index - 1 : index, write(lower.end(), spare, lower, pages));
        } else if (mayGrow) {
            stretches.add(index, write(lower.end(), pages.add(NumberPage.EMPTY), lower, pages));
        } else if (index == 0) {
            retiredBelow = lower.end();
        } else {
            Stretch retired = stretches.removeFirst();
            retiredBelow = retired.end;
            stretches.add(index - 1, write(lower.end(), retired.page, lower, pages));
        }
    }

    /** The lower of two neighbours that fit in one page, as they come to when their gaps are filled; or -1. */
    private int mergeablePair() {
        for (int index = 0; index + 1 < stretches.size(); index++) {
            if (stretches.get(index).bytes + stretches.get(index + 1).bytes < NumberPage.FULL_BYTES) {
                return index;
            }
        }
        return -1;
    }

    /** Gives the page that this leaves over. */
    private long merge(int lower, Pages pages) {
        Ranges both = rangesOf(lower, pages).followedBy(rangesOf(lower + 1, pages));
        Stretch higher = stretches.get(lower + 1);
        stretches.set(lower + 1, write(higher.end, higher.page, both, pages));
        return stretches.remove(lower).page;
    }

    private static Stretch write(long end, long page, Ranges ranges, Pages pages) {
        var changed = new NumberPage(ranges);
        pages.set(page, changed);
        return new Stretch(end, page, ranges.encodedBytes());
    }

    private Ranges rangesOf(int index, Pages pages) {
        return pages.get(stretches.get(index).page).ranges();
    }

    private Ranges rangesAround(long number, LongFunction<NumberPage> pages) {
        OptionalLong page = pageOf(number);
        return page.isPresent() ? pages.apply(page.getAsLong()).ranges() : recent;
    }

    private boolean isPaged(long number) {
        return number >= retiredBelow && number < recentFrom();
    }

    private long recentFrom() {
        return stretches.isEmpty() ? retiredBelow : stretches.getLast().end;
    }

    /** Of the stretch that has this number; of the last, for a number above them all. */
    private int indexOf(long number) {
        int index = stretches.size() - 1;
        while (index > 0 && number < stretches.get(index - 1).end) {
            index--;
        }
        return index;
    }

    public static UsedNumbers decode(Decoder in) {
        long retiredBelow = in.varint();
        var stretches = new ArrayList<Stretch>();
        long end = retiredBelow;
        for (int left = in.varint(MAX_PAGES); left > 0; left--) {
            end += in.varint();
            require(end >= 0, "used numbers are not ascending ranges");
            stretches.add(new Stretch(end, in.varint(), in.varint(Integer.MAX_VALUE)));
        }
        return new UsedNumbers(retiredBelow, stretches, Ranges.decode(in, end, MAX_RECENT_RANGES));
    }

    public void encode(Encoder out) {
        out.varint(retiredBelow).varint(stretches.size());
        long end = retiredBelow;
        for (Stretch stretch : stretches) {
            out.varint(stretch.end - end).varint(stretch.page).varint(stretch.bytes);
            end = stretch.end;
        }
        recent.encode(out, end);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof UsedNumbers used
                && retiredBelow == used.retiredBelow
                && stretches.equals(used.stretches)
                && recent.equals(used.recent);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(next());
    }

    @Override
    public String toString() {
        return "retired below " + retiredBelow + ", " + stretches.size() + " pages, then " + recent;
    }
}
