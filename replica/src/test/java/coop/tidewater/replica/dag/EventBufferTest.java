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
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventBufferTest implements EventBuffer.Listener {
    private static final int SEATS = 4;
    private static final int DEPTH = 2;
    private static final int LIAR = 1;
    private static final Pace PACE = Pace.standard(SEATS);
    private static final Signer ALL_SIGNATURES_HOLD = (Signer)
            Proxy.newProxyInstance(Signer.class.getClassLoader(), new Class<?>[] {Signer.class}, (_, _, _) -> true);

    private final TestNode node = new TestNode(SEATS);
    private final Hashgraph graph = new Hashgraph(SEATS, Rules.standard(SEATS).withDepth(DEPTH));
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

    /** Or liars could send a stack of events early, hold back the lowest until the floor had passed, and cost a round trip for each. */
    @Test
    void aWaitingEventIsAskedForInFullAsSoonAsTheFloorPassesOneOfItsParents() {
        growHonestGraphTo(3);
        var selfParent = new EventRef(new Slot(LIAR, 0, 0), Hash.ZERO);
        var heldBack = new EventRef(new Slot(2, 3, 20), Hash.ZERO);
        Event early = event(new Slot(LIAR, 3, 0), List.of(selfParent, heldBack));
        buffer.receive(LIAR, CompactEvent.bare(early));
        assertThat(requests()).doesNotContain(EventRequest.exactly(early.ref()));

        buffer.certifiedThrough(DEPTH + 1);
        assertThat(requests()).contains(EventRequest.exactly(early.ref()));
    }

    private List<EventRequest> requests() {
        buffer.tick(true);
        return node.sent.stream()
                .flatMap(sent -> sent.message() instanceof Message.Pull pull ? pull.wants().stream() : Stream.empty())
                .toList();
    }

    /** In each step every honest creator builds on all the events of the step before, its own first. */
    private void growHonestGraphTo(long round) {
        List<EventRef> step = List.of();
        while (graph.highestRound() < round) {
            var next = new ArrayList<EventRef>();
            for (int creator : List.of(0, 2, 3)) {
                List<EventRef> parents = step.stream()
                        .sorted(Comparator.comparing(parent -> parent.creator() != creator))
                        .toList();
                long own = graph.draft(creator, parents).round();
                boolean continues = !parents.isEmpty() && parents.getFirst().round() == own;
                Event made = event(
                        new Slot(creator, own, continues ? parents.getFirst().index() + 1 : 0), parents);
                buffer.recover(made);
                next.add(made.ref());
            }
            step = next;
        }
    }

    private Event event(int creator, int index, Event... parents) {
        return event(
                new Slot(creator, 0, index), Stream.of(parents).map(Event::ref).toList());
    }

    private Event event(Slot slot, List<EventRef> parents) {
        return Event.create(
                Hash.ZERO, 0, slot, parents, ++timeMillis, Payload.EMPTY, _ -> Signature.of(new byte[Signature.BYTES]));
    }

    @Override
    public void arrived(int sender, CompactEvent event) {}

    @Override
    public void admitted(Event event, boolean isLogged) {
        admitted.add(event);
    }

    @Override
    public void caughtForking(ForkProof proof) {
        tips.caughtForking(proof.creator());
    }
}
