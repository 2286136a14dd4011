package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.history.Period;
import coop.tidewater.migrate.v3.protocol.history.Sealing;
import coop.tidewater.migrate.v3.protocol.state.Reach;
import coop.tidewater.protocol.roster.Committee;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says where the next period ends. Periods grow with the history, so a young network seals within seconds and an old one has few
 * records. Lines are cut far less often than blocks, since a statement costs round trips for each period in which it has one.
 *
 * @param now what this block has reached
 */
record PeriodCutter(Committee committee, Reach waived, Reach now, long position, long timeMillis) {
    private static final int MIN_BLOCKS = 32;
    private static final int MAX_BLOCKS = 1 << 10;
    private static final int MAX_BLOCKS_OF_LINES = 1 << 17;
    private static final int MAX_PERIODS_OF_LINES = 128;
    /** Blocks are released only with their lines, and a co-op's room must last for two such times. */
    private static final long MAX_MILLIS_OF_LINES = 3 * 3600_000L;

    private static final long MIN_MILLIS_OF_LINES = 30_000;
    /** Times the square of the number of periods. It reaches the most within a busy network's first days. */
    private static final long GROWTH_MILLIS_OF_LINES = 5;

    // Each makes about a megabyte of shard.
    private static final int POSITIONS_PER_DATA_SHARD = 1 << 13;
    private static final int PAGES_PER_DATA_SHARD = 16;
    /** A small roster has longer shards instead of ever shorter periods. */
    private static final int MIN_SCALE = 8;

    /** Empty if none is due. */
    Optional<Sealing.Cut> next(Sealing sealing) {
        Sealing.Cut cut = sealing.cut();
        Period.Span last = cut.last();
        Reach from = last.through();
        long mark = committee.id().hash().first();
        boolean isLate = isLate(sealing);
        if (from.height() > last.linesThrough()
                && (areLinesDue(cut, sealing.inherited()) || (isLate && from.height() == now.height()))) {
            var lines = new Period.Span(from, from, last.linesThrough(), from.height(), mark);
            return Optional.of(new Sealing.Cut(lines, cut.position(), 0, timeMillis));
        }
        // What only archives have, or what a vote has let go, must not hold up what follows it.
        Optional<Reach> border = Stream.of(sealing.inherited(), waived)
                .filter(end -> !from.covers(end))
                .findFirst();
        Reach limit = border.orElse(now).max(from);
        long scale =
                Math.max(MIN_SCALE, StripeLayout.dataShardsOf(committee.roster().size()));
        var full = new Reach(
                from.height() + Math.clamp(from.height() / 8, MIN_BLOCKS, MAX_BLOCKS),
                from.pages() + scale * PAGES_PER_DATA_SHARD);
        if (border.isEmpty()
                && !(isLate && from.height() < now.height())
                && now.height() < full.height()
                && now.pages() < full.pages()
                && position - cut.position() < scale * POSITIONS_PER_DATA_SHARD) {
            return Optional.empty();
        }
        var through = new Reach(Math.min(limit.height(), full.height()), Math.min(limit.pages(), full.pages()));
        var span = new Period.Span(from, through, last.linesThrough(), last.linesThrough(), mark);
        return Optional.of(new Sealing.Cut(span, position, cut.periodsSinceLines() + 1, cut.linesMillis()));
    }

    private boolean areLinesDue(Sealing.Cut cut, Reach inherited) {
        long height = cut.last().through().height();
        long blocks = height - cut.last().linesThrough();
        return height == inherited.height()
                || height == waived.height()
                || blocks >= Math.clamp(height / 4, MIN_BLOCKS, MAX_BLOCKS_OF_LINES)
                || cut.periodsSinceLines() >= MAX_PERIODS_OF_LINES;
    }

    /** Whether it is time to cut all that there is. */
    private boolean isLate(Sealing sealing) {
        long before = sealing.periods() - sealing.cut().periodsSinceLines();
        return sealing.periods() > 0
                && timeMillis - sealing.cut().linesMillis()
                        >= Math.clamp(
                                before * before * GROWTH_MILLIS_OF_LINES, MIN_MILLIS_OF_LINES, MAX_MILLIS_OF_LINES);
    }
}
