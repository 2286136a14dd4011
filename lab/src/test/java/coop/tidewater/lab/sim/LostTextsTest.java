package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.store.RealLedger;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block holds no post's text. So a node that has lost a block must make it again from its own log, and not fetch it. */
class LostTextsTest {
    private static final Middleman GIVES_NO_POSTS = new Middleman() {
        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (!(message instanceof Message.AskPiece)) {
                replica.pass(peer, message);
            }
        }
    };

    private final Script script = new Script(4);

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 16})
    void theHonestNodesLosePowerAndOnlyALiarStillHasTheLastBlocks(int seed) {
        Result result = new Script(4, seed)
                .moving(1 + seed * 0.2, Membership.Kind.NEW_KEYS, 0)
                .during(1, 10, new SimFault.ForGood(new SimFault.Lie(List.of(3), _ -> GIVES_NO_POSTS)))
                .during(8, 9, new SimFault.Crash(List.of(0, 1, 2), true))
                .run(10);

        assertThat(result.violations()).isEmpty();
    }

    @Test
    void nodesStopWaitingForATextThatNoneHasThoughItsPageIsNotFull() {
        assertThat(afterLosingATextOn(List.of(0, 1, 2, 3)))
                .allMatch(node -> node.isBack() && node.waitingFor().isEmpty());
    }

    @Test
    void butNotWhileASeatThatMayHaveItIsAway() {
        script.during(8, 25, new SimFault.Crash(List.of(3), false));

        assertThat(afterLosingATextOn(List.of(0, 1, 2)))
                .allMatch(node -> !node.isBack() && node.waitingFor().orElse("").startsWith("older posts"));
    }

    private List<Progress> afterLosingATextOn(List<Integer> nodes) {
        var seen = new ArrayList<Progress>();
        script.withActionsPerSecond(20)
                .during(8, 9, new SimFault.Crash(nodes, false))
                .during(
                        8.5,
                        8.5,
                        new Moment(world -> world.machines(nodes)
                                .forEach(machine ->
                                        ((RealLedger) machine.ledger()).loseText(InitialState.OLD_POSTS - 1))))
                .during(
                        24,
                        24,
                        new Moment(world -> world.machines(nodes)
                                .forEach(machine -> seen.add(machine.progress().orElseThrow()))))
                .run(25);
        assertThat(seen).hasSameSizeAs(nodes);
        return seen;
    }
}
