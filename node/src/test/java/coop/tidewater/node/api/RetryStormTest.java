package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.submit.PendingActions;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.Submission;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A gateway's connection to a starved node, in simulated time. Each proof that the node writes takes it a millisecond. */
class RetryStormTest {
    private static final Request READ = new Request.Read(new Query.OfAccount(0), 0);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int PROOF_BYTES = 1_000;

    /** As a delta from the one before. */
    private static final int REFUSAL_BYTES = 8;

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
    void aDozenCopiesOfEachActionCostLittleGoodput() {
        assertThat(nanosForReceipts(12)).isLessThan(nanosForReceipts(0) * 10 / 9);
    }

    @Test
    void aCopyOfAnActionThatWasRefusedIsServedInFull() {
        Action payment = node.payment(0);
        node.admission = AdmissionPolicy.OPEN.unless(Submission.OVERLOADED);
        assertThat(gateway.ask(new Request.Submit(payment.toItem())))
                .singleElement()
                .isInstanceOf(Problem.class);
        node.admission = AdmissionPolicy.OPEN;

        assertThat(gateway.ask(new Request.Submit(payment.toItem(), true))).isEmpty();
        assertThat(node.submitted).containsExactly(payment.toItem());
    }

    @Test
    void aRetryThatCrossedItsReceiptGetsNoSecondOneButAnotherStreamDoes() {
        Action paid = node.payment(0);
        node.order(List.of(paid));
        var repeat = new Request.Submit(paid.toItem(), true);

        assertThat(gateway.ask(repeat)).singleElement().isInstanceOf(Response.Receipted.class);
        assertThat(gateway.ask(repeat)).containsExactly(PendingActions.ON_ITS_WAY);
        assertThat(new Gateway().ask(repeat)).singleElement().isInstanceOf(Response.Receipted.class);
        assertThat(gateway.ask(new Request.Submit(paid.toItem())))
                .singleElement()
                .isInstanceOf(Response.Receipted.class);
    }

    @Test
    void aGatewayCatchesUpAfterItHasNotReadForASecond() {
        assertThat(unansweredAMinuteAfterAStallOf(1)).isZero();
    }

    @Test
    void andForTenSeconds() {
        assertThat(unansweredAMinuteAfterAStallOf(10)).isZero();
    }

    /**
     * It begins 5 reads a second, and takes in the bytes of 10 proofs. Like the fixed client, it asks four more times in every 2 s without
     * a value. Whatever it has not taken in is unsent at the node.
     */
    private int unansweredAMinuteAfterAStallOf(int seconds) {
        var unanswered = new ArrayList<Long>();
        var inSocket = new ArrayDeque<Answer>();
        for (int second = 0; second < seconds + 60; second++) {
            door.nowNanos = Math.max(door.nowNanos, TimeUnit.SECONDS.toNanos(second));
            var asked = new ArrayList<Long>();
            for (long read : unanswered) {
                asked.addAll(Collections.nCopies((second - read / 5) % 2 == 0 ? 4 : 0, read));
            }
            for (long read = 5L * second; read < 5L * (second + 1); read++) {
                asked.add(read);
                unanswered.add(read);
            }
            gateway.send(asked.stream()
                    .<Request>map(read -> new Request.Read(new Query.OfAccount(read), 0))
                    .toList());
            assertThat(gateway.awaitAnswers()).hasSameSizeAs(asked);
            inSocket.addAll(gateway.written);
            for (long room = second < seconds ? 0 : 10 * PROOF_BYTES;
                    !inSocket.isEmpty() && room >= inSocket.element().bytes(); ) {
                Answer next = inSocket.remove();
                room -= next.bytes();
                if (next.response instanceof Response.Value
                        && next.request instanceof Request.Read(Query.OfAccount(long read), long _)) {
                    unanswered.remove(Long.valueOf(read));
                }
            }
            gateway.unsentBytes = inSocket.stream().mapToLong(Answer::bytes).sum();
            gateway.caller.update();
        }
        return unanswered.size();
    }

    private record Answer(Request request, Response response) {
        long bytes() {
            return response instanceof Problem ? REFUSAL_BYTES : PROOF_BYTES;
        }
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

        private final List<Answer> written = new ArrayList<>();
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
            written.clear();
            door.runUntilIdle();
            return written.stream().map(Answer::response).toList();
        }

        @Override
        public void write(Ticket ticket, Response response) {
            written.add(new Answer(ticket.request(), response));
            door.nowNanos += response instanceof Response.Proved ? TimeUnit.MILLISECONDS.toNanos(1) : 0;
        }
    }
}
