package coop.tidewater.migrate.v1.protocol.access;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The standing payments that an account has made in the last month in which it made any. It outlives their mandates, so that
 * one which is set up again cannot pay that month again. It may take a payment for made that was not, but never the reverse.
 *
 * @param marks one for each name and recipient. A full list stands for all
 */
public record Collected(long month, List<Integer> marks) {
    public static final Collected NONE = new Collected(0, List.of());
    public static final int MAX_MARKS = Access.MAX_MANDATES;

    private static final int MARK_BITS = 24;

    public boolean mayHave(Mandate.Monthly payment, long timeMillis) {
        return month == Mandate.Monthly.monthOf(timeMillis)
                && (marks.size() == MAX_MARKS || marks.contains(markOf(payment)));
    }

    public Collected with(Mandate.Monthly payment, long timeMillis) {
        if (mayHave(payment, timeMillis)) {
            return this;
        }
        long now = Mandate.Monthly.monthOf(timeMillis);
        Stream<Integer> earlier = now == month ? marks.stream() : Stream.empty();
        return new Collected(
                now, Stream.concat(earlier, Stream.of(markOf(payment))).toList());
    }

    private static int markOf(Mandate.Monthly payment) {
        Hash hash = Hash.of(new Encoder().text(payment.name()).varint(payment.recipient()));
        return (int) (hash.first() >>> (Long.SIZE - MARK_BITS));
    }

    public static Collected decode(Decoder in) {
        return new Collected(in.varint(), in.list(MAX_MARKS, from -> from.varint((1 << MARK_BITS) - 1)));
    }

    public void encode(Encoder out) {
        out.varint(month).list(marks, (mark, into) -> into.varint(mark));
    }
}
