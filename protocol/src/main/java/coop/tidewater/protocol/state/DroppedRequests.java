package coop.tidewater.protocol.state;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the paid requests, or else rows, whose {@linkplain PaidRequests#markOf marks} had no room under version 3. It may hold one that was never
 * paid, but misses none. By calculation it holds one other in 200,000 after 1,000 marks, one in 200 after 3,000, and half after 10,000.
 *
 * @param isComplete otherwise it lacks marks that version 2 dropped
 */
public record DroppedRequests(boolean isComplete, BitSet bits) {
    private static final int BYTES = 4 << 10;
    private static final int BITS_OF_MARK = 8;

    public boolean mayHave(long mark) {
        return !isComplete || bitsOf(mark).allMatch(bits::get);
    }

    /** A mark is a hash already. Its quarters are the coefficients of a polynomial. */
    private static IntStream bitsOf(long mark) {
        return IntStream.range(0, BITS_OF_MARK)
                .map(i -> Math.floorMod(
                        mark + i * ((mark >>> 16) + i * ((mark >>> 32) + i * (mark >>> 48))), BYTES * Byte.SIZE));
    }

    public static DroppedRequests decode(Decoder in) {
        return new DroppedRequests(in.flag(), BitSet.valueOf(in.bytes(BYTES)));
    }

    public void encode(Encoder out) {
        out.flag(isComplete).bytes(bits.toByteArray());
    }
}
