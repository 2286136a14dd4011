package coop.tidewater.migrate.v1.ledger.lines;

import coop.tidewater.migrate.v1.protocol.statement.LinePage;
import coop.tidewater.migrate.v1.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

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

        static Numbers of(StatementLine line) {
            return line.number() == StatementLine.NOT_SIGNED ? NONE : new Numbers(line.number(), line.number() + 1);
        }

        Numbers and(Numbers other) {
            return other.until == 0
                    ? this
                    : until == 0 ? other : new Numbers(Math.min(from, other.from), Math.max(until, other.until));
        }

        static Numbers decode(Decoder in) {
            long length = in.varint();
            long from = length == 0 ? 0 : in.varint();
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
