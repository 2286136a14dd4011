package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.dag.DrawTickets;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With real keys. The graph is empty, so the election of round 0 is open. */
class DrawTicketsTest {
    private static final Slot LATE_WITNESS = new Slot(0, 9, 0);

    private final Roster roster = new Roster(
            0, IntStream.range(0, 2).mapToObj(DrawTicketsTest::seatOf).toList());
    private final Hashgraph graph = new Hashgraph(2, Rules.standard(2));
    private final Optional<DrawTicket> ticket = ticketsAt(0).forOwnEvent(LATE_WITNESS, graph);

    @Test
    void aPeerTakesATicketOnlyForItsCreatorAndRound() {
        DrawTickets peer = ticketsAt(1);
        assertThat(peer.isGenuine(0, 9, ticket.orElseThrow())).isTrue();
        assertThat(peer.isGenuine(1, 9, ticket.orElseThrow())).isFalse();
        assertThat(peer.isGenuine(0, 8, ticket.orElseThrow())).isFalse();
        assertThat(peer.isGenuine(0, 9, new DrawTicket(BlsSignature.of(new byte[BlsSignature.BYTES]))))
                .isFalse();
    }

    @Test
    void noneIsSignedWhileElectionsEndOnTime() {
        assertThat(ticketsAt(0).forOwnEvent(new Slot(0, 3, 0), graph)).isEmpty();
    }

    @Test
    void itTravelsInBothFormsOfAnEvent() {
        Event event = Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                LATE_WITNESS,
                List.of(),
                1,
                ticket,
                Payload.EMPTY,
                new KeySigner(keysOf(0))::signEvent);
        for (CompactEvent sent : List.of(CompactEvent.bare(event), CompactEvent.whole(event))) {
            var out = new Encoder();
            sent.encode(out);
            var received = (CompactEvent) Decoder.whole(out.toBytes(), in -> Message.decode(in, Hash.ZERO));
            assertThat(received.completedFrom(graph).map(Event::header)).contains(event.header());
        }
    }

    private DrawTickets ticketsAt(int node) {
        return new DrawTickets(Committee.first(Hash.ZERO, roster), new KeySigner(keysOf(node)), new Counters());
    }

    private static Seat seatOf(int node) {
        NodeKeys keys = keysOf(node);
        var nodeKey = keys.nodeKey().publicKey();
        return new Seat(node, nodeKey, keys.blockKey().publicKey(), nodeKey, "node:1");
    }

    private static NodeKeys keysOf(int node) {
        return NodeKeys.fromPhrase("node " + node);
    }
}
