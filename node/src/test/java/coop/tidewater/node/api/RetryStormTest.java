package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.session.Caller;
import coop.tidewater.node.api.session.ClientDoor;
import coop.tidewater.node.api.session.ClientWire;
import coop.tidewater.node.api.session.Conversation;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.proof.Query;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A gateway's connection to a starved node, in simulated time. Each proof that the node writes takes it a millisecond. */
class RetryStormTest {
    private static final Request READ = new Request.Read(new Query.OfAccount(0), 0);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ScriptedNode node = new ScriptedNode();
    private final Gateway gateway = new Gateway(node);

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
        assertThat(gateway.nowNanos).isLessThan(RETRY_NANOS);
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
            gateway.nowNanos += RETRY_NANOS;
            gateway.send(List.of(new Request.Submit(node.payment(0).toItem())));
            assertThat(gateway.ask(repeat)).singleElement().isInstanceOf(Problem.class);
        }

        gateway.unsentBytes = 0;
        assertThat(gateway.ask(repeat)).singleElement().isInstanceOf(Response.Receipted.class);
    }

    /** The connection, and the one thread that does all of the door's work. */
    private static final class Gateway implements IoThread, ClientWire, Responder {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final List<Response> answers = new ArrayList<>();
        final Caller caller;
        long nowNanos;
        long unsentBytes;

        Gateway(ScriptedNode node) {
            node.clock = clock();
            Executor thread = this::post;
            var door = new ClientDoor(
                    node.ledger,
                    node,
                    Privacy.OPEN,
                    ApiBudget.withAnyUplink(),
                    new ClientDoor.Workers(
                            this, thread, thread, thread, thread, thread, thread, 1, Ed25519Verifier.ONE_BY_ONE),
                    _ -> ArchiveSource.NONE,
                    new PrometheusRegistry());
            caller = door.newCaller(InetAddress.getLoopbackAddress(), this);
            caller.begin(new Conversation(this, false, Visitor.TRUSTED, _ -> Visitor.TRUSTED));
            caller.source().earned(1_000, 0);
            caller.connected();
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
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            return List.copyOf(answers);
        }

        @Override
        public void write(Ticket ticket, Response response) {
            answers.add(response);
            nowNanos += response instanceof Response.Proved ? TimeUnit.MILLISECONDS.toNanos(1) : 0;
        }

        @Override
        public void post(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void postAfter(long delayNanos, Runnable task) {
            post(task);
        }

        @Override
        public boolean isCurrent() {
            return true;
        }

        @Override
        public DoorClock clock() {
            return () -> nowNanos;
        }

        @Override
        public long unsentBytes() {
            return unsentBytes;
        }

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public long partialBytes() {
            return 0;
        }

        @Override
        public void fail(RuntimeException cause) {
            throw cause;
        }

        @Override
        public void decodeNext() {}

        @Override
        public void setReading(boolean reads) {}

        @Override
        public void prepay(long bytes) {}

        @Override
        public void flush() {}

        @Override
        public void abort() {}
    }
}
