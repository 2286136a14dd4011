package coop.tidewater.migrate.v3.protocol.claim;

import coop.tidewater.migrate.v3.protocol.action.PaymentName;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Comparator;
import java.util.function.Function;

/**
 * Where a claim lies in one party's tree. Those of one party and name lie together, a rent's oldest month first.
 *
 * @param party the other account, or {@link #ANYBODY}
 * @param mark of its folded name
 * @param slot {@link #INVOICE}, {@link #REFUND}, or a rent's {@linkplain #slotOf month}
 */
public record ClaimKey(long party, long mark, long slot) implements Comparable<ClaimKey> {
    /** The debtor of an invoice that is for whoever has its link. */
    public static final long ANYBODY = -1;

    public static final long INVOICE = 0;
    public static final long REFUND = 1;
    private static final long FIRST_MONTH = 2;

    private static final Comparator<ClaimKey> ORDER = Comparator.comparingLong(ClaimKey::party)
            .thenComparing(ClaimKey::mark, Long::compareUnsigned)
            .thenComparingLong(ClaimKey::slot);

    public static ClaimKey of(long party, String name, long slot) {
        return new ClaimKey(party, markOf(name), slot);
    }

    public static long markOf(String name) {
        return Hash.of(new Encoder().text(PaymentName.fold(name))).first();
    }

    public static ClaimKey firstOf(long party) {
        return new ClaimKey(party, 0, 0);
    }

    public static long slotOf(long month) {
        return Math.min(month, Long.MAX_VALUE - FIRST_MONTH) + FIRST_MONTH;
    }

    public boolean isOfRent() {
        return slot >= FIRST_MONTH;
    }

    /** Of a rent. */
    public long month() {
        return slot - FIRST_MONTH;
    }

    public ClaimKey withSlot(long other) {
        return new ClaimKey(party, mark, other);
    }

    public ClaimKey withParty(long other) {
        return new ClaimKey(other, mark, slot);
    }

    public boolean hasNameOf(ClaimKey other) {
        return party == other.party && mark == other.mark;
    }

    @Override
    public int compareTo(ClaimKey other) {
        return ORDER.compare(this, other);
    }

    public static ClaimKey decode(Decoder in) {
        Function<Decoder, Long> number = Sort.Format.NUMBER.decode();
        return new ClaimKey(number.apply(in) - 1, in.fixed64(), number.apply(in));
    }

    public void encode(Encoder out) {
        Sort.Format.NUMBER.encode().accept(party + 1, out);
        Sort.Format.NUMBER.encode().accept(slot, out.fixed64(mark));
    }
}
