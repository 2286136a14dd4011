package coop.tidewater.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangesTest {
    @ParameterizedTest
    @ValueSource(ints = {10, 300, 3_000, 100_000})
    void holdTheirNumbersAndKnowTheirLength(int bound) {
        var random = new Random(bound);
        var numbers = new TreeSet<Long>();
        Ranges ranges = Ranges.NONE;
        for (long number : random.longs(600, 0, bound).distinct().toArray()) {
            numbers.add(number);
            ranges = ranges.with(number);
            long cut = random.nextLong(bound);
            Ranges joined = Ranges.of(ranges.stream().filter(each -> each < cut))
                    .followedBy(Ranges.of(ranges.stream().filter(each -> each >= cut)));

            assertThat(ranges)
                    .isEqualTo(Ranges.of(numbers.stream().mapToLong(Long::longValue)))
                    .isEqualTo(joined);
            assertThat(new NumberPage(ranges).bytes())
                    .hasSize(ranges.encodedBytes())
                    .hasSize(joined.encodedBytes());
        }
    }
}
