package coop.tidewater.verifier;

import static coop.tidewater.verifier.Field.LANES;
import static coop.tidewater.verifier.Field.PRIME;

import java.math.BigInteger;

/**
 * Edwards25519, one point in each lane. The working point is in extended coordinates, in the registers X, Y, Z and T.
 *
 * <p>An <em>addend</em> takes four places on the shelf: y + x, y - x, 2dt and -2dt. So flipping the lowest bit of its place
 * negates it. A <em>projective addend</em> takes eight, of which the fifth and sixth hold 2z. Each begins at a multiple of its size.
 */
final class Curve {
    static final int ADDEND = 4;
    static final int PROJECTIVE_ADDEND = 8;
    static final int POINT = 4;

    /** Two sets of points are decompressed together, to hide each other's latency. */
    static final int SETS = 2;

    static final int FIRST_FREE_PLACE = 8;

    private static final int PLACE_OF_ONE = 0, PLACE_OF_MINUS_ONE = 1, PLACE_OF_ROOT_OF_MINUS_ONE = 2;
    private static final int X = 0, Y = 1, Z = 2, T = 3;
    private static final int A = 4, B = 5, C = 6, E = 7, F = 8, G = 9, H = 10;
    private static final int PLUS = 11, MINUS = 12, OTHER_T = 13, OTHER_Z = 14;
    private static final int ZERO = 15, ONE = 16, D = 17, TWO_D = 18;

    /** Each of these is a register for each set. */
    private static final int GIVEN_Y = 20, U = 22, V = 24, UV = 26, P = 28, Q = 30, R = 32;

    private final Field field;
    private final int[] factors = new int[LANES];

