package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.Tuning;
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

    @Test
    void thenItSkipsToWhereItServesAgain() {
        assertThat(blocksBehindInTheEnd(0.8)).allMatch(blocks -> blocks <= Tuning.CURRENT_LAG_BLOCKS);
    }

    @Test
    void andItKeepsAnswering() {
        var answering = new ArrayList<Long>();
        returning(0.8).run(SECONDS, second -> answering.add(second.answering()));

        assertThat(answering.subList(SECONDS - 5, SECONDS)).containsOnly(4L);
    }

    /** Holding their shares back for it would cost everybody seconds. */
    @Test
    void theOthersDoNotSlowDownForIt() {
        var open = new ArrayList<Long>();

        returning(1.2).run(SECONDS, second -> open.add(second.open()));

        assertThat(open.subList(12, SECONDS)).allMatch(requests -> requests < 100);
    }

    private static void assertCaughtUp(double appliedShare) {
        assertThat(blocksBehindInTheEnd(appliedShare)).anyMatch(blocks -> blocks < 10);
    }

    private static Script returning(double appliedShare) {
        return new Script(4)
                .withStandIns()
                .withLedgersThatApply(appliedShare)
                .during(3, 8, new SimFault.Crash(List.of(0), false));
    }

    private static List<Long> blocksBehindInTheEnd(double appliedShare) {
        var blocksBehind = new ArrayList<Long>();
        returning(appliedShare)
                .run(SECONDS, second -> blocksBehind.add(second.highestHeight() - second.lowestHeight()));
        return blocksBehind.subList(SECONDS - 5, SECONDS);
    }
}
