import java.util.List;

/**
 * Five limbs of 51 bits. Java has no wide product of vectors, so each column is summed twice. Doubles find it to within 2^61, as a
 * multiple of 2^59. Longs find its lowest 64 bits, and so exactly what the doubles have left.
 */
final class LongKernelWriter extends KernelWriter {
    private static final int BITS = 51;
    private static final int ESTIMATE_UNIT = 59;

    /** All doubles within 2^110 of this are 2^59 apart, so their bits count the multiples. */
    private static final double ROUNDER = 0x1.8p111;

    /** Added before the carry is taken and subtracted after, so that limbs lie around zero. */
    private static final long HALF = 1L << (BITS - 1);

    LongKernelWriter() {
        super("LongKernels", 5, "long", "LongVector", "LONGS");
    }

    @Override
    void loadFactor(String factor, int limb) {
        load(factor, limb);
        statement("var f%1$s%2$d = (DoubleVector) %1$s%2$d.convertShape(VectorOperators.L2D, DOUBLES, 0)", factor, limb);
    }

    @Override
    void wrap(String factor, int limb) {
        statement("var w%2$d = %1$s%2$d.mul(19L)", factor, limb);
        statement("var fw%2$d = f%1$s%2$d.mul(19.0)", factor, limb);
    }

    @Override
    void twice(int limb) {
        statement("var d%1$d = a%1$d.add(a%1$d)", limb);
        statement("var fd%1$d = fa%1$d.add(fa%1$d)", limb);
    }

    @Override
    void sumAndStore(List<List<Term>> columns) {
        statement("var rounder = DoubleVector.broadcast(DOUBLES, %s)", Double.toHexString(ROUNDER));
        for (int column = 0; column < limbs; column++) {
            String estimate = "rounder";
            String exact = "";
            for (Term term : columns.get(column)) {
                estimate = "f%s.fma(f%s, %s)".formatted(term.left(), term.right(), estimate);
                String product = "%s.mul(%s)".formatted(term.left(), term.right());
                exact = exact.isEmpty() ? product : "%s.add(%s)".formatted(exact, product);
            }
            statement("var high%d = %s.reinterpretAsLongs()", column, estimate);
            statement("var low%1$d = %2$s.sub(high%1$d.lanewise(VectorOperators.LSHL, %3$d))", column, exact, ESTIMATE_UNIT);
        }
        int shift = ESTIMATE_UNIT - BITS;
        long rounderBits = Double.doubleToRawLongBits(ROUNDER) << shift;
        statement("low0 = low0.add(high%d.mul(19L << %d)).add(%dL)", limbs - 1, shift, HALF - 19 * rounderBits);
        for (int limb = 1; limb < limbs; limb++) {
            statement(
                    "low%1$d = low%1$d.add(high%2$d.lanewise(VectorOperators.LSHL, %3$d)).add(%4$dL)",
                    limb, limb - 1, shift, HALF - rounderBits);
        }
        for (int limb = 0; limb < limbs; limb++) {
            String carry = "low" + Math.floorMod(limb - 1, limbs) + ".lanewise(VectorOperators.ASHR, " + BITS + ")";
            String rest = "low" + limb + ".and(" + (2 * HALF - 1) + "L).sub(" + HALF + "L)";
            store(rest + ".add(" + carry + (limb == 0 ? ".mul(19L))" : ")"), limb);
        }
    }
}
