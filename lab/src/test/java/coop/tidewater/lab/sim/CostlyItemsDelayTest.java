package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One liar of four, who cannot be suspended, goes on filling its events with bad items long after it is convicted. */
class CostlyItemsDelayTest {
    @Test
    @Tag("long")
    @ExpectedToFail(
            value = "order-3: nodes go on building on a forger, and checking its items",
            withExceptions = AssertionError.class)
    void receiptsGoOnMeanwhile() {
        var costly = new Hoards(List.of(3), List.of(0), 150, 1, 1, true);

        Result result = new Script(4).withStandIns().during(3, 19, costly).run(19);

        assertThat(result.waits().millisAt(50)).isLessThan(2_000);
    }
}
