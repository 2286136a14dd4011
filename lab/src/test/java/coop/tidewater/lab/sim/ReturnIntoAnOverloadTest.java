package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One node of four is down for five seconds, and its ledger is as quick as the others'. */
@Tag("long")
class ReturnIntoAnOverloadTest {
    private static final int SECONDS = 26;

    @Test
    void itCatchesUpIfTheLedgersHaveTimeToSpare() {
        assertCaughtUp(2);
    }

    @Test
    void andIfTheyHaveNone() {
        assertCaughtUp(0.8);
    }

    private static void assertCaughtUp(double appliedShare) {
        var blocksBehind = new ArrayList<Long>();
        new Script(4)
                .withStandIns()
                .withLedgersThatApply(appliedShare)
                .during(3, 8, new SimFault.Crash(List.of(0), false))
                .run(SECONDS, second -> blocksBehind.add(second.highestHeight() - second.lowestHeight()));
        assertThat(blocksBehind.subList(SECONDS - 5, SECONDS)).anyMatch(blocks -> blocks < 10);
    }
}
