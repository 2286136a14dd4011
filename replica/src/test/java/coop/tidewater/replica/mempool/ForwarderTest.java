package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.QUEUED_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.wire.Message.ForwardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForwarderTest {
    private static final int SEATS = 31;
    private static final int FORWARDEE = 1;

    private final TestNode node = new TestNode(SEATS);
    private final SeenCache seen = new SeenCache();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Outgoing> delivered = new ArrayList<>();
    private final List<Outgoing> givenBack = new ArrayList<>();
    private final Mempool.View view =
            new Mempool.View(node.roster, 5, 3, () -> 3, () -> 0, false, true, peer -> peer.id == FORWARDEE);
    private Uplink uplink;
    private Forwarder forwarder;

    @BeforeEach
    void start() {
        var tempo = new Tempo();
        tempo.keep(Pace.standard(SEATS), SEATS);
        uplink = new Uplink(node.sendQueue, tempo, node);
        uplink.pushesTo(SEATS - 1, SEATS);
        forwarder = new Forwarder(node.peers, node, node.counters, uplink, seen, delivered::add, givenBack::add);
    }

    @Test
    void aForwardeeIsTrustedWithOneBatchAndWithMoreAsItDelivers() {
        List<ForwardBatch> first = forwardAllThatFits();
        first.forEach(batch -> carries(FORWARDEE, batch.items()));

        assertThat(first).hasSize(1);
        assertThat(delivered).hasSameSizeAs(first.getFirst().items());
        assertThat(forwardAllThatFits()).hasSize(2);
    }

    @Test
    void aSwallowedBatchComesBackAfterARoundTripAndAQuarterOfASecond() {
        ForwardBatch batch = forwardAllThatFits().getFirst();

        node.pass(node.peers.get(FORWARDEE).roundTripMillis() + QUEUED_MILLIS);
        othersCarry();
        assertThat(givenBack).isEmpty();
        node.pass(1);
        othersCarry();

        assertThat(givenBack).hasSameSizeAs(batch.items());
        assertThat(node.reputation.isSuspect(FORWARDEE, Role.FORWARDEE)).isTrue();

        carries(FORWARDEE, batch.items());
        assertThat(node.reputation.isSuspect(FORWARDEE, Role.FORWARDEE))
                .as("once it has only been late")
                .isFalse();
    }

    @Test
    void carryingPartOfABatchIsNotDelivering() {
        carries(FORWARDEE, forwardAllThatFits().getFirst().items().subList(0, 1));

        node.pass(node.peers.get(FORWARDEE).roundTripMillis() + QUEUED_MILLIS + 1);
        othersCarry();

        assertThat(delivered).isEmpty();
        assertThat(givenBack).isNotEmpty();
    }

    @Test
    void nobodyIsBlamedWhileNobodyCanCarry() {
        forwardAllThatFits();

        node.pass(5_000);
        forwarder.review(view);

        assertThat(givenBack).isEmpty();
    }

    @Test
    void norForTheTimeOfAStallOnceItEnds() {
        forwardAllThatFits();
        node.pass(5_000);

        othersCarry();

        assertThat(givenBack).isEmpty();
    }

    @Test
    void aForwardeeHasLongerWhenEventsAreFull() {
        forwardAllThatFits();
        node.pass(node.peers.get(FORWARDEE).roundTripMillis() + QUEUED_MILLIS + 1);
        Payload payload = Payload.of(List.of(new Item(new byte[10_000])));
        IntStream.range(0, 2_500).forEach(_ -> uplink.sawPayload(payload));

        othersCarry();

        assertThat(givenBack).isEmpty();
    }

    @Test
    void whenAllDeclineFewBatchesBounceAndOneDeliveryOpensTheWayAgain() {
        var allLively = new Mempool.View(node.roster, 5, 3, () -> 3, () -> 0, false, true, _ -> true);
        List<ForwardBatch> batches = List.of();
        for (int turn = 0; turn < 20; turn++) {
            node.sent.forEach(sent -> forwarder.declined(sent.peer(), ((ForwardBatch) sent.message()).number()));
            node.pass(LATE_MILLIS);
            batches = forwardAllThatFits(allLively);
        }
        assertThat(batches).hasSize(1);

        carries(node.sent.getFirst().peer(), batches.getFirst().items());
        assertThat(forwardAllThatFits(allLively)).hasSize(5);
    }

    private List<ForwardBatch> forwardAllThatFits() {
        return forwardAllThatFits(view);
    }

    private List<ForwardBatch> forwardAllThatFits(Mempool.View view) {
        node.sent.clear();
        forwarder.review(view);
        while (forwarder.forward(new Outgoing(new IncomingAction(anyItem(), 0, 0, 0, 1, false, 0), false, 0), view)) {}
        forwarder.flush();
        return node.sent.stream().map(sent -> (ForwardBatch) sent.message()).toList();
    }

    private void othersCarry() {
        IntStream.range(FORWARDEE + 1, SEATS).forEach(peer -> carries(peer, List.of(anyItem())));
        forwarder.review(view);
    }

    private void carries(int peer, List<Item> items) {
        seen.note(Payload.of(items));
        forwarder.admitted(node.peers.get(peer), Payload.of(items));
    }

    private Item anyItem() {
        byte[] bytes = new byte[120];
        random.nextBytes(bytes);
        return new Item(bytes);
    }
}
