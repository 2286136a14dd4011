package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.Storage;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.state.Reach;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Tells which periods a ledger still has anything of. Blocks, lines and pages are each dropped from the oldest on, and snapshots leave gaps. */
public record KeptPeriods(Storage storage, long firstPage, Periods periods) {
    /** How far it can prune without touching what it has of those periods. */
    public Reach before(BitSet wanted) {
        return new Reach(
                Math.min(
                        startOfFirst(wanted, span -> span.after().height(), this::withBlockAbove),
                        startOfFirst(wanted, Period.Span::linesAfter, this::withLinesAbove)),
                startOfFirst(
                        wanted, span -> span.after().pages(), page -> periods.withPage(Math.max(page, firstPage))));
    }

    /** It has nothing of the periods before this one. */
    public long first() {
        return Stream.of(withBlockAbove(0), withLinesAbove(0), periods.withPage(firstPage))
                .flatMapToLong(OptionalLong::stream)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** @param firstKept from such a start on */
    private long startOfFirst(BitSet wanted, ToLongFunction<Period.Span> start, LongFunction<OptionalLong> firstKept) {
        for (int number = wanted.nextSetBit(0); number >= 0; ) {
            long from = start.applyAsLong(periods.get(number).span());
            int kept = (int) firstKept.apply(from).orElse(Integer.MAX_VALUE);
            if (kept <= number) {
                return from;
            }
            number = wanted.nextSetBit(kept);
        }
        return Long.MAX_VALUE;
    }

    private OptionalLong withBlockAbove(long height) {
        long from = Math.max(height, storage.pruner().firstKeptHeight()) + 1;
        return periods.withBlock(
                storage.disk().firstWrittenKeyFrom(Table.BLOCK_BODIES, from).orElse(from));
    }

    private OptionalLong withLinesAbove(long height) {
        long firstHeight = storage.lines().firstPositionAbove(height).stream()
                .flatMap(position -> periods.reaching(position).stream())
                .map(number -> periods.get(number).span().after().height())
                .findFirst()
                .orElse(height);
        return periods.withLinesOf(Math.max(height, firstHeight) + 1);
    }
}
