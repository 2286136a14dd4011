package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Of four honest nodes, 1 and 2 take no calls. When a third is down, each of them has one link left. */
class TwoBehindRoutersTest {
    @Test
    void blocksGoOnWhicheverOfTheOthersGoesDown() {
        for (int down : List.of(0, 3)) {
            assertThat(blocksTowardsTheEnd(withOneDown(down))).isPositive();
        }
    }

    @Test
    void andAfterOneOfTheTwoIsRestarted() {
        Script script = withOneDown(0).during(5, 6, new SimFault.Crash(List.of(1), false));

        assertThat(blocksTowardsTheEnd(script)).isPositive();
    }

    @Test
    void andThatOneAnswersItsClients() {
        var seconds = new ArrayList<RunRecorder.Second>();
        withOneDown(0).during(5, 6, new SimFault.Crash(List.of(1), false)).run(16, seconds::add);

        assertThat(seconds.get(14).answering()).isGreaterThan(1);
    }

    @Test
    void bothAnswerUntilTheirLastLinkIsGone() {
        var seconds = new ArrayList<RunRecorder.Second>();
        withOneDown(0)
                .during(5, 6, new SimFault.Crash(List.of(1), false))
                .during(14.1, 16, new SimFault.Crash(List.of(3), false))
                .run(16, seconds::add);

        assertThat(seconds.get(13).answering()).isEqualTo(3);
        assertThat(seconds.get(14).answering()).isZero();
    }

    /** Node 3 stands between the two. It asks with another number, as if it had kept an answer from before the start. */
    @Test
    void butNotOnAnOldAnswer() {
        assertThat(blocksIfPassedOnAs(message -> switch (message) {
                    case Message.Question(EpochId epoch, int asker, int asked, long _) ->
                        new Message.Question(epoch, asker, asked, 7);
                    default -> message;
                }))
                .isZero();
    }

    @Test
    void norOnOneThatWasChanged() {
        assertThat(blocksIfPassedOnAs(message -> message instanceof Message.Answer told
                        ? new Message.Answer(told.question(), 0, Optional.empty(), told.signature())
                        : message))
                .isZero();
    }

    private static long blocksIfPassedOnAs(UnaryOperator<Message> change) {
        Middleman liar = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(peer, change.apply(message));
            }
        };
        return blocksTowardsTheEnd(withOneDown(0)
                .during(4, 16, new SimFault.Lie(List.of(3), "passes on falsely", _ -> liar))
                .during(5, 6, new SimFault.Crash(List.of(1), false)));
    }

    private static Script withOneDown(int down) {
        return new Script(4)
                .during(0.001, 16, new SimFault.DialOutOnly(List.of(1, 2)))
                .during(3, 16, new SimFault.Crash(List.of(down), false));
    }

    private static long blocksTowardsTheEnd(Script script) {
        var seconds = new ArrayList<RunRecorder.Second>();
        script.run(16, seconds::add);
        return seconds.get(14).highestHeight() - seconds.get(11).highestHeight();
    }
}
