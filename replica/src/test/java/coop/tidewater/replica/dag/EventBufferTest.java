package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.wire.CompactEvent;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventBufferTest implements EventBuffer.Listener {
    private static final int SEATS = 4;
    private static final int LIAR = 1;
    private static final Pace PACE = Pace.standard(SEATS);
    private static final Signer ALL_SIGNATURES_HOLD = (Signer)
            Proxy.newProxyInstance(Signer.class.getClassLoader(), new Class<?>[] {Signer.class}, (_, _, _) -> true);

    private final TestNode node = new TestNode(SEATS);
    private final Hashgraph graph = new Hashgraph(SEATS, Rules.standard(SEATS));
    private final Tips tips = new Tips(node.roster, PACE, graph, node.reputation, node);
    private final EventBuffer buffer = new EventBuffer(
            node.roster,
            PACE,
            graph,
            tips,
            new Slowdown(SEATS, node.roster.tolerated(), 0, PACE.eventMillis(), graph::decidedRound),
            node.peers,
            node.sendQueue,
            new SignatureChecks(Hash.ZERO, ALL_SIGNATURES_HOLD),
            node,
            node.counters,
            this);
    private final List<Event> admitted = new ArrayList<>();
    private long timeMillis;

    /** Nobody takes a fork that only a forker would pay for. If the honest need were not passed down, this node would stall. */
    @Test
    void aForkIsTakenOnceAnHonestEventDescendsFromItThoughALiarNeededItFirst() {
        Event shown = event(LIAR, 0);
        Event fork = event(LIAR, 0);
        Event onTheFork = event(2, 0, fork);
        Event liarsChild = event(LIAR, 1, shown, onTheFork);
        Event honestChild = event(3, 0, onTheFork);
        node.pass(10_000);

        buffer.compare(3, new long[] {onTheFork.ref().packedSlot()});
        buffer.receive(LIAR, CompactEvent.bare(shown));
        buffer.receive(LIAR, CompactEvent.bare(liarsChild));
        buffer.receive(LIAR, CompactEvent.whole(onTheFork));
        buffer.receive(3, CompactEvent.bare(honestChild));
        buffer.sweep(true);
        buffer.receive(3, CompactEvent.whole(fork));

        assertThat(tips.isForker(LIAR)).isTrue();
        assertThat(admitted).contains(fork, onTheFork, honestChild);
    }

    private Event event(int creator, int index, Event... parents) {
        return Event.create(
                Hash.ZERO,
                0,
                new Slot(creator, 0, index),
                Stream.of(parents).map(Event::ref).toList(),
                ++timeMillis,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    @Override
    public void arrived(int sender, EventRef event) {}

    @Override
    public void admitted(Event event, boolean isLogged) {
        admitted.add(event);
    }

    @Override
    public void caughtForking(ForkProof proof) {
        tips.caughtForking(proof.creator());
    }
}
