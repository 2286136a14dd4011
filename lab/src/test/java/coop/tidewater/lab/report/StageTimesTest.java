package coop.tidewater.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StageTimesTest {
    private static StageTimes ordering(long upTo100, long upTo200, long all) {
        return StageTimes.in("""
                commons_wait_stage_seconds_bucket{stage="ordering",le="0.1"} %d
                commons_wait_stage_seconds_bucket{stage="ordering",le="0.2"} %d
                commons_wait_stage_seconds_bucket{stage="ordering",le="+Inf"} %d
                """.formatted(upTo100, upTo200, all));
    }

    @Test
    void theSamplesOfAllNodesWithinAPeriodAreTakenTogether() {
        StageTimes quick = ordering(55, 55, 60).minus(ordering(5, 5, 10));

        assertThat(quick.plus(ordering(0, 50, 50)).percentiles())
                .isEqualTo(Map.of("ordering", new StageTimes.Percentiles(100, 198)));
    }

    @Test
    void aWaitBeyondTheLastBoundIsNotUnderstated() {
        assertThat(ordering(0, 98, 100).percentiles().get("ordering").p99()).isInfinite();
    }
}
