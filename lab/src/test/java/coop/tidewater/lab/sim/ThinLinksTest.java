package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Flooder;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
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

    /** A page is longer than a link's queue, and is sent four times as fast as it leaves. */
    @Test
    void aPageThatBreaksTheLinkIsSentSlowlyNextTime() {
        List<Integer> all = List.of(0, 1, 2, 3);

        Result result = new Script(4)
                .withLongPosts()
                .during(1, 2, new SimFault.ForGood(new SimFault.PoorNetwork(Conditions.TARGET.withUplink(40))))
                .during(1, 2, new SimFault.ForGood(new SimFault.ShortQueues(all, 1 << 20)))
                .during(1, 9, new HostileMembers(all, HostileMembers.Abuse.LONG_POSTS, true, 50, Micros.ofSeconds(9)))
                .during(10, 11, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.EMPTY))
                .run(12);

        assertThat(result.violations()).isEmpty();
    }
}
