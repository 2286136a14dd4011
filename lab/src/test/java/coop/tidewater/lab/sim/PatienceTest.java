package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The simulator's own demand for progress, when it takes the network to have healed and it has not. */
class PatienceTest {
    /** No events pass from second 10 on, for so long. The first motion is through by then, and the second not yet made. */
    private static Result withAStallOf(int seconds) {
        Script script = new Script(4).moving(1, Membership.Kind.NEW_KEYS, 1).moving(12, Membership.Kind.NEW_KEYS, 2);
        for (int node : List.of(0, 3)) {
            script.during(0.5, 1, new SimFault.ForGood(new Wiretap(node, machine -> new Middleman() {
                @Override
                public void outgoing(int peer, Message message, Channel links) {
                    long second = machine.nowMillis() / 1000;
                    if (!(message instanceof CompactEvent) || second < 10 || second >= 10 + seconds) {
                        links.pass(peer, message);
                    }
                }
            })));
        }
        return script.run(1);
    }

    @Test
    void aLaterMotionHasOnlyAMinute() {
        assertThat(withAStallOf(30).violations()).isEmpty();
        assertThat(withAStallOf(70).violations()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo(Promise.P6);
            assertThat(violation.examples().getFirst()).contains("motions");
        });
    }

    /** Seed 10100180. An emptied node gets no shards until second 150, while a thin link carries the flood for 10 s or for minutes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsGetMoreTimeOnlyWhileASmuggledFloodIsStillCarried(boolean isLong) {
        var flood = new HostileMembers(
                List.of(0), HostileMembers.Abuse.LONG_POSTS, true, isLong ? 1_500 : 100, Micros.ofSeconds(21));
        Result result = new Script(4)
                .asAmong300()
                .withActionsPerSecond(20)
                .during(20, 21, flood)
                .during(18, 19, new SimFault.LostDisk(List.of(3), SimFault.LostDisk.Loss.ONLY_THE_FOUNDING_STATE))
                .during(19.01, 20, new SimFault.ForGood(new Wiretap(3, machine -> new Middleman() {
                    @Override
                    public void outgoing(int peer, Message message, Channel links) {
                        if (!(message instanceof Message.AskHistory) || machine.nowMillis() >= 150_000) {
                            links.pass(peer, message);
                        }
                    }
                })))
                .run(18);

        assertThat(result.violations())
                .hasSize(isLong ? 0 : 1)
                .allMatch(violation -> violation.examples().getFirst().contains("its shards"));
        assertThat(result.simulatedMicros() > Micros.ofSeconds(150)).isEqualTo(isLong);
    }

    /** Whether they are through within the two minutes, or go on beyond. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void motionsGiveNoTimeToANodeThatTheyDoNotName(int motions) {
        var script = new Script(5);
        IntStream.range(0, motions).forEach(node -> script.moving(100 + 45 * node, Membership.Kind.MOVE, node));
        script.during(0.2, 1, new SimFault.ForGood(new Wiretap(3, machine -> new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (machine.nowMillis() >= 140_000) {
                    replica.pass(peer, message);
                }
            }
        })));

        assertThat(script.run(1).violations())
                .singleElement()
                .satisfies(
                        violation -> assertThat(violation.examples().getFirst()).contains("node 3"));
    }

    /** The patience ends at second 121. The second motion has nothing left to vote on, so it restarts its node and is through at once. */
    private static Result withALastRestartAt(double second) {
        return new Script(4)
                .moving(100, Membership.Kind.UPGRADE, 2)
                .moving(second, Membership.Kind.UPGRADE, 2)
                .run(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {118, 121.1})
    void aNodeThatTheLastMotionRestartsHasTimeToComeBack(double second) {
        assertThat(withALastRestartAt(second).violations()).isEmpty();
    }

    /** Seed 70105404. */
    @Test
    @ExpectedToFail(
            value = "v5-a-restart-at-the-end-of-the-patience: the node has only what is left of the two minutes",
            withExceptions = AssertionError.class)
    void alsoJustBeforeThePatienceEnds() {
        assertThat(withALastRestartAt(120.7).violations()).isEmpty();
    }
}
