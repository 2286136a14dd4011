package coop.tidewater.verifier;

import java.math.BigInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Numbered registers, each with one element of GF(2^255 - 19) in every lane, and a shelf of single elements.
 *
 * <p>An element is the sum of n signed limbs, and limb i counts multiples of 2^w(i), where w(i) = ceil(255 i / n). It is <em>tight</em>
 * if each limb is within 1.001 times half of 2^w(i + 1), and the sum of k tight ones has the <em>looseness</em> k. A product is right and
 * tight while its factors' loosenesses multiply to at most {@link #MAX_LOOSENESS}, which {@link Curve} never passes. {@code KernelsTest}
 * proves both. Java defines every rounding, so the proof holds on every machine.
 */
abstract class Field {
    static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    static final int LANES = DoubleKernels.LANES;
    static final int REGISTERS = 34;

    /** Of both factors of a product, multiplied. */
    static final int MAX_LOOSENESS = 12;

    /** Vectors of so many lanes are fetched by permutations, and others by copies. */
    static final int WIDE = 8;

    /** So far behind the array's header, a cache line begins. */
    static final int PADDING = 6;

    /** G1 puts so large an array at a region's start, and leaves it there. Vectors that straddle cache lines cost an eighth more. */
    static final int ALIGNED_WORDS = (1 << 19) - 8;

    /** So many more may be that large, which keeps them to a 64th of the heap however many threads there are. */
    private static final AtomicLong ALIGNED_LEFT =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 64 / Long.BYTES / ALIGNED_WORDS);

    /** For the registers and a shelf, whose last word may be read as a vector's first. */
    static int lengthFor(int places, int limbs) {
        boolean isAligned = ALIGNED_LEFT.getAndDecrement() > 0;
        return Math.max(isAligned ? ALIGNED_WORDS : 0, PADDING + (REGISTERS * LANES + places) * limbs + LANES);
    }

    static int weightOf(int limb, int limbs) {
        return Math.ceilDiv(255 * limb, limbs);
    }

    abstract int limbs();

    /** In units of its weight. */
    abstract long limb(int register, int lane, int limb);

    abstract void multiply(int out, int a, int b);

    abstract void square(int out, int a);

    abstract void add(int out, int a, int b);

    abstract void subtract(int out, int a, int b);

    abstract void sumAndDifference(int sum, int difference, int a, int b);

    /** From the low 255 bits of four little-endian words. The looseness is 2. */
    abstract void set(int register, int lane, long[] words);

    abstract void shelve(int place, int register, int lane);

    /** Lane i gets what is on the shelf at {@code places[from + i] ^ flip}. */
    abstract void fetch(int register, int[] places, int from, int flip);

    final void setAll(int register, BigInteger value) {
        long[] words = IntStream.range(0, 4)
                .mapToLong(word -> value.shiftRight(Long.SIZE * word).longValue())
                .toArray();
        for (int lane = 0; lane < LANES; lane++) {
            set(register, lane, words);
        }
    }

    /** Of a tight element, which lies between -p and p, and in which no limb can cancel another. */
    boolean isZero(int register, int lane) {
        return leadingLimb(register, lane) == 0;
    }

    /** Of a tight element's least non-negative form. */
    boolean isOdd(int register, int lane) {
        return ((limb(register, lane, 0) & 1) == 1) != (leadingLimb(register, lane) < 0);
    }

    private long leadingLimb(int register, int lane) {
        long leading = 0;
        for (int limb = limbs() - 1; limb >= 0 && leading == 0; limb--) {
            leading = limb(register, lane, limb);
        }
        return leading;
    }
}
