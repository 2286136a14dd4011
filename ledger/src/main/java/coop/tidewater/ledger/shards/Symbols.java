package coop.tidewater.ledger.shards;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * A cell's bytes as 2,048 elements of the field. Its first 256 bytes are their lowest bits, the next 256 their second bits, and so on.
 * To multiply them all by one element then takes only exclusive ors of whole planes, and no table.
 */
final class Symbols {
    private static final int PLANE_WORDS = Cell.BYTES / GaloisField.BITS / Long.BYTES;

    /** An element as a matrix: for each bit of a product, the bits of the other factor that add up to it. */
    static final class Factor {
        private final int[] sources = new int[GaloisField.BITS];

        Factor(int element) {
            for (int from = 0, column = element; from < GaloisField.BITS; from++, column = GaloisField.timesX(column)) {
                for (int to = 0; to < GaloisField.BITS; to++) {
                    sources[to] |= ((column >> to) & 1) << from;
                }
            }
        }

        /** Whether that plane of the other factor is among those that add up to this plane of the product. */
        boolean adds(int sourcePlane, int productPlane) {
            return (sources[productPlane] >> sourcePlane & 1) == 1;
        }
    }

    private final long[][] planes = new long[GaloisField.BITS][];

    /** All zero. */
    Symbols() {
        Arrays.setAll(planes, _ -> new long[PLANE_WORDS]);
    }

    static Symbols of(byte[] cell) {
        var symbols = new Symbols();
        symbols.set(cell);
        return symbols;
    }

    void set(byte[] cell) {
        LongBuffer words = wordsOf(cell);
        for (long[] plane : planes) {
            words.get(plane);
        }
    }

    byte[] bytes() {
        var cell = new byte[Cell.BYTES];
        LongBuffer words = wordsOf(cell);
        for (long[] plane : planes) {
            words.put(plane);
        }
        return cell;
    }

    /** No bit ever moves within its word, so every order of bytes gives the same result. */
    private static LongBuffer wordsOf(byte[] cell) {
        return ByteBuffer.wrap(cell).order(ByteOrder.nativeOrder()).asLongBuffer();
    }

    void set(Symbols other) {
        for (int bit = 0; bit < GaloisField.BITS; bit++) {
            System.arraycopy(other.planes[bit], 0, planes[bit], 0, PLANE_WORDS);
        }
    }

    void add(Symbols other) {
        for (int bit = 0; bit < GaloisField.BITS; bit++) {
            addPlane(planes[bit], other.planes[bit]);
        }
    }

    void addProduct(Symbols other, Factor factor) {
        for (int bit = 0; bit < GaloisField.BITS; bit++) {
            int sources = factor.sources[bit];
            while (Integer.bitCount(sources) >= 4) {
                sources = other.addFourPlanes(planes[bit], sources);
            }
            for (; sources != 0; sources = withoutLowest(sources)) {
                addPlane(planes[bit], other.lowestOf(sources));
            }
        }
    }

    /** Half as fast again as one at a time. Gives the sources that are left. */
    private int addFourPlanes(long[] sum, int sources) {
        int fromSecond = withoutLowest(sources);
        int fromThird = withoutLowest(fromSecond);
        int fromFourth = withoutLowest(fromThird);
        long[] first = lowestOf(sources);
        long[] second = lowestOf(fromSecond);
        long[] third = lowestOf(fromThird);
        long[] fourth = lowestOf(fromFourth);
        for (int word = 0; word < sum.length; word++) {
            sum[word] ^= first[word] ^ second[word] ^ third[word] ^ fourth[word];
        }
        return withoutLowest(fromFourth);
    }

    private static void addPlane(long[] sum, long[] plane) {
        for (int word = 0; word < sum.length; word++) {
            sum[word] ^= plane[word];
        }
    }

    private long[] lowestOf(int sources) {
        return planes[Integer.numberOfTrailingZeros(sources)];
    }

    private static int withoutLowest(int sources) {
        return sources & (sources - 1);
    }
}
