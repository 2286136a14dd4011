package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardsLackingException;
import coop.tidewater.ledger.shards.Cell;
import coop.tidewater.ledger.shards.StripeEncoder;
import coop.tidewater.ledger.shards.StripeLayout;
import coop.tidewater.ledger.shards.StripeReader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GathererTest {
    private static final int STEP_MILLIS = 100;
    private static final StripeEncoder.Encoded ONE_CELL =
            StripeEncoder.encode(new StripeLayout(1, 1, 1), new byte[] {7}, List.of(0));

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

    /** Seed 9200490. One seat has them all, and its link carries one in a second. */
    @Test
    void aRepairOutlastsTheQueueOfASeatThatKeepsAnswering() {
        List<CompletableFuture<StripeReader>> repairs =
                IntStream.range(0, 20).mapToObj(this::repairFromSeat1).toList();
        for (TestNode.Sent asked : List.copyOf(node.sent)) {
            answerAfterASecond(asked);
        }

        assertThat(repairs).allSatisfy(repair -> assertThat(repair).isCompleted());
    }

    /** Seed 10100180. The seat's thin link is taken up by others' answers. */
    @Test
    void soDoesAQuestionForAPeriodsContentsThoughTheAnswersAreFarApart() {
        var _ = repairFromSeat1(0);
        answerAfterASecond(node.sent.getLast());
        var request = new Message.AskHistory(new ShardQuestion.ContentsOf(0, Hash.ZERO));
        CompletableFuture<byte[]> contents = ask(new ArrayList<>(List.of(1)), request.question());
        run(3 * STALL_MILLIS, Integer.MAX_VALUE, new byte[0]);
        gatherer.receive(1, request, Message.Slice.of(request, new byte[] {7}).getFirst());

        assertThat(contents.resultNow()).containsExactly(7);
        assertThat(node.sent)
                .as("the repeats that keep its place")
                .filteredOn(sent -> sent.message().equals(request))
                .hasSize(4);
    }

    @Test
    void butNotASeatThatIsSilent() {
        CompletableFuture<StripeReader> repair = repairFromSeat1(0);
        run(2 * STALL_MILLIS, Integer.MAX_VALUE, new byte[0]);

        assertThat(repair.exceptionNow()).isInstanceOf(ShardsLackingException.class);
    }

    @Test
    void norForEverALiarThatAnswersAllElse() {
        CompletableFuture<StripeReader> withheld = repairFromSeat1(0);
        for (int period = 1; period <= 70; period++) {
            CompletableFuture<StripeReader> other = repairFromSeat1(period);
            answerAfterASecond(node.sent.getLast());
            assertThat(other).isCompleted();
        }

        assertThat(withheld.exceptionNow())
                .isInstanceOfSatisfying(
                        ShardsLackingException.class,
                        lacking -> assertThat(lacking.haveAllAnswered()).isFalse());
    }

    private CompletableFuture<StripeReader> repairFromSeat1(int period) {
        return gatherer.gather(
                new StripeReader(ONE_CELL.stripe()),
                new ShardQuestion.Cells(period, Hash.ZERO, 0, ONE_CELL.stripe(), 0, 1),
                List.of(1),
                Seats.Urgency.REPAIR);
    }

    private void answerAfterASecond(TestNode.Sent asked) {
        run(1_000, Integer.MAX_VALUE, new byte[0]);
        var request = (Message.AskHistory) asked.message();
        byte[] cells = new Encoder()
                .list(List.of(ONE_CELL.shards().getFirst().cell(0)), Cell::encode)
                .toBytes();
        gatherer.receive(asked.peer(), request, Message.Slice.of(request, cells).getFirst());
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
