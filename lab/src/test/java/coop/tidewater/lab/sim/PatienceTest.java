package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
}
