package coop.tidewater.replica.create;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of seven seats, 5 and 6 lie. They ask without pause by way of node 0, which the next node charges for what it passes on. */
class HearsayTest {
    private static final int RELAY = 2;
    private static final int HONEST_ASKER = 1;

    private final TestNode relay = new TestNode(7);
    private final TestNode asked = new TestNode(7);
    private final Committee committee = relay.lineage.newest();
    private final Hearsay passing = new Hearsay(committee, relay.peers, TestNode.ALL_SIGNATURES_HOLD, relay);
    private final Hearsay answering = new Hearsay(committee, asked.peers, TestNode.ALL_SIGNATURES_HOLD, asked);

    @Test
    void liarsCannotCrowdOutAnotherNodesQuestions() {
        for (int second = 0; second < 30; second++) {
            flood();
            assertThat(isAnsweredThroughTheRelay(HONEST_ASKER))
                    .as("second " + second)
                    .isTrue();
        }
    }

    @Test
    void norItsPolls() {
        while (asked.peers.get(RELAY).maySendQuestion(0)) {
            // All that the relay may pass on is used up.
        }

        assertThat(asked.peers.get(RELAY).maySendPoll(0)).isTrue();
    }

    private void flood() {
        for (int millis = 0; millis < 1_000; millis += 10) {
            relay.pass(10);
            asked.pass(10);
            for (int liar : List.of(5, 6)) {
                isAnsweredThroughTheRelay(liar);
                answering.receive(liar, question(liar, 0));
            }
        }
    }

    /** Each of the two is node 0 to itself, so the question is addressed anew on the way. */
    private boolean isAnsweredThroughTheRelay(int asker) {
        relay.sent.clear();
        passing.receive(asker, question(asker, 3));
        return !relay.sent.isEmpty() && answering.receive(RELAY, question(asker, 0));
    }

    private Message.Question question(int asker, int to) {
        return new Message.Question(committee.id(), asker, to, 1);
    }
}
