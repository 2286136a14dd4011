package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.api.privacy.Visitor;
import coop.tidewater.node.api.relay.Relay;
import coop.tidewater.node.api.request.Asker;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test is the one peer of a node that lags, and says what it likes. */
class RelayTest implements Host, Asker {
    private static final int PEER = 1;
    private static final Query.OfAccount PAYEE = new Query.OfAccount(1);

    private final ScriptedNode current = new ScriptedNode();
    private Relay relay = new Relay(current.ledger, this, ApiBudget.withAnyUplink());
    private final List<Request.Tagged> asked = new ArrayList<>();
    private final List<Response> answers = new ArrayList<>();
    private final Action payment = current.payment(0);
    private final Action other = current.payment(2);
    private final Answer oldRead = current.ledger.read(PAYEE);
    private final Receipts receipts = current.order(List.of(payment, other));
    private final Request submit = new Request.Submit(payment.toItem());
    private final Request read =
            new Request.Read(PAYEE, receipts.block().header().position());

    private long leastHeight;
    private boolean isVotingOnly;

    RelayTest() throws IOException {}

    @AfterEach
    void close() {
        current.close();
    }

    @Test
    void whatProvesItselfIsPassedOn() {
        assertThat(exchange(submit, receiptOf(payment))).isInstanceOf(Response.Receipted.class);
        assertThat(exchange(read, new Response.Value(current.ledger.read(PAYEE))))
                .isInstanceOf(Response.Value.class);
    }

    /** The rest are refused by the node's phase. */
    @Test
    void aNodeThatIsVotingOnlyRelaysATrickle() {
        relay = new Relay(current.ledger, this, ApiBudget.of(25_000_000, () -> 0, () -> false));
        isVotingOnly = true;
        List<Ticket> crowd = Stream.generate(() -> new Ticket(this, Visitor.TRUSTED, 0, submit, 0))
                .limit(300)
                .toList();

        assertThat(relay.take(crowd, _ -> true)).hasSizeBetween(150, 299);
    }

    /** As at a start, and while a snapshot is installed. */
    @Test
    void aNodeWithoutAStateRelaysToo() {
        Ledger unloaded = Ledger.unloaded(
                current.ledger.genesis(), new MemoryStore(), Runnable::run, Cadence.STANDARD, Ledger.KEEP_ALL_HISTORY);
        relay = new Relay(unloaded, this, ApiBudget.withAnyUplink());

        assertThat(exchange(submit, receiptOf(payment))).isInstanceOf(Response.Receipted.class);
    }

    @Test
    void aPeersRefusalIsNoRefusalOfThisNodes() {
        assertIs(Code.OUTCOME_UNKNOWN, exchange(submit, new Problem(Code.BAD_SIGNATURE, "")));
        assertIs(Code.NOT_READY, exchange(new Request.FetchReceipt(payment.id()), new Problem(Code.NOT_FOUND, "")));
    }

    /** It is true, but the action itself is what used the number. */
    @Test
    void thatTheNumberIsUsedIsNotPassedOn() {
        var closed = new Response.Closed(current.ledger.read(new Query.OfNumber(payment.signer(), payment.number())));

        assertIs(Code.OUTCOME_UNKNOWN, exchange(submit, closed));
    }

    @Test
    void anotherActionsReceiptIsNotPassedOnAndItsSenderIsNotAskedAgain() {
        assertIs(Code.OUTCOME_UNKNOWN, exchange(submit, receiptOf(other)));
        assertThat(relay.take(List.of(new Ticket(this, Visitor.TRUSTED, 0, submit, 0)), _ -> true))
                .hasSize(1);
    }

    @Test
    void aReceiptWithTooFewSignersIsNotPassedOn() {
        var weak = new Receipt(
                receiptOf(payment).receipt().inclusion(),
                current.signed(receipts.block().header(), 2));

        assertIs(Code.OUTCOME_UNKNOWN, exchange(submit, new Response.Receipted(weak)));
    }

    @Test
    void aValueFromBeforeTheClientsPositionIsNotPassedOn() {
        assertIs(Code.NOT_READY, exchange(read, new Response.Value(oldRead)));
    }

    @Test
    void norIsOneFromBeforeTheNodesOwn() {
        assertIs(Code.NOT_READY, exchange(new Request.Read(PAYEE, 0), new Response.Value(oldRead)));
    }

    @Test
    void norIsOneFromBeforeWhereTheNetworkStands() {
        leastHeight = receipts.block().header().height() + 1;

        assertIs(Code.NOT_READY, exchange(read, new Response.Value(current.ledger.read(PAYEE))));
        assertThat(exchange(submit, receiptOf(payment))).isInstanceOf(Response.Receipted.class);
    }

    @Test
    void whatWasSentBehindARequestThatFoundThePeerFullIsNotLeftToTimeOut() {
        var _ = relay.take(
                List.of(new Ticket(this, Visitor.TRUSTED, 0, read, 0), new Ticket(this, Visitor.TRUSTED, 1, read, 0)),
                _ -> true);
        var out = new Encoder();
        new Frame.Reply(asked.getFirst().tag(), new Problem(Code.NOT_READY, "")).encode(out);
        relay.receive(PEER, new Decoder(out.toBytes()));

        assertThat(answers).hasSize(2).allSatisfy(answer -> assertIs(Code.NOT_READY, answer));
    }

    private Response.Receipted receiptOf(Action action) {
        return new Response.Receipted(receipts.receipt(receipts.actionId(0).equals(action.id()) ? 0 : 1));
    }

    private static void assertIs(Code code, Response response) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.code()).isEqualTo(code));
    }

    private Response exchange(Request request, Response peersAnswer) {
        assertThat(relay.take(List.of(new Ticket(this, Visitor.TRUSTED, 0, request, 0)), _ -> true))
                .isEmpty();
        var out = new Encoder();
        if (peersAnswer instanceof Response.Proved proved) {
            new Frame.At(proved.anchor()).encode(out);
        }
        new Frame.Reply(asked.removeLast().tag(), peersAnswer).encode(out);
        relay.receive(PEER, new Decoder(out.toBytes()));
        return answers.removeLast();
    }

    @Override
    public boolean isVotingOnly() {
        return isVotingOnly;
    }

    @Override
    public List<Integer> relays() {
        return List.of(PEER);
    }

    @Override
    public Predicate<BlockHeader> recentBlocks(Roster roster) {
        return block -> block.height() >= leastHeight;
    }

    @Override
    public void tell(int peer, byte[] message) {
        asked.addAll(Request.Tagged.decodeAll(Arrays.copyOfRange(message, 1, message.length)));
    }

    @Override
    public void answer(Ticket ticket, Response response) {
        answers.add(response);
    }

    @Override
    public void readAgain(Ticket ticket) {}

    @Override
    public NodeStatus status() {
        return current.status();
    }

    @Override
    public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {}

    @Override
    public void settle(List<Item> actions) {}
}
