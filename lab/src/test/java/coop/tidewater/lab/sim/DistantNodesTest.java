package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Their links have room for all events, but no echo is ever prompt. */
class DistantNodesTest {
    private static final List<Integer> DISTANT = List.of(0, 1);
    private static final int NEEDED_SECOND = 24;
    private static final int SECONDS = NEEDED_SECOND + 6;

    @Test
    void afterAGapTheyRegainTheGraphAndSoStepInAtOnce() {
        assertTheyStepInAfter(new SimFault.Pause(DISTANT), 300_000);
    }

    @Test
    void soDoThoseThatAreTwiceAsDistant() {
        assertTheyStepInAfter(new SimFault.Partition(DISTANT, List.of(2, 3, 4, 5, 6), false), 600_000);
    }

    /** No event reaches it for a while, so it has given up the graph when it is needed. */
    @ParameterizedTest
    @ValueSource(longs = {600_000, 1_200_000})
    void oneThatFollowsOnlyTheBlocksIsNotCountedOnButStepsInWithinTwentyRoundTrips(long delayMicros) {
        int neededSecond = 30;
        int dueSecond = neededSecond + (int) (20 * Micros.toSeconds(delayMicros));
        var seconds = new ArrayList<RunRecorder.Second>();
        var signers = new ArrayList<Integer>();

        Result result = new Script(4)
                .withStandIns()
                .during(1, dueSecond, new SimFault.PoorLink(List.of(3), Conditions.TARGET.withDelay(delayMicros)))
                .during(8, neededSecond - 2, new Wiretap(3, _ -> deafToEvents()))
                .during(
                        neededSecond - 1,
                        neededSecond,
                        new Moment(world -> world.machines()
                                .forEach(machine -> signers.add(
                                        machine.progress().orElseThrow().signers()))))
                .during(neededSecond, dueSecond, new SimFault.Crash(List.of(0), false))
                .run(dueSecond, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(dueSecond - 1).highestHeight())
                .isGreaterThan(seconds.get(neededSecond + 2).highestHeight());
        assertThat(signers).containsOnly(3);
    }

    /** Its peers' heights come as late as their events, so it seems level with them. */
    @Test
    void oneThatHearsEverythingLongAfterwardsAnswersNoReads() {
        var lateness = new ArrayList<Long>();
        var script = new Script(4).withStandIns().during(3, 60, new Wiretap(3, DistantNodesTest::everLater));
        for (int second = 10; second < 60; second += 5) {
            script.during(second, second + 1, new Moment(world -> {
                Machine slow = world.machines().get(3);
                if (slow.progress().orElseThrow().isCurrent()) {
                    lateness.add(slow.wallMillis() - slow.ledger().certified().timeMillis());
                }
            }));
        }

        assertThat(script.run(60).violations()).isEmpty();
        assertThat(lateness).isNotEmpty().allMatch(millis -> millis < Tuning.RECENT_LAG_MILLIS + Tuning.STUCK_MILLIS);
    }

    private static Middleman deafToEvents() {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof CompactEvent)) {
                    replica.pass(peer, message);
                }
            }
        };
    }

    /** A downlink that carries half of what is sent, and queues the rest. */
    private static Middleman everLater(Machine machine) {
        record Queued(long dueMillis, int peer, Message message) {}
        var queue = new ArrayDeque<Queued>();
        long beganMillis = machine.nowMillis();
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                queue.add(new Queued(2 * machine.nowMillis() - beganMillis, peer, message));
                while (!queue.isEmpty() && queue.peek().dueMillis() <= machine.nowMillis()) {
                    Queued next = queue.remove();
                    replica.pass(next.peer(), next.message());
                }
            }
        };
    }

    private static void assertTheyStepInAfter(SimFault gap, long delayMicros) {
        var seconds = new ArrayList<RunRecorder.Second>();

        Result result = new Script(7)
                .asAmong300()
                .withStandIns()
                .during(1, SECONDS, new SimFault.PoorLink(DISTANT, Conditions.TARGET.withDelay(delayMicros)))
                .during(3, 12, gap)
                .during(NEEDED_SECOND, SECONDS, new SimFault.Crash(List.of(5, 6), true))
                .run(SECONDS, seconds::add);

        assertThat(result.violations()).isEmpty();
        assertThat(seconds.get(NEEDED_SECOND + 3).highestHeight())
                .isGreaterThan(seconds.get(NEEDED_SECOND + 1).highestHeight());
    }
}
