package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway's connection to a starved node, in simulated time. Each proof that the node writes takes it a millisecond. */
class RetryStormTest {
    private static final Request READ = new Request.Read(new Query.OfAccount(0), 0);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ScriptedNode node = new ScriptedNode();
    private final OneThreadDoor door = new OneThreadDoor(node);
    private final Gateway gateway = new Gateway();

    RetryStormTest() throws IOException {}

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void actionsGetPastOldReadsBeforeTheirClientsRetry() {
        for (int i = 0; i < 100; i++) {
            gateway.send(List.of(new Request.Submit(node.payment(0).toItem())));
            gateway.send(Collections.nCopies(100, READ));
        }

        gateway.awaitAnswers();

        assertThat(node.submitted).hasSize(100);
        assertThat(door.nowNanos).isLessThan(RETRY_NANOS);
        assertThat(gateway.ask(READ)).singleElement().isInstanceOf(Response.Value.class);
    }

    @Test
    void readsThatHoldUpNoActionAreAllAnswered() {
        gateway.send(Collections.nCopies(2_000, READ));

        assertThat(gateway.awaitAnswers()).hasSize(2_000).hasOnlyElementsOfType(Response.Value.class);
    }

    @Test
    void aReceiptThatWaitsToBeSentIsNotWrittenAgainForEachRetry() {
        Action paid = node.payment(0);
        node.order(List.of(paid));
        var repeat = new Request.Submit(paid.toItem(), true);
        assertThat(gateway.ask(new Request.Submit(paid.toItem())))
                .singleElement()
                .isInstanceOf(Response.Receipted.class);

        gateway.unsentBytes = 600 << 10;
        for (int i = 0; i < 10; i++) {
            door.nowNanos += RETRY_NANOS;
            gateway.send(List.of(new Request.Submit(node.payment(0).toItem())));
            assertThat(gateway.ask(repeat)).singleElement().isInstanceOf(Problem.class);
        }

        gateway.unsentBytes = 0;
        assertThat(gateway.ask(repeat)).singleElement().isInstanceOf(Response.Receipted.class);
    }

    /** The fixed client's retries, after a wait of six seconds. The aim is nine tenths of the goodput. */
    @Test
    @ExpectedToFail(
            value = "bug-k-53: a connection that is not behind still gets a receipt for each copy",
            withExceptions = AssertionError.class)
    void aDozenCopiesOfEachActionCostLittleGoodput() {
        assertThat(nanosForReceipts(12)).isLessThan(nanosForReceipts(0) * 10 / 9);
    }

    @Test
    void aGatewayCatchesUpAfterItHasNotReadForASecond() {
        assertThat(unansweredAMinuteAfterAStallOf(1)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-42: it retries faster than it reads, and every copy is owed an answer",
            withExceptions = AssertionError.class)
    void andForTenSeconds() {
        assertThat(unansweredAMinuteAfterAStallOf(10)).isZero();
    }

    /** It begins 5 reads a second and takes in 10 answers. Like the fixed client, it asks four more times in every 2 s without one. */
    private int unansweredAMinuteAfterAStallOf(int seconds) {
        var unanswered = new ArrayList<Integer>();
        var inSocket = new ArrayDeque<Integer>();
        for (int second = 0; second < seconds + 60; second++) {
            var asked = new ArrayList<Integer>();
            for (int read : unanswered) {
                asked.addAll(Collections.nCopies((second - read / 5) % 2 == 0 ? 4 : 0, read));
            }
            for (int read = 5 * second; read < 5 * (second + 1); read++) {
                asked.add(read);
                unanswered.add(read);
            }
            gateway.send(Collections.nCopies(asked.size(), READ));
            inSocket.addAll(asked.subList(0, gateway.awaitAnswers().size()));
            for (int taken = 0; taken < 10 && second >= seconds && !inSocket.isEmpty(); taken++) {
                unanswered.remove(inSocket.remove());
            }
        }
        return unanswered.size();
    }

    private long nanosForReceipts(int copies) {
        long beganNanos = door.nowNanos;
        List<Action> actions = Stream.generate(() -> node.payment(0)).limit(50).toList();
        for (Action action : actions) {
            gateway.send(List.of(new Request.Submit(action.toItem())));
            gateway.send(Collections.nCopies(copies, new Request.Submit(action.toItem(), true)));
        }
        node.order(actions);
        gateway.awaitAnswers();
        return door.nowNanos - beganNanos;
    }

    private final class Gateway extends OneThreadDoor.Wire {
        private final List<Response> answers = new ArrayList<>();
        private final Caller caller = door.connect(this);

        Gateway() {
            caller.source().earned(1_000, 0);
        }

        void send(List<Request> requests) {
            caller.ask(
                    requests.stream()
                            .map(request -> new Request.Tagged(0, request))
                            .iterator(),
                    0);
            caller.update();
        }

        List<Response> ask(Request request) {
            send(List.of(request));
            return awaitAnswers();
        }

        List<Response> awaitAnswers() {
            answers.clear();
            door.runUntilIdle();
            return List.copyOf(answers);
        }

        @Override
        public void write(Ticket ticket, Response response) {
            answers.add(response);
            door.nowNanos += response instanceof Response.Proved ? TimeUnit.MILLISECONDS.toNanos(1) : 0;
        }
    }
}
