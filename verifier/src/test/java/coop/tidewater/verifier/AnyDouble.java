package coop.tidewater.verifier;

import static coop.tidewater.verifier.Polynomial.power;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;

/**
 * Stands in for DoubleVector, and for all inputs at once: a polynomial in them, whose value is a multiple of 2^{@code unit}. Where a
 * result may need more than 53 bits, its rounding is one more unknown, of at most half the last bit.
 */
public record AnyDouble(Polynomial value, int unit) {
    /** Its length is the number of lanes. */
    public static final String SPECIES_PREFERRED = "1";

    private static final int PRECISION = 53;

    static AnyDouble rounded(Polynomial exact, int unit) {
        assertThat(unit).isGreaterThan(Double.MIN_EXPONENT);
        if (exact.most().compareTo(power(PRECISION + unit)) <= 0) {
            return new AnyDouble(exact, unit);
        }
        Polynomial error = Polynomial.unknown(power(exponentOf(exact.most()) - PRECISION));
        return new AnyDouble(exact.plus(error), Math.max(unit, exponentOf(exact.least()) - PRECISION + 1));
    }

    private static int exponentOf(BigDecimal magnitude) {
        return magnitude.toBigInteger().bitLength() - 1;
    }

    public static AnyDouble broadcast(String species, double constant) {
        int zeros = Long.numberOfTrailingZeros(Double.doubleToLongBits(constant) | 1L << (PRECISION - 1));
        return new AnyDouble(
                Polynomial.of(new BigDecimal(constant)), Math.getExponent(constant) - PRECISION + 1 + zeros);
    }

    public static AnyDouble fromArray(String species, Object[] memory, int index) {
        return (AnyDouble) memory[index];
    }

    public void intoArray(Object[] memory, int index) {
        memory[index] = this;
    }

    public AnyDouble add(AnyDouble other) {
        return rounded(value.plus(other.value), Math.min(unit, other.unit));
    }

    public AnyDouble sub(AnyDouble other) {
        return rounded(value.minus(other.value), Math.min(unit, other.unit));
    }

    public AnyDouble mul(double constant) {
        AnyDouble factor = broadcast(SPECIES_PREFERRED, constant);
        return rounded(value.times(factor.value), unit + factor.unit);
    }

    public AnyDouble fma(AnyDouble factor, AnyDouble addend) {
        return rounded(value.times(factor.value).plus(addend.value), Math.min(unit + factor.unit, addend.unit));
    }

    /** Between two powers of two, a positive double's bits rise evenly with its value. */
    public AnyLong reinterpretAsLongs() {
        int exponent = exponentOf(value.most());
        assertThat(value.constant()).isPositive();
        assertThat(exponentOf(value.least())).as("the least exponent").isEqualTo(exponent);
        return new AnyLong(value.minus(Polynomial.of(power(exponent))).times(power(PRECISION - 1 - exponent)))
                .add(Double.doubleToRawLongBits(Math.scalb(1.0, exponent)));
    }
}
