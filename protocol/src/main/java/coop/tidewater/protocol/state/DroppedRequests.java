package coop.tidewater.protocol.state;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the paid requests whose {@linkplain PaidRequests#markOf marks} had no room. It may hold one that was never paid, but
 * misses none. By calculation it holds one other in 200,000 after 1,000 marks, one in 200 after 3,000, and half after 10,000.
 *
 * @param untracedUntilDay before it, the filter lacks marks that version 2 dropped; or 0
 * @param lapseDay on which the filter is empty again, unless a mark is added
 */
public record DroppedRequests(long untracedUntilDay, long lapseDay, BitSet bits) {
    public static final DroppedRequests NONE = new DroppedRequests(0, 0, new BitSet());

    private static final int BYTES = 4 << 10;
    private static final int BITS_OF_MARK = 8;

    public boolean mayHave(Operation.PayRequest request) {
        return !bits.isEmpty() && bitsOf(PaidRequests.markOf(request)).allMatch(bits::get);
    }

    /** Of an account that has no filter yet. */
    public static DroppedRequests before(PaidRequests summary) {
        long second = summary.completeFromSecond();
        return second == 0
                ? NONE
                : new DroppedRequests(lapseAfter(Duration.ofSeconds(second).toDays()), 0, NONE.bits);
    }

    public boolean isComplete() {
        return untracedUntilDay == 0;
    }

    /** Without what has lapsed by then. */
    public DroppedRequests on(long day) {
        return new DroppedRequests(
                day < untracedUntilDay ? untracedUntilDay : 0, lapseDay, day < lapseDay ? bits : NONE.bits);
    }

    public DroppedRequests with(long mark, long day) {
        var more = (BitSet) bits.clone();
        bitsOf(mark).forEach(more::set);
        return new DroppedRequests(untracedUntilDay, lapseAfter(day), more);
    }

    private static long lapseAfter(long day) {
        return day + Claim.KEPT_DAYS + 1;
    }

    /** A mark is a hash already. Its quarters are the coefficients of a polynomial. */
    private static IntStream bitsOf(long mark) {
        return IntStream.range(0, BITS_OF_MARK)
                .map(i -> Math.floorMod(
                        mark + i * ((mark >>> 16) + i * ((mark >>> 32) + i * (mark >>> 48))), BYTES * Byte.SIZE));
    }

    public static DroppedRequests decode(Decoder in) {
        return new DroppedRequests(in.varint(), in.varint(), BitSet.valueOf(in.bytes(BYTES)));
    }

    public void encode(Encoder out) {
        out.varint(untracedUntilDay).varint(lapseDay).bytes(bits.toByteArray());
    }
}
