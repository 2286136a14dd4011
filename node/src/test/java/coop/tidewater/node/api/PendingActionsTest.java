package coop.tidewater.node.api;

import static coop.tidewater.node.api.ScriptedNode.KEY;
import static coop.tidewater.node.api.ScriptedNode.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.submit.PendingActions;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.quota.OverQuota;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PendingActionsTest {
    private final Transport transport = new Transport(1);
    private ScriptedNode node;
    private NodeClient client;

    @BeforeEach
    void start() throws IOException {
        node = new ScriptedNode();
        client = connect();
    }

    @AfterEach
    void stop() {
        transport.close();
        node.close();
    }

    private NodeClient connect() {
        return transport.connect(node.api.address(), new Verifier(node.network));
    }

    @Test
    void anAnswerDoesNotWaitForASlowerOne() throws Exception {
        var slow = client.submit(node.payment(0));
        node.submitted.take();
        Action quick = node.payment(2);
        var receipt = client.submit(quick);
        node.orderSubmitted(1);

        assertThat(receipt.join().position()).isEqualTo(1);
        assertThat(node.settled.take()).isEqualTo(quick.toItem());
        assertThat(slow).isNotDone();
    }

    @Test
    void anActionThatIsTakenIsAcknowledgedToThoseWhoAsk() throws Exception {
        var acknowledged = new LinkedBlockingQueue<String>();
        NodeClient asking =
                transport.connectAcknowledged(client.endpoint(), new Verifier(node.network), new ReadingKeys());
        Action stranger = Action.sign(node.network, 0, SigningKey.generate(), 9, new Operation.Transfer(1, 1));
        failureOf(asking.submit(stranger, false, () -> acknowledged.add("a refused action")));
        Action action = node.payment(0);
        var plain = client.submit(action, false, () -> acknowledged.add("to a client that did not ask"));
        node.submitted.take();
        var repeat = asking.submit(action, true, () -> acknowledged.add("the repeat"));

        assertThat(acknowledged.take()).isEqualTo("the repeat");
        node.order(List.of(action));
        assertThat(repeat.join()).isEqualTo(plain.join());
        assertThat(acknowledged).isEmpty();
    }

    @Test
    void everyResubmissionGetsTheOriginalReceipt() throws Exception {
        Action action = node.payment(0);
        var first = client.submit(action);
        node.submitted.take();
        var meanwhile = connect().submit(action);
        Receipt receipt = node.order(List.of(action)).receipt(0);
        node.order(List.of(node.payment(0)));

        assertThat(List.of(first, meanwhile, client.submit(action), client.receipt(action.id())))
                .allSatisfy(answer -> assertThat(answer.join()).isEqualTo(receipt));
        assertThat(node.submitted).isEmpty();
    }

    @Test
    void whoeverIsOverAQuotaIsToldWhichAndForHowLong() throws Exception {
        var post = Operation.Publish.unsalted(ScriptedNode.SQUARE, new byte[Post.MAX_TEXT_BYTES]);
        Action taken = node.sign(0, post);
        var waiting = client.submit(taken);
        node.submitted.take();
        node.order(Stream.generate(() -> node.sign(0, post)).limit(600).toList());

        Problem passedOver = failureOf(waiting).problem();
        assertThat(passedOver.code()).as("it was taken, so it is not refused").isEqualTo(Code.OUTCOME_UNKNOWN);
        assertThat(node.settled.take()).isEqualTo(taken.toItem());
        Problem refusal = failureOf(client.submit(taken)).problem();
        assertThat(refusal.code()).isEqualTo(Code.OVER_QUOTA);
        assertThat(node.submitted).isEmpty();
        assertThat(List.of(passedOver, refusal)).allSatisfy(problem -> {
            assertThat(problem.overQuota().map(OverQuota::quota)).contains(Quota.PERSONAL);
            assertThat(problem.detail()).contains("the account has used up its allowance for posts", "in 33 hours");
        });
    }

    @Test
    void anActionWhoseReceiptIsOnItsWayIsNotTakenForALoser() throws Exception {
        var desk = new PendingActions(node.ledger, node, Runnable::run);
        Action action = node.payment(0);
        var asker = new Asker() {
            @Override
            public void answer(Ticket ticket, Response response) {}

            @Override
            public void readAgain(Ticket ticket) {
                throw new AssertionError("it was given up, and counted as wasted");
            }
        };
        var ticket = new Ticket(asker, Visitor.TRUSTED, 0, new Request.Submit(action.toItem()), 0);
        desk.take(
                List.of(new PendingActions.Arrival(
                        action, new IncomingAction(action.toItem(), 0, 0, 0, 1, false, 0), ticket)),
                0,
                true);
        Thread.sleep(Duration.ofMillis(1_100));
        Receipts receipts = node.order(List.of(action));

        desk.review();
        assertThat(desk.holds(action)).isTrue();
        desk.hand(receipts);
        assertThat(desk.holds(action)).isFalse();
    }

    @Test
    void theLoserOfARaceForANumberGetsAProof() throws Exception {
        Action winner = node.payment(0);
        Action loser = Action.sign(node.network, 0, KEY, winner.number(), new Operation.Transfer(2, 1));
        var waiting = client.submit(loser);
        node.submitted.take();
        node.order(List.of(winner, loser));

        assertThat(((ActionClosedException) failureOf(waiting)).standing()).isEqualTo(Standing.NUMBER_USED);
        assertThat(failureOf(client.submit(loser))).isInstanceOf(ActionClosedException.class);
        assertThat(node.settled.take()).isEqualTo(loser.toItem());
    }

    /** Finding that an action has no receipt reads the whole index, and a member can make losers for nothing. */
    @Test
    void nothingIsLookedUpForALoserWhoseClientHasGone() throws Exception {
        Action winner = node.payment(0);
        Action loser = Action.sign(node.network, 0, KEY, winner.number(), new Operation.Transfer(2, 1));
        List<Thread> readersBefore = readerThreads();
        try (RawClient rival = RawClient.from(0, 0, node.api.address())) {
            rival.post(RawClient.batch(List.of(new Request.Submit(loser.toItem()))))
                    .status();
            node.submitted.take();
            assertThat(rival.get("/pipelined").status()).as("hung up on").isZero();
        }
        node.order(List.of(winner));

        assertThat(node.settled.take()).isEqualTo(loser.toItem());
        assertThat(readerThreads()).as("they start with their first job").isSubsetOf(readersBefore);
    }

    private static List<Thread> readerThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("api-reader"))
                .toList();
    }

    @Test
    void anActionThatExpiresWhileWaitingGetsAProof() throws Exception {
        var waiting = client.submit(Action.sign(node.network, 0, KEY, 0, 5000, new Operation.Transfer(1, 1)));
        node.timeMillis = 5001;
        node.orderSubmitted(1);

        assertThat(((ActionClosedException) failureOf(waiting)).standing()).isEqualTo(Standing.EXPIRED);
    }

    @Test
    void badActionsAreRefusedAndNeverReachTheCore() {
        var transfer = new Operation.Transfer(1, 1);
        Map<Action, Code> cases = Map.of(
                Action.create(node.network, 0, KEY.publicKey(), 0, 0, transfer, _ -> KEY.sign(new byte[1])),
                        Code.BAD_SIGNATURE,
                Action.sign(Hash.ZERO, 0, KEY, 0, transfer), Code.WRONG_NETWORK,
                Action.sign(node.network, 0, SigningKey.generate(), 0, transfer), Code.WRONG_KEY,
                Action.sign(node.network, Long.MAX_VALUE, KEY, 0, transfer), Code.WRONG_KEY);

        cases.forEach((action, code) ->
                assertThat(failureOf(client.submit(action)).code()).isEqualTo(code));
        assertThat(node.submitted).isEmpty();
    }

    @Test
    void whatTheCoreGivesBackIsRefusedAndCanBeSentAgain() throws Exception {
        Action action = node.payment(0);
        node.full = true;
        assertThat(failureOf(client.submit(action)).code()).isEqualTo(Code.OVERLOADED);

        node.full = false;
        var again = client.submit(action);
        node.orderSubmitted(1);
        assertThat(again.join().outcome().succeeded()).isTrue();
    }

    @Test
    void whatTheCoreHasTakenIsNeverCalledRefused() throws Exception {
        var rotatedAway = client.submit(node.payment(0));
        node.submitted.take();
        node.order(List.of(node.sign(0, new Operation.RotateKey(NewKey.forRotation(SigningKey.generate(), 0)))));
        assertThat(failureOf(rotatedAway).code()).isEqualTo(Code.OUTCOME_UNKNOWN);

        var halted = client.submit(node.payment(2));
        node.submitted.take();
        node.phase = NodeStatus.Phase.HALTED;
        assertThat(failureOf(halted).code()).isEqualTo(Code.OUTCOME_UNKNOWN);

        node.phase = NodeStatus.Phase.SERVING;
        var cutOff = client.submit(node.payment(3));
        node.submitted.take();
        node.api.close();
        assertThat(failureOf(cutOff).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
        assertThat(failureOf(connect().submit(node.payment(4))).code()).isEqualTo(Code.UNREACHABLE);
    }

    @Test
    void aNodeThatIsNotServingSaysOnlyThat() {
        node.phase = NodeStatus.Phase.STARTING;

        assertThat(List.of(
                        client.submit(node.payment(0)), client.read(new Query.OfAccount(0), 0), client.stateHashAt(0)))
                .allSatisfy(answer -> assertThat(failureOf(answer).code()).isEqualTo(Code.NOT_READY));
        assertThat(client.status().join().node().phase()).isEqualTo(NodeStatus.Phase.STARTING);
    }

    @Test
    void aNodeThatLagsPassesActionsOnButSaysNothingFromItsOldState() throws Exception {
        Action applied = node.payment(0);
        node.order(List.of(applied));
        node.phase = NodeStatus.Phase.CATCHING_UP;
        Action ofNewKey = Action.sign(node.network, 0, SigningKey.generate(), 1, new Operation.Transfer(1, 1));

        assertThat(List.of(
                        client.submit(applied),
                        client.submit(ofNewKey),
                        client.read(new Query.OfAccount(0), 0),
                        client.stateHashAt(0)))
                .allSatisfy(answer -> assertThat(failureOf(answer).code()).isEqualTo(Code.NOT_READY));

        var receipt = client.submit(node.payment(0));
        node.orderSubmitted(1);
        assertThat(receipt.join().position()).isEqualTo(2);
    }

    @Test
    void norThatAnActionWhichItHasTakenIsClosed() throws Exception {
        node.phase = NodeStatus.Phase.CATCHING_UP;
        var loser = client.submit(Action.sign(node.network, 0, KEY, 0, new Operation.Transfer(1, 7)));
        node.submitted.take();
        node.order(List.of(node.payment(0)));

        assertThat(failureOf(loser).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    }

    @Test
    void aReadIsAtItsMinimumPositionOrIsRefused() {
        client.status().join();
        var tooFar = client.read(new Query.OfAccount(1), 2);
        var soon = client.read(new Query.OfAccount(1), 1);
        client.status().join();
        node.order(List.of(node.payment(0)));

        assertThat(soon.join().value().orElseThrow().balance()).isEqualTo(ScriptedNode.BALANCE + 1);
        assertThat(failureOf(tooFar).code()).isEqualTo(Code.BEHIND);
    }

    @Test
    void aTreasuryHasAWholePayRunInFlight() throws Exception {
        var run = Stream.generate(() -> client.submit(node.payment(0)))
                .limit(25_000)
                .toList();

        var other = connect().submit(node.payment(2));
        node.orderSubmitted(run.size() + 1);
        assertThat(other.join().outcome().succeeded()).isTrue();
        assertThat(run.stream().map(receipt -> receipt.join().position()).distinct())
                .hasSameSizeAs(run);
    }

    @Test
    void whoeverIsOverItsShareIsRefusedBeforeItsSignatureIsChecked() throws Exception {
        node.admission = new AdmissionPolicy(
                Submission.TAKEN, Long.MAX_VALUE, Map.of(), Map.of(0L, AdmissionPolicy.Pressure.FULL));
        Action unsigned = Action.create(
                node.network, 0, KEY.publicKey(), 0, 0, new Operation.Transfer(1, 1), _ -> KEY.sign(new byte[1]));

        assertThat(failureOf(client.submit(unsigned)).code()).isEqualTo(Code.TOO_MANY);

        var other = client.submit(node.payment(2));
        node.orderSubmitted(1);
        assertThat(other.join().position()).isEqualTo(1);
    }

    @Test
    void aClientFollowsEpochsFromTheGenesisHashAlone() throws Exception {
        Action old = node.payment(0);
        node.order(List.of(old));
        assertThat(client.read(new Query.OfGovernance(), 0)
                        .join()
                        .value()
                        .orElseThrow()
                        .roster()
                        .size())
                .isEqualTo(4);
        node.admitAnotherSeat();
        node.admitAnotherSeat();
        node.order(List.of());

        for (NodeClient either : List.of(client, connect())) {
            assertThat(either.read(new Query.OfGovernance(), 0).join().block().epoch())
                    .isEqualTo(2);
            assertThat(either.receipt(old.id()).join().block().header().epoch()).isZero();
        }
        assertThat(connect().blocks(1).join()).hasSize(4);
    }
}
