package coop.tidewater.verifier;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A sum of products of unknowns, with exact coefficients. Each unknown lies within its bound, either side of zero. */
record Polynomial(Map<List<Unknown>, BigDecimal> terms) {
    record Unknown(long number, BigDecimal bound) {}

    private static final AtomicLong UNKNOWNS = new AtomicLong();

    static BigDecimal power(int exponent) {
        return new BigDecimal(Math.scalb(1.0, exponent));
    }

    static Polynomial of(BigDecimal constant) {
        return new Polynomial(Map.of(List.of(), constant));
    }

    static Polynomial unknown(BigDecimal bound) {
        return new Polynomial(Map.of(List.of(new Unknown(UNKNOWNS.incrementAndGet(), bound)), BigDecimal.ONE));
    }

    Polynomial plus(Polynomial other) {
        var sum = new HashMap<>(terms);
        other.terms.forEach((unknowns, coefficient) -> sum.merge(unknowns, coefficient, BigDecimal::add));
        sum.values().removeIf(coefficient -> coefficient.signum() == 0);
        return new Polynomial(sum);
    }

    Polynomial minus(Polynomial other) {
        return plus(other.times(BigDecimal.ONE.negate()));
    }

    Polynomial times(BigDecimal factor) {
        return times(of(factor));
    }

    Polynomial times(Polynomial other) {
        var product = new HashMap<List<Unknown>, BigDecimal>();
        terms.forEach((left, a) -> other.terms.forEach((right, b) -> product.merge(
                Stream.concat(left.stream(), right.stream())
                        .sorted(Comparator.comparingLong(Unknown::number))
                        .toList(),
                a.multiply(b),
                BigDecimal::add)));
        return new Polynomial(product);
    }

    BigDecimal constant() {
        return terms.getOrDefault(List.of(), BigDecimal.ZERO);
    }

    /** No value is larger in magnitude. */
    BigDecimal most() {
        return terms.entrySet().stream()
                .map(term -> term.getKey().stream()
                        .map(Unknown::bound)
                        .reduce(term.getValue().abs(), BigDecimal::multiply))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** None is smaller. */
    BigDecimal least() {
        return constant().abs().multiply(BigDecimal.TWO).subtract(most()).max(BigDecimal.ZERO);
    }
}
