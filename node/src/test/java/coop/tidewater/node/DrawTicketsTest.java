package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Lottery;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.signatures.KeySigner;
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
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.dag.DrawTickets;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With real keys. Of two seats, every second ticket is low. */
class DrawTicketsTest {
    private static final EpochId EPOCH = EpochId.first(Hash.ZERO);

    private final Roster roster = new Roster(
            0, IntStream.range(0, 2).mapToObj(DrawTicketsTest::seatOf).toList());
    private final Hashgraph graph = new Hashgraph(2, Rules.standard(2));
    private final Counters counters = new Counters();
    private final List<Object> askedRounds = new ArrayList<>();
    private final DrawTickets tickets = new DrawTickets(
            Committee.first(Hash.ZERO, roster),
            new KeySigner(keysOf(1)),
            (Effects) Proxy.newProxyInstance(
                    Effects.class.getClassLoader(),
                    new Class<?>[] {Effects.class},
                    (_, _, arguments) -> askedRounds.add(arguments[1])),
            counters);

    @Test
    void aLowTicketIsSoundOnlyForItsCreatorAndRound() {
        Event low = firstWhoseTicketIsLow(true);

        assertThat(tickets.isSound(low.header())).isTrue();
        assertThat(tickets.isSound(event(1, low.round(), low.ticket()).header()))
                .isFalse();
        assertThat(tickets.isSound(event(0, low.round() + 1, low.ticket()).header()))
                .isFalse();
    }

    @Test
    void otherTicketsCostNoCheckAndNorDoTheForksOfASlotThatHasHadOne() {
        assertThat(tickets.isSound(firstWhoseTicketIsLow(false).header())).isTrue();
        assertThat(tickets.isSound(event(0, 0, Optional.empty()).header())).isTrue();
        Event low = firstWhoseTicketIsLow(true);
        tickets.isSound(low.header());

        for (int round = 100; round < 120; round++) {
            Event fork = event(0, low.round(), Optional.of(ticketOf(round)));
            assertThat(tickets.isSound(fork.header())).isEqualTo(!Lottery.hasLowTicket(fork.header(), 2));
        }

        assertThat(tickets.isSound(low.header())).isTrue();
        assertThat(counters.count(Counters.Mark.TICKETS_CHECKED)).isOne();
    }

    @Test
    void ownTicketsAreAskedForOnceAndAheadAndOnlyThisEpochsAreUsed() {
        tickets.prepareFrom(7);
        tickets.prepareFrom(8);
        assertThat(askedRounds).startsWith(7L, 8L, 9L).doesNotHaveDuplicates();

        tickets.signed(EPOCH, 8, ticketOf(8));
        tickets.signed(new EpochId(1, Hash.ZERO), 9, ticketOf(9));
        assertThat(tickets.ownOf(8)).contains(ticketOf(8));
        assertThat(tickets.ownOf(9)).isEmpty();
    }

    @Test
    void itTravelsInBothFormsOfAnEvent() {
        Event event = firstWhoseTicketIsLow(true);

        for (CompactEvent sent : List.of(CompactEvent.bare(event), CompactEvent.whole(event))) {
            var out = new Encoder();
            sent.encode(out);
            var received = (CompactEvent) Decoder.whole(out.toBytes(), in -> Message.decode(in, Hash.ZERO));
            assertThat(received.completedFrom(graph).map(Event::header)).contains(event.header());
        }
    }

    private static Event firstWhoseTicketIsLow(boolean isLow) {
        return IntStream.range(0, 100)
                .mapToObj(round -> event(0, round, Optional.of(ticketOf(round))))
                .filter(event -> Lottery.hasLowTicket(event.header(), 2) == isLow)
                .findFirst()
                .orElseThrow();
    }

    private static DrawTicket ticketOf(long round) {
        return new DrawTicket(new KeySigner(keysOf(0)).signBlock(DrawTicket.message(EPOCH, round)));
    }

    private static Event event(int creator, long round, Optional<DrawTicket> ticket) {
        return Event.create(
                Hash.ZERO,
                EPOCH,
                new Slot(creator, round, 0),
                List.of(),
                1,
                ticket,
                Payload.EMPTY,
                new KeySigner(keysOf(creator))::signEvent);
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