    Curve(Field field) {
        this.field = field;
        BigInteger d =
                BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(PRIME));
        setTight(ONE, BigInteger.ONE);
        setTight(D, d);
        setTight(TWO_D, d.shiftLeft(1));
        field.shelve(PLACE_OF_ONE, ONE, 0);
        setTight(A, BigInteger.ONE.negate());
        field.shelve(PLACE_OF_MINUS_ONE, A, 0);
        setTight(A, BigInteger.TWO.modPow(PRIME.shiftRight(2), PRIME));
        field.shelve(PLACE_OF_ROOT_OF_MINUS_ONE, A, 0);
    }

    private void setTight(int register, BigInteger value) {
        field.setAll(register, value.mod(PRIME));
        field.multiply(register, register, ONE);
    }

    /** Makes the working point the identity. */
    void clear() {
        field.sumAndDifference(X, T, ZERO, ZERO);
        field.sumAndDifference(Y, Z, ONE, ZERO);
    }

    /** Lane i adds what is at {@code addends[from + i]}. */
    void addAffine(int[] addends, int from) {
        fetchAddend(addends, from);
        field.add(Z, Z, Z);
        finishAddition();
    }

    void addProjective(int[] addends) {
        fetchAddend(addends, 0);
        field.fetch(OTHER_Z, addends, 0, ADDEND);
        field.multiply(Z, Z, OTHER_Z);
        finishAddition();
    }

    /** Adds what {@link #shelvePoint} left. */
    void addPoint(int[] points, int from) {
        field.fetch(MINUS, points, from, X);
        field.fetch(PLUS, points, from, Y);
        field.fetch(OTHER_Z, points, from, Z);
        field.fetch(OTHER_T, points, from, T);
        field.add(OTHER_Z, OTHER_Z, OTHER_Z);
        field.multiply(OTHER_T, OTHER_T, TWO_D);
        field.sumAndDifference(PLUS, MINUS, PLUS, MINUS);
        field.multiply(Z, Z, OTHER_Z);
        finishAddition();
    }

    private void fetchAddend(int[] addends, int from) {
        field.fetch(OTHER_T, addends, from, 2);
        field.fetch(PLUS, addends, from, 0);
        field.fetch(MINUS, addends, from, 1);
    }

    /** Z already holds twice the product of both z. The formula is complete: it has no special cases. */
    private void finishAddition() {
        field.sumAndDifference(B, A, Y, X);
        field.multiply(C, T, OTHER_T);
        field.multiply(A, A, MINUS);
        field.sumAndDifference(G, F, Z, C);
        field.multiply(B, B, PLUS);
        field.multiply(Z, F, G);
        field.sumAndDifference(H, E, B, A);
        field.multiply(X, E, F);
        field.multiply(Y, G, H);
        field.multiply(T, E, H);
    }

    /** @param times one at least */
    void doubleTimes(int times) {
        for (int i = 0; i < times; i++) {
            field.square(A, X);
            field.add(E, X, Y);
            field.square(B, Y);
            field.square(C, Z);
            field.sumAndDifference(H, G, B, A);
            field.square(E, E);
            field.add(C, C, C);
            field.subtract(F, C, G);
            field.subtract(E, E, H);
            field.multiply(X, E, F);
            field.multiply(Y, G, H);
            field.multiply(Z, F, G);
        }
        field.multiply(T, E, H);
    }

    /** A bit for each lane whose point the cofactor takes to the identity. In the prime group only that has x = 0. */
    int smallLanes() {
        doubleTimes(3);
        int small = 0;
        for (int lane = 0; lane < LANES; lane++) {
            if (field.isZero(X, lane) && !field.isZero(Z, lane)) {
                small |= 1 << lane;
            }
        }
        return small;
    }

    void shelvePoint(int place, int lane) {
        for (int coordinate = X; coordinate <= T; coordinate++) {
            field.shelve(place + coordinate, coordinate, lane);
        }
    }

    /** Shelves every lane's point as a projective addend, {@code stride} places after that of the lane before. */
    void shelveProjective(int first, int stride) {
        shelveAddends(X, Y, T, first, stride);
        field.add(A, Z, Z);
        for (int lane = 0; lane < LANES; lane++) {
            field.shelve(first + lane * stride + ADDEND, A, lane);
            field.shelve(first + lane * stride + ADDEND + 1, A, lane);
        }
    }

    private void shelveAddends(int x, int y, int t, int first, int stride) {
        field.multiply(C, t, TWO_D);
        field.sumAndDifference(A, B, y, x);
        field.subtract(E, ZERO, C);
        for (int lane = 0; lane < LANES; lane++) {
            for (int part = 0; part < ADDEND; part++) {
                field.shelve(first + lane * stride + part, A + part, lane);
            }
        }
    }

    void setCompressed(int set, int lane, long[] words) {
        field.set(GIVEN_Y + set, lane, words);
    }

    /** For so many of the sets, x^2 = u / v. Leaves u (uv)^((p - 5) / 8) in P, which is x or x times the root of -1, if x exists. */
    void takeRoots(int sets) {
        for (int set = 0; set < sets; set++) {
            field.multiply(GIVEN_Y + set, GIVEN_Y + set, ONE);
            field.square(U + set, GIVEN_Y + set);
            field.multiply(V + set, U + set, D);
            field.subtract(U + set, U + set, ONE);
            field.add(V + set, V + set, ONE);
            field.multiply(UV + set, U + set, V + set);
        }
        // The exponent is 250 ones and then 01. The comments count the ones so far.
        squareAndMultiply(sets, P, UV, 1, UV); // 2
        squareAndMultiply(sets, Q, P, 2, P); // 4
        squareAndMultiply(sets, P, Q, 1, UV); // 5
        squareAndMultiply(sets, Q, P, 5, P); // 10
        squareAndMultiply(sets, P, Q, 10, Q); // 20
        squareAndMultiply(sets, R, P, 20, P); // 40
        squareAndMultiply(sets, P, R, 10, Q); // 50
        squareAndMultiply(sets, Q, P, 50, P); // 100
        squareAndMultiply(sets, R, Q, 100, Q); // 200
        squareAndMultiply(sets, Q, R, 50, P); // 250
        squareAndMultiply(sets, P, Q, 2, UV);
        for (int set = 0; set < sets; set++) {
            field.multiply(P + set, P + set, U + set);
        }
    }

    private void squareAndMultiply(int sets, int out, int base, int squarings, int factor) {
        for (int i = 0, from = base; i < squarings; i++, from = out) {
            for (int set = 0; set < sets; set++) {
                field.square(out + set, from + set);
            }
        }
        for (int set = 0; set < sets; set++) {
            field.multiply(out + set, out + set, factor + set);
        }
    }

    /** After {@link #takeRoots}, shelves a set as addends. Returns a bit for each lane whose point is on the curve. */
    int shelveDecompressed(int set, int oddLanes, int first, int stride) {
        int x = P + set;
        field.square(A, x);
        field.multiply(A, A, V + set);
        field.sumAndDifference(B, A, A, U + set);
        field.multiply(A, A, ONE);
        field.multiply(B, B, ONE);
        int onCurve = 0;
        for (int lane = 0; lane < LANES; lane++) {
            boolean isRoot = field.isZero(A, lane);
            if (isRoot || field.isZero(B, lane)) {
                onCurve |= 1 << lane;
            }
            factors[lane] = isRoot ? PLACE_OF_ONE : PLACE_OF_ROOT_OF_MINUS_ONE;
        }
        multiplyByFactors(x);
        for (int lane = 0; lane < LANES; lane++) {
            factors[lane] = field.isOdd(x, lane) == has(oddLanes, lane) ? PLACE_OF_ONE : PLACE_OF_MINUS_ONE;
        }
        multiplyByFactors(x);
        field.multiply(F, x, GIVEN_Y + set);
        shelveAddends(x, GIVEN_Y + set, F, first, stride);
        return onCurve;
    }

    private void multiplyByFactors(int register) {
        field.fetch(A, factors, 0, 0);
        field.multiply(register, register, A);
    }

    static boolean has(int lanes, int lane) {
        return ((lanes >> lane) & 1) == 1;
    }
}
