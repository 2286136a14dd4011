package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardsLackingException;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GathererTest {
    private static final int STEP_MILLIS = 100;

    private final TestNode node = new TestNode(4);
    private final Gatherer gatherer =
            new Gatherer(node.peers, new Downloader(node.peers, node, 1 << 20), node, node.counters);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSeatThatIsSilentDoesNotCountAsHavingAnswered(boolean doAllAnswer) {
        CompletableFuture<byte[]> answer =
                ask(new ArrayList<>(List.of(1, 2, 3)), new ShardQuestion.ContentsOf(0, Hash.ZERO));
        run(4 * STALL_MILLIS, doAllAnswer ? 0 : 1, new byte[0]);

        assertThat(answer.exceptionNow())
                .isInstanceOfSatisfying(
                        ShardsLackingException.class,
                        lacking -> assertThat(lacking.haveAllAnswered()).isEqualTo(doAllAnswer));
    }

    @Test
    void aSeatThatIsSilentIsNotWaitedOutWhileAnotherCouldRebuildTheShard() {
        CompletableFuture<byte[]> answer = ask(
                new ArrayList<>(List.of(1, 2, 3)), new ShardQuestion.Rebuilt(0, Hash.ZERO, Section.Kind.POSTS, 0, 0));
        run(STALL_MILLIS, 1, new byte[] {7});

        assertThat(answer.resultNow()).containsExactly(7);
    }

    /** Until a seat gives some bytes. */
    private CompletableFuture<byte[]> ask(List<Integer> seats, ShardQuestion question) {
        return gatherer.askOneOf(seats, question, Seats.Urgency.REPAIR)
                .thenCompose(
                        bytes -> bytes.length > 0 ? CompletableFuture.completedFuture(bytes) : ask(seats, question));
    }

    /** @param silent so many of the first questions get no answer */
    private void run(int millis, int silent, byte[] bytes) {
        int heard = silent;
        for (int left = millis; left > 0; left -= STEP_MILLIS) {
            node.pass(STEP_MILLIS);
            gatherer.tick();
            node.sendQueue.tick();
            for (; heard < node.sent.size(); heard++) {
                TestNode.Sent sent = node.sent.get(heard);
                var request = (Message.AskHistory) sent.message();
                gatherer.receive(
                        sent.peer(), request, Message.Slice.of(request, bytes).getFirst());
            }
        }
    }
}
