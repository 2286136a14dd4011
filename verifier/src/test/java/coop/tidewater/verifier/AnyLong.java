package coop.tidewater.verifier;

import static coop.tidewater.verifier.Polynomial.power;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;

/** Stands in for LongVector as {@link AnyDouble} does for doubles. Its polynomial is an integer that equals it modulo 2^64. */
public final class AnyLong {
    public static final String SPECIES_PREFERRED = AnyDouble.SPECIES_PREFERRED;

    /** Stands in for VectorOperators. */
    public enum Operator {
        LSHL,
        ASHR,
        L2D
    }

    private final Polynomial congruent;

    /** By their number. A mask and a shift of one value must meet the same unknown. */
    private final Map<Integer, Polynomial> lowBits = new HashMap<>();

    AnyLong(Polynomial congruent) {
        this.congruent = congruent;
    }

    /** Fails unless the polynomial is small enough to be the value itself. */
    Polynomial value() {
        BigDecimal turns = congruent.constant().divide(power(Long.SIZE), 0, RoundingMode.HALF_EVEN);
        Polynomial value = congruent.minus(Polynomial.of(turns.multiply(power(Long.SIZE))));
        assertThat(value.most()).as("a long").isLessThan(power(Long.SIZE - 1));
        return value;
    }

    private Polynomial lowBits(int count) {
        return lowBits.computeIfAbsent(
                count, _ -> Polynomial.unknown(power(count - 1)).plus(Polynomial.of(power(count - 1))));
    }

    private static AnyLong of(long constant) {
        return new AnyLong(Polynomial.of(BigDecimal.valueOf(constant)));
    }

    public static AnyLong fromArray(String species, Object[] memory, int index) {
        return (AnyLong) memory[index];
    }

    public void intoArray(Object[] memory, int index) {
        memory[index] = this;
    }

    public AnyLong add(AnyLong other) {
        return new AnyLong(congruent.plus(other.congruent));
    }

    public AnyLong add(long constant) {
        return add(of(constant));
    }

    public AnyLong sub(AnyLong other) {
        return new AnyLong(congruent.minus(other.congruent));
    }

    public AnyLong sub(long constant) {
        return sub(of(constant));
    }

    public AnyLong mul(AnyLong other) {
        return new AnyLong(congruent.times(other.congruent));
    }

    public AnyLong mul(long constant) {
        return mul(of(constant));
    }

    public AnyLong and(long mask) {
        assertThat(Long.bitCount(mask + 1)).isOne();
        return new AnyLong(lowBits(Long.bitCount(mask)));
    }

    public AnyLong lanewise(Operator shift, int bits) {
        return switch (shift) {
            case LSHL -> mul(1L << bits);
            case ASHR -> new AnyLong(value().minus(lowBits(bits)).times(power(-bits)));
            case L2D -> throw new IllegalArgumentException();
        };
    }

    public AnyDouble convertShape(Operator conversion, String species, int part) {
        assertThat(conversion).isEqualTo(Operator.L2D);
        return AnyDouble.rounded(value(), 0);
    }
}
