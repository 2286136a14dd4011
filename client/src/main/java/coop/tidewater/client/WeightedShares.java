package coop.tidewater.client;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a total by weights, such as a dividend by hours. web/src/shares.ts is its twin. */
public final class WeightedShares {
    private WeightedShares() {}

    /**
     * Each share is rounded down, and the rest goes one at a time to the largest remainders, the earlier of equal ones first. So they add up to
     * the total, each is within one of its exact share, and officers who have the same list get the same rows.
     */
    public static List<Long> of(long total, List<Long> weights) {
        BigInteger sum = weights.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
        if (total <= 0) {
            throw new IllegalArgumentException("the total to share must be above zero");
        }
        if (sum.signum() == 0 || weights.stream().anyMatch(weight -> weight < 0)) {
            throw new IllegalArgumentException("no weight may be negative, and one must be above zero");
        }
        List<BigInteger[]> exact = weights.stream()
                .map(weight -> BigInteger.valueOf(total)
                        .multiply(BigInteger.valueOf(weight))
                        .divideAndRemainder(sum))
                .toList();
        long[] shares =
                exact.stream().mapToLong(each -> each[0].longValueExact()).toArray();
        IntStream.range(0, shares.length)
                .boxed()
                .sorted(Comparator.comparing(place -> exact.get(place)[1], Comparator.reverseOrder()))
                .limit(total - Arrays.stream(shares).sum())
                .forEach(place -> shares[place]++);
        return Arrays.stream(shares).boxed().toList();
    }
}
