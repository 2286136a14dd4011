package coop.tidewater.ledger.lines;

import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The unit of the index: consecutive lines of one account. Its page says where the account's line before them is, so a
 * statement is read backward from group to group, and passes over the volumes in which the account has none.
 */
public record LineGroup(long account, int count, Numbers signed, LinePage page) {
    /** A group takes no more lines once it is this long, so that a busy account slows no look-up of its neighbours. */
    static final int FULL_BYTES = 4 << 10;

    /** A range that holds the number of each action that the account signed among some lines. */
    public record Numbers(long from, long until) {
        static final Numbers NONE = new Numbers(0, 0);

        static Numbers of(long number) {
            return number == StatementLine.NOT_SIGNED ? NONE : new Numbers(number, number + 1);
        }

        Numbers and(Numbers other) {
            return other.until == 0
                    ? this
                    : until == 0 ? other : new Numbers(Math.min(from, other.from), Math.max(until, other.until));
        }

        boolean contains(long number) {
            return from <= number && number < until;
        }

        static Numbers decode(Decoder in) {
            long length = in.varint();
            long from = length == 0 ? 0 : in.varint();
            MalformedException.require(from <= Long.MAX_VALUE - length, "a range of numbers is too long");
            return new Numbers(from, from + length);
        }

        void encode(Encoder out) {
            out.varint(until - from);
            if (until > from) {
                out.varint(from);
            }
        }
    }

    /** The position of the account's line before these; 0 if there is none. */
    public long after() {
        return page.before().position();
    }

    /** Its lines up to that position, if any. */
    Optional<LineGroup> through(long position) {
        return with(page.through(position));
    }

    Optional<LineGroup> above(long position) {
        if (after() >= position) {
            return Optional.of(this);
        }
        LinePage lower = page.through(position);
        return with(new LinePage(
                lower.walk(_ -> {}), Arrays.copyOfRange(page.lines(), lower.lines().length, page.lines().length)));
    }

    /** The lines up to the one with which it has so many bytes, and any others. */
    record Halves(LineGroup lower, Optional<LineGroup> upper) {}

    Halves splitAtByte(int bytes) {
        byte[] all = page.lines();
        var in = new Decoder(all);
        LineChain chain = page.before();
        Numbers numbers = Numbers.NONE;
        int lines = 0;
        for (; in.position() < bytes; lines++) {
            int start = in.position();
            StatementLine line = StatementLine.decode(in, chain.position());
            chain = chain.then(line.position(), all, start, in.position());
            numbers = numbers.and(Numbers.of(line.number()));
        }
        return new Halves(
                new LineGroup(account, lines, numbers, new LinePage(page.before(), Arrays.copyOf(all, in.position()))),
                with(new LinePage(chain, in.raw(in.remaining()))));
    }

    private Optional<LineGroup> with(LinePage part) {
        if (part.lines().length == page.lines().length) {
            return Optional.of(this);
        }
        int lines = 0;
        Numbers numbers = Numbers.NONE;
        long position = part.before().position();
        for (var in = new Decoder(part.lines()); in.remaining() > 0; lines++) {
            StatementLine line = StatementLine.decode(in, position);
            position = line.position();
            numbers = numbers.and(Numbers.of(line.number()));
        }
        return lines == 0 ? Optional.empty() : Optional.of(new LineGroup(account, lines, numbers, part));
    }

    /** With the account's next group. */
    LineGroup followedBy(LineGroup next) {
        return new LineGroup(
                account, count + next.count, signed.and(next.signed), LinePage.joining(List.of(page, next.page)));
    }

    static LineGroup decode(Decoder in, long previousAccount) {
        return new LineGroup(
                previousAccount + in.varint(), in.varint(Integer.MAX_VALUE), Numbers.decode(in), LinePage.decode(in));
    }

    void encode(Encoder out, long previousAccount) {
        signed.encode(out.varint(account - previousAccount).varint(count));
        page.encode(out);
    }
}
