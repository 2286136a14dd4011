package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One liar of four, who cannot be suspended, goes on filling its events with items that take longer to check than the next take to come. */
class CostlyItemsDelayTest {
    @Test
    void receiptsGoOnMeanwhile() {
        var costly = new Hoards(List.of(3), List.of(0), 150, 1, 1, true);

        Result result = new Script(4).withStandIns().during(3, 19, costly).run(19);

        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().millisAt(50)).isLessThan(2_000);
        assertThat(result.counts().of(Mark.CREATORS_FOUND_COSTLY)).isPositive();
    }
}
