package coop.tidewater.verifier;

import static coop.tidewater.verifier.Curve.ADDEND;
import static coop.tidewater.verifier.Field.LANES;

import coop.tidewater.protocol.crypto.FixedBytes;
import coop.tidewater.protocol.crypto.Signature;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** Decompresses keys and commitments, and keeps them on the shelf by number, as addends. */
final class Points {
    /** So many are decompressed at once. */
    static final int AT_ONCE = Curve.SETS * LANES;

    private static final int WORDS = 4;

    private final Curve curve;
    private final int firstPlace;
    private final long[] words = new long[WORDS + 1];
    private final byte[] bytes = new byte[Signature.BYTES];
    private final int[] oddLanes = new int[Curve.SETS];
    private final int[] places = new int[LANES];

    Points(Curve curve, int firstPlace) {
        this.curve = curve;
        this.firstPlace = firstPlace;
    }

    int placeOf(int number) {
        return firstPlace + number * ADDEND;
    }

    /** Of one point for each lane, until the next call. */
    int[] placesFrom(int number) {
        for (int lane = 0; lane < LANES; lane++) {
            places[lane] = placeOf(number + lane);
        }
        return places;
    }

    void shelveBase(int place) {
        BigInteger y =
                BigInteger.valueOf(5).modInverse(Field.PRIME).shiftLeft(2).mod(Field.PRIME);
        Arrays.setAll(words, word -> y.shiftRight(Long.SIZE * word).longValue());
        for (int lane = 0; lane < LANES; lane++) {
            curve.setCompressed(0, lane, words);
        }
        curve.takeRoots(1);
        curve.shelveDecompressed(0, 0, place, 0);
    }

    /**
     * Returns a bit for each that is on the curve. The other lanes' numbers get rubbish.
     *
     * @param encoded {@link #AT_ONCE} at most, each of which begins with a point
     */
    int shelve(List<? extends FixedBytes> encoded, int firstNumber) {
        Arrays.fill(oddLanes, 0);
        for (int index = 0; index < encoded.size(); index++) {
            encoded.get(index).copyTo(bytes, 0);
            Scalars.read(words, bytes, 0, WORDS);
            curve.setCompressed(index / LANES, index % LANES, words);
            oddLanes[index / LANES] |= (int) (words[WORDS - 1] >>> 63) << (index % LANES);
        }
        int sets = Math.ceilDiv(encoded.size(), LANES);
        curve.takeRoots(sets);
        int onCurve = 0;
        for (int set = 0; set < sets; set++) {
            int place = placeOf(firstNumber + set * LANES);
            onCurve |= curve.shelveDecompressed(set, oddLanes[set], place, ADDEND) << (set * LANES);
        }
        return onCurve & (int) ((1L << encoded.size()) - 1);
    }
}
