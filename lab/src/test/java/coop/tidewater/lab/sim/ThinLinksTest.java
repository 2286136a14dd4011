package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Flooder;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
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

    @Test
    @Tag("long")
    void norIfTheLiarsHaveFastLinksAndFillTheirEvents() {
        var heights = new ArrayList<Long>();
        List<Integer> liars = List.of(7, 8, 9);

        Result result = new Script(10)
                .withStandIns()
                .during(1, SECONDS, new SimFault.PoorNetwork(Conditions.TARGET.withUplink(20)))
                .during(2, SECONDS, new SimFault.PoorLink(liars, Conditions.TARGET.withUplink(2_000)))
                .during(3, SECONDS, new SimFault.Lie(liars, FillsAndPulls::new))
                .withoutSuspension()
                .run(SECONDS, second -> heights.add(second.highestHeight()));

        assertThat(result.violations()).isEmpty();
        assertThat(heights.get(SECONDS - 1) - heights.get(SETTLED_SECOND)).isGreaterThan(SECONDS - SETTLED_SECOND);
    }

    private record FillsAndPulls(Middleman fills, Middleman pulls) implements Middleman {
        FillsAndPulls(Insider liar) {
            this(
                    new JunkCarrier(
                            liar,
                            7,
                            400_000,
                            JunkCarrier.paymentsBy(1_000_000, new AtomicLong()::incrementAndGet),
                            new AtomicReference<>()),
                    new Flooder(liar, Flooder.Kind.PULLS));
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (!(message instanceof CompactEvent)) {
                links.pass(peer, message);
            }
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            pulls.incoming(peer, message, replica);
        }

        @Override
        public boolean gagsReplica() {
            return true;
        }

        @Override
        public void logged(Event event) {
            pulls.logged(event);
            fills.logged(event);
        }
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
