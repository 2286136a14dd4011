package coop.tidewater.ledger.shards;

/** GF(2^16), as polynomials modulo x^16 + x^12 + x^3 + x + 1. Adding and subtracting are both exclusive or. */
final class GaloisField {
    static final int BITS = 16;

    private static final int MODULUS = 0x1100B;
    private static final int NONZERO_ELEMENTS = (1 << BITS) - 1;
    private static final char[] POWERS = new char[NONZERO_ELEMENTS];
    private static final char[] LOGARITHMS = new char[1 << BITS];

    static {
        for (int exponent = 0, element = 1; exponent < NONZERO_ELEMENTS; exponent++, element = timesX(element)) {
            POWERS[exponent] = (char) element;
            LOGARITHMS[element] = (char) exponent;
        }
    }

    private GaloisField() {}

    static int timesX(int element) {
        return (element << 1) ^ ((element >> (BITS - 1)) * MODULUS);
    }

    /** To the base x, of an element that is not zero. */
    static int log(int element) {
        return LOGARITHMS[element];
    }

    static int exp(int exponent) {
        return POWERS[Math.floorMod(exponent, NONZERO_ELEMENTS)];
    }
}
