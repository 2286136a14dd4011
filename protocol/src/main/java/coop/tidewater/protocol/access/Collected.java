package coop.tidewater.protocol.access;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The standing payments that an account has made for the last month for which it made any. It outlives their mandates, so that
 * one which is set up again cannot pay that month again. It may take a payment for made that was not, but never the reverse.
 *
 * @param marks one for each name and recipient. A full list stands for all
 */
public record Collected(long month, List<Integer> marks) {
    public static final Collected NONE = new Collected(0, List.of());
    public static final int MAX_MARKS = Access.MAX_MANDATES;

    private static final int MARK_BITS = 24;
    /** Set in the mark of a folded name. Version 1 marked names as they were spelt. */
    private static final int FOLDED = 1 << MARK_BITS;

    /** @param payer whose mandates say what the marks of spelt names stand for. One that none explains may be any spelling */
    public boolean mayHave(Mandate.Monthly payment, long paidMonth, Access payer) {
        if (paidMonth != month) {
            return paidMonth < month;
        }
        return covers(markOf(payment))
                || marks.stream()
                        .anyMatch(mark -> mark < FOLDED
                                && payer.monthlies()
                                        .noneMatch(other -> mark == markOf(other.name(), other.recipient())
                                                && markOf(other) != markOf(payment)));
    }

    public Collected with(Mandate.Monthly payment, long paidMonth) {
        return with(payment.name(), payment.recipient(), paidMonth);
    }

    public Collected with(String name, long recipient, long paidMonth) {
        int mark = foldedMarkOf(name, recipient);
        if (paidMonth < month || (paidMonth == month && covers(mark))) {
            return this;
        }
        Stream<Integer> earlier = paidMonth == month ? marks.stream() : Stream.empty();
        return new Collected(paidMonth, Stream.concat(earlier, Stream.of(mark)).toList());
    }

    private boolean covers(int mark) {
        return marks.size() == MAX_MARKS || marks.contains(mark);
    }

    private static int markOf(Mandate.Monthly payment) {
        return foldedMarkOf(payment.name(), payment.recipient());
    }

    private static int foldedMarkOf(String name, long recipient) {
        return FOLDED | markOf(PaymentName.fold(name), recipient);
    }

    private static int markOf(String name, long recipient) {
        return (int) (Hash.of(new Encoder().text(name).varint(recipient)).first() >>> (Long.SIZE - MARK_BITS));
    }

    public static Collected decode(Decoder in) {
        return new Collected(in.varint(), in.list(MAX_MARKS, from -> from.varint(2 * FOLDED - 1)));
    }

    public void encode(Encoder out) {
        out.varint(month).list(marks, (mark, into) -> into.varint(mark));
    }
}
