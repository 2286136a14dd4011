package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** web/test/books.test.ts has the same cases. */
class WeightedSharesTest {
    @Test
    void theRestGoesToTheLargestRemaindersAndThenToTheEarlierRows() {
        assertThat(WeightedShares.of(100, List.of(1L, 1L, 1L))).containsExactly(34L, 33L, 33L);
        assertThat(WeightedShares.of(10, List.of(1L, 0L, 2L, 4L))).containsExactly(1L, 0L, 3L, 6L);
        assertThat(WeightedShares.of(1, List.of(0L, 5L, 5L))).containsExactly(0L, 1L, 0L);
    }

    @Test
    void theyAddUpAndEachIsWithinOneOfItsExactShare() {
        var random = new Random(74);
        for (int trial = 0; trial < 500; trial++) {
            long total = 1 + (random.nextLong() >>> random.nextInt(2, 64));
            List<Long> weights = random.longs(1 + random.nextInt(40), 1, 2L << random.nextInt(60))
                    .boxed()
                    .toList();
            BigInteger sum = weights.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
            List<Long> shares = WeightedShares.of(total, weights);

            assertThat(shares.stream().mapToLong(share -> share).sum()).isEqualTo(total);
            for (int place = 0; place < weights.size(); place++) {
                BigInteger exact = BigInteger.valueOf(total).multiply(BigInteger.valueOf(weights.get(place)));
                assertThat(BigInteger.valueOf(shares.get(place))
                                .multiply(sum)
                                .subtract(exact)
                                .abs())
                        .isLessThan(sum);
            }
        }
    }

    @Test
    void nothingIsSharedByNoWeightOrANegativeOne() {
        assertThatIllegalArgumentException().isThrownBy(() -> WeightedShares.of(5, List.of(0L)));
        assertThatIllegalArgumentException().isThrownBy(() -> WeightedShares.of(5, List.of(2L, -1L)));
        assertThatIllegalArgumentException().isThrownBy(() -> WeightedShares.of(0, List.of(2L)));
    }
}
