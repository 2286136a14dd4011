package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.metrics.ReturnLog;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReturnLogTest {
    private final List<String> lines = new ArrayList<>();
    private final ReturnLog log = new ReturnLog(lines::add);
    private final Counters counters = new Counters();

    @Test
    void eachStageGetsALineWithItsOwnTimeAndBytes() {
        observe(1_000, 100, -1, 0);
        observe(1_500, 100, 300, 0);
        counters.add(Mark.BLOCK_BYTES_FETCHED, 40_000_000);
        counters.add(Mark.POSITIONS_APPLIED, 7_000);
        observe(4_000, 280, 310, 30);
        counters.add(Mark.POSITIONS_APPLIED, 500);
        observe(5_000, 320, 320, 0);

        assertThat(lines).hasSize(3);
        assertThat(lines.get(0)).startsWith("return, ms 0 to 500: hearing").contains("200 blocks behind");
        assertThat(lines.get(1)).contains("500 to 3000: fetching", "7000 positions", "40 of blocks", "holds 30");
        assertThat(lines.get(2))
                .contains("3000 to 4000: applying", "500 positions", ": 0 of blocks")
                .endsWith("now back");
    }

    @Test
    void aSmallLagGetsNoneAndAnHourBehindAFewDozen() {
        observe(0, 100, 110, 0);
        observe(10_000, 200, 200, 0);
        assertThat(lines).isEmpty();

        LongStream.range(11, 3_600).forEach(second -> observe(1_000 * second, 200, 500, 0));
        assertThat(lines).hasSizeBetween(10, 40);
    }

    private void observe(long millis, long height, long networkHeight, int heldBlocks) {
        boolean isLevel = height == networkHeight;
        var progress = new Progress(
                0,
                0,
                0,
                height,
                networkHeight,
                3,
                4,
                0,
                0,
                0,
                true,
                isLevel,
                isLevel,
                Mode.FULL,
                false,
                List.of(),
                List.of(),
                Optional.empty());
        log.observe(millis, progress, heldBlocks, counters);
    }
}
