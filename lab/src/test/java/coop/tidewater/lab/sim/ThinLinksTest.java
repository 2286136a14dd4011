package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Flooder;
import coop.tidewater.lab.sim.net.Conditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every uplink is a tenth of what the nodes were told, and a third of the nodes pull all that they can. */
class ThinLinksTest {
    private static final int SECONDS = 30;

    /** What was served before the congestion showed has left by then. */
    private static final int SETTLED_SECOND = 15;

    @Test
    void aFloodOfPullsDoesNotStopTheRounds() {
        var rounds = new ArrayList<Long>();
        Result result = new Script(10)
                .during(1, SECONDS, new SimFault.PoorNetwork(Conditions.TARGET.withUplink(20)))
                .during(3, SECONDS, new SimFault.Lie(List.of(7, 8, 9), liar -> new Flooder(liar, Flooder.Kind.PULLS)))
                .run(SECONDS, second -> rounds.add(second.round()));

        assertThat(result.violations()).isEmpty();
        assertThat(rounds.subList(SETTLED_SECOND, SECONDS)).doesNotHaveDuplicates();
    }
}
