package coop.tidewater.protocol.history;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A stretch of history that is coded as one. It is coded again, in a new edition, after an erasure or when too few holders are left.
 *
 * @param seal the edition that enough seats hold
 * @param open the edition that they are working on
 * @param dueMillis the block time from which another edition is wanted, or {@link #NOT_DUE}
 * @param failures how many editions in a row were given up
 */
public record Period(Span span, Optional<Seal> seal, Optional<Edition> open, long dueMillis, int failures)
        implements StateRecord {
    public static final long NOT_DUE = 0;

    /**
     * Either blocks and full pages of posts, or the statements' lines of blocks that earlier periods have. Each begins where the last ended.
     *
     * @param epochMark tells it from the span of the same heights in a history that a rescue gave up
     */
    public record Span(Reach after, Reach through, long linesAfter, long linesThrough, long epochMark) {
        /** The empty span that ends there. */
        public static Span at(Reach end) {
            return new Span(end, end, end.height(), end.height(), 0);
        }

        public boolean hasBlocks() {
            return through.height() > after.height();
        }

        public boolean hasLines() {
            return linesThrough > linesAfter;
        }

        /** Whether any of it lies within that reach. */
        public boolean beginsWithin(Reach reach) {
            return hasLines()
                    ? linesAfter < reach.height()
                    : after.height() < Math.min(through.height(), reach.height())
                            || after.pages() < Math.min(through.pages(), reach.pages());
        }

        public boolean liesWithin(Reach reach) {
            return hasLines() ? linesThrough <= reach.height() : reach.covers(through);
        }

        public static Span decode(Decoder in) {
            return new Span(Reach.decode(in), Reach.decode(in), in.varint(), in.varint(), in.fixed64());
        }

        public void encode(Encoder out) {
            after.encode(out);
            through.encode(out);
            out.varint(linesAfter).varint(linesThrough).fixed64(epochMark);
        }
    }

    /**
     * @param height of the block that sealed it, in that epoch
     * @param doubters the seats that have found too few of its shards
     */
    public record Seal(Hold.Claim claim, long epoch, long height, Ranges holders, Ranges doubters) {
        public Seal withHolders(Ranges seats) {
            return new Seal(claim, epoch, height, seats, doubters);
        }

        public Seal withDoubter(int seat) {
            return new Seal(claim, epoch, height, holders, doubters.with(seat));
        }

        /** By more seats than can be lying. Then it is coded anew, from whole copies. */
        public boolean isDoubtedIn(Roster roster) {
            return seated(doubters, roster) > roster.tolerated();
        }

        public Hash digest() {
            return claim.digest();
        }

        /** If so, the rescue may have given up a later seal, for which the seats have deleted this edition. */
        public boolean isOlderThanARescueOf(Committee committee) {
            return epoch < committee.branch().number();
        }

        static Seal decode(Decoder in) {
            return new Seal(
                    Hold.Claim.decode(in),
                    in.varint(),
                    in.varint(),
                    Ranges.decode(in, 0, Seat.MAX_ID),
                    Ranges.decode(in, 0, Seat.MAX_ID));
        }

        void encode(Encoder out) {
            claim.encode(out);
            holders.encode(out.varint(epoch).varint(height), 0);
            doubters.encode(out, 0);
        }
    }

    /** The seats whose last word is that claim. */
    public record Tally(Hold.Claim claim, Ranges seats) {
        static Tally decode(Decoder in) {
            return new Tally(Hold.Claim.decode(in), Ranges.decode(in, 0, Seat.MAX_ID));
        }

        void encode(Encoder out) {
            claim.encode(out);
            seats.encode(out, 0);
        }
    }

    /**
     * It leaves out the texts that were erased when it opened, at that height, and no others. So all seats code the same bytes.
     *
     * @param epoch whose seats get the shards, unless it keeps the sealed edition's placement
     * @param changers a seat for each time that one has changed its claim
     */
    public record Edition(
            long height,
            long timeMillis,
            long epoch,
            boolean keepsPlacement,
            Ranges lateErasures,
            List<Tally> tallies,
            List<Integer> changers) {
        public static final int MAX_LATE_ERASURES = 4096;
        /** Each takes room in a block. */
        private static final int MAX_CHANGES_PER_SEAT = 4;

        public Edition(long height, long timeMillis, long epoch, boolean keepsPlacement) {
            this(height, timeMillis, epoch, keepsPlacement, Ranges.NONE, List.of(), List.of());
        }

        public Optional<Hold.Claim> claimOf(int seat) {
            return tallies.stream()
                    .filter(tally -> tally.seats.contains(seat))
                    .map(Tally::claim)
                    .findFirst();
        }

        public Ranges seatsFor(Hold.Claim claim) {
            return tallies.stream()
                    .filter(tally -> tally.claim.equals(claim))
                    .map(Tally::seats)
                    .findFirst()
                    .orElse(Ranges.NONE);
        }

        /** Whether it is news, from a seat that has not changed its word too often. */
        public boolean takes(int seat, Hold.Claim claim) {
            return !seatsFor(claim).contains(seat) && Collections.frequency(changers, seat) < MAX_CHANGES_PER_SEAT;
        }

        public Edition with(int seat, Hold.Claim claim) {
            Stream<Tally> others = tallies.stream()
                    .filter(tally -> !tally.claim.equals(claim))
                    .map(tally -> new Tally(tally.claim, tally.seats.without(seat)))
                    .filter(tally -> !tally.seats.isEmpty());
            return new Edition(
                    height,
                    timeMillis,
                    epoch,
                    keepsPlacement,
                    lateErasures,
                    Stream.concat(
                                    others,
                                    Stream.of(new Tally(claim, seatsFor(claim).with(seat))))
                            .toList(),
                    Stream.concat(changers.stream(), claimOf(seat).stream().map(_ -> seat))
                            .toList());
        }

        public Edition withLateErasure(long post) {
            return new Edition(height, timeMillis, epoch, keepsPlacement, lateErasures.with(post), tallies, changers);
        }

        static Edition decode(Decoder in) {
            return new Edition(
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.flag(),
                    Ranges.decode(in, 0, MAX_LATE_ERASURES),
                    in.list(Seat.MAX_ID, Tally::decode),
                    in.list(MAX_CHANGES_PER_SEAT * Seat.MAX_ID, seats -> seats.varint(Seat.MAX_ID)));
        }

        void encode(Encoder out) {
            lateErasures.encode(
                    out.varint(height).varint(timeMillis).varint(epoch).flag(keepsPlacement), 0);
            out.list(tallies, Tally::encode).list(changers, (seat, seats) -> seats.varint(seat));
        }
    }

    public Period(Span span) {
        this(span, Optional.empty(), Optional.empty(), NOT_DUE, 0);
    }

    public Period with(Edition edition) {
        return new Period(span, seal, Optional.of(edition), NOT_DUE, failures);
    }

    public Period withoutEdition() {
        return new Period(span, seal, Optional.empty(), dueMillis, failures);
    }

    public Period with(Seal changed) {
        return new Period(span, Optional.of(changed), open, dueMillis, failures);
    }

    public boolean isDoubtedIn(Roster roster) {
        return seal.filter(held -> held.isDoubtedIn(roster)).isPresent();
    }

    public boolean isDueBy(long timeMillis) {
        return dueMillis != NOT_DUE && dueMillis <= timeMillis;
    }

    /** It has never been sealed, and after a vote to release nobody tries any more. */
    public boolean isLetGo() {
        return seal.isEmpty() && open.isEmpty() && failures > 0 && dueMillis == NOT_DUE;
    }

    public Period dueAt(long timeMillis) {
        return new Period(span, seal, open, timeMillis, failures);
    }

    public Period givenUp() {
        return new Period(span, seal, Optional.empty(), NOT_DUE, failures + 1);
    }

    /** How many of those seats are in the roster. */
    public static int seated(Ranges seats, Roster roster) {
        return (int)
                seats.stream().filter(seat -> roster.creatorOf((int) seat) >= 0).count();
    }

    public static Period decode(Decoder in) {
        return new Period(
                Span.decode(in),
                in.flag() ? Optional.of(Seal.decode(in)) : Optional.empty(),
                in.flag() ? Optional.of(Edition.decode(in)) : Optional.empty(),
                in.varint(),
                in.varint(Integer.MAX_VALUE));
    }

    @Override
    public void encode(Encoder out) {
        span.encode(out);
        out.flag(seal.isPresent());
        seal.ifPresent(held -> held.encode(out));
        out.flag(open.isPresent());
        open.ifPresent(edition -> edition.encode(out));
        out.varint(dueMillis).varint(failures);
    }
}
