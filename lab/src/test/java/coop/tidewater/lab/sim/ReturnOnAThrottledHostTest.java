package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.SimFault.Crash;
import coop.tidewater.lab.sim.SimFault.Throttle;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One node of four is down for five seconds. The load is light, but weighs on a ledger as the peak does on a real one. */
class ReturnOnAThrottledHostTest {
    private static final List<Integer> RETURNER = List.of(3);
    private static final int SECONDS = 26;
    private static final double REPLAYED_OVER_OFFERED = 76_000.0 / 40_000;
    private static final int LEVEL_BLOCKS = 10;

    private static List<Long> behindWithAllCores = List.of();
    private static List<Long> behindWhenThrottled = List.of();

    @BeforeAll
    static void play() {
        behindWithAllCores = blocksBehindInTheEnd(Processor.CORES);
        behindWhenThrottled = blocksBehindInTheEnd(0.5);
    }

    @Test
    void itCatchesUpUnderThatLoad() {
        assertThat(behindWithAllCores).allMatch(blocks -> blocks < LEVEL_BLOCKS);
    }

    @Test
    @ExpectedToFail(
            value = "n-32: one thread replays, and at half its speed it gains nothing",
            withExceptions = AssertionError.class)
    void andOnAThrottledHost() {
        assertThat(behindWhenThrottled).allMatch(blocks -> blocks < LEVEL_BLOCKS);
    }

    private static List<Long> blocksBehindInTheEnd(double cores) {
        var blocksBehind = new ArrayList<Long>();
        Result result = new Script(4)
                .foundedIn(Version.newest())
                .withStandIns()
                .withLedgersThatApply(REPLAYED_OVER_OFFERED)
                .during(3, 8, new Crash(RETURNER, false))
                .during(3, SECONDS, new Throttle(RETURNER, cores))
                .run(SECONDS, second -> blocksBehind.add(second.highestHeight() - second.lowestHeight()));
        assertThat(result.violations()).isEmpty();
        return blocksBehind.subList(SECONDS - 5, SECONDS);
    }
}
