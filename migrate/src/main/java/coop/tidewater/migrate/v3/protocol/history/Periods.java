package coop.tidewater.migrate.v3.protocol.history;

import coop.tidewater.migrate.v3.protocol.state.Archives;
import coop.tidewater.migrate.v3.protocol.state.Reach;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** Finds the period that has a block, a page, a position or a line. */
public record Periods(Sealing sealing, LongFunction<Period> records) {
    public static final int MAX_SETTLED_PER_BLOCK = 256;

    public Period get(long number) {
        return records.apply(number);
    }

    /**
     * Whether the next block with a position will give the co-ops room back, or settle all that one block can. Where archives are required,
     * their attestations are such positions.
     */
    public boolean isReleaseDue(Archives archives) {
        if (archives.required() > 0) {
            return false;
        }
        Reach sealed = archives.released();
        long end = sealing.settled() + MAX_SETTLED_PER_BLOCK;
        for (long number = sealing.settled(); number < Math.min(end, sealing.periods()); number++) {
            Period period = get(number);
            if (period.seal().isEmpty() && !period.span().liesWithin(sealed)) {
                return false;
            }
            sealed = sealed.max(new Reach(
                    period.span().linesThrough(), period.span().through().pages()));
            if (sealed.covers(archives.tallied()) && !archives.released().covers(sealed)) {
                return true;
            }
        }
        return end <= sealing.periods();
    }

    public OptionalLong withPage(long page) {
        return with(
                page + 1, span -> span.after().pages(), span -> span.through().pages());
    }

    private OptionalLong with(long sought, ToLongFunction<Period.Span> after, ToLongFunction<Period.Span> through) {
        long low = 0;
        for (long high = sealing.periods(); low < high; ) {
            long middle = (low + high) >>> 1;
            if (through.applyAsLong(get(middle).span()) < sought) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < sealing.periods() && after.applyAsLong(get(low).span()) < sought
                ? OptionalLong.of(low)
                : OptionalLong.empty();
    }
}
