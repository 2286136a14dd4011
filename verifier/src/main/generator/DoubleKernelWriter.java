import java.util.List;

/**
 * Six limbs of 42.5 bits, each a double that includes its weight. A fused multiply-add rounds a term into the column's high part, and
 * a second one finds exactly what that has left.
 */
final class DoubleKernelWriter extends KernelWriter {
    private static final String WRAP = "19 * 0x1p-255";

    DoubleKernelWriter() {
        super("DoubleKernels", 6, "double", "DoubleVector", "DOUBLES");
    }

    @Override
    void loadFactor(String factor, int limb) {
        load(factor, limb);
    }

    @Override
    void wrap(String factor, int limb) {
        statement("var w%2$d = %1$s%2$d.mul(%3$s)", factor, limb, WRAP);
    }

    @Override
    void twice(int limb) {
        statement("var d%1$d = a%1$d.add(a%1$d)", limb);
    }

    @Override
    void sumAndStore(List<List<Term>> columns) {
        statement("DoubleVector before, after");
        for (int column = 0; column < limbs; column++) {
            sum(column, columns.get(column));
        }
        int last = limbs - 1;
        statement("var wrap = DoubleVector.broadcast(DOUBLES, %s)", WRAP);
        statement("low0 = high%d.fma(wrap, low0)", last);
        for (int limb = 1; limb < limbs; limb++) {
            statement("low%1$d = low%1$d.add(high%2$d)", limb, limb - 1);
        }
        for (int limb = 0; limb < limbs; limb++) {
            statement("var carry%1$d = low%1$d.add(rounder%1$d).sub(rounder%1$d)", limb);
        }
        store("carry" + last + ".fma(wrap, low0.sub(carry0))", 0);
        for (int limb = 1; limb < limbs; limb++) {
            store("low" + limb + ".sub(carry" + limb + ").add(carry" + (limb - 1) + ")", limb);
        }
    }

    /** Near 1.5 x 2^(52 + w) every double is a multiple of 2^w, which is here the next limb's weight. */
    private void sum(int column, List<Term> terms) {
        int nextWeight = Math.ceilDiv(255 * (column + 1), limbs);
        statement("var rounder%d = DoubleVector.broadcast(DOUBLES, 0x1.8p%d)", column, 52 + nextWeight);
        statement("after = rounder%d", column);
        for (Term term : terms) {
            String product = term.left() + ".fma(" + term.right();
            statement("before = after");
            statement("after = %s, before)", product);
            statement(
                    term.equals(terms.getFirst()) ? "var low%d = %s" : "low%1$d = low%1$d.add(%2$s)",
                    column,
                    product + ", before.sub(after))");
        }
        statement("var high%1$d = after.sub(rounder%1$d)", column);
    }
}
