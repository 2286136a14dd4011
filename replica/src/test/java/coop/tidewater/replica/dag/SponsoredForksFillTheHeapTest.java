package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One node of 300, in a stall. Two liars fork, and 97 sponsor their forks, no faster than the node's link carries them. The events
 * share their parents' names and their payload here, so that the test needs little memory. From the wire each has its own.
 */
class SponsoredForksFillTheHeapTest {
    private static final int SEATS = 300;
    private static final int FIRST_SPONSOR = 201;
    private static final int FORKER = 298;
    private static final int FORKS_PER_CHAIN = 150;
    private static final long SHIPPED_HEAP_BYTES = 4L << 30;
    private static final Pace PACE = Pace.standard(SEATS);

    /** As much as still counts for one event. */
    private static final Payload PAYLOAD = Payload.of(List.of(new Item(new byte[9_000])));

    /** An EventRef, its Hash and a reference, with compact object headers. */
    private static final int HEAP_BYTES_PER_PARENT = 24 + 40 + 4;

    private final TestGraph parts = new TestGraph(SEATS, Rules.standard(SEATS));
    private final TestNode node = parts.host;
    private final EventBuffer buffer = parts.buffer;
    private final List<EventRef> honest = new ArrayList<>();
    private long serial;

    @Test
    @Tag("long")
    void fiveMinutesOfAStallDoNotFillTheShippedHeap() {
        for (int creator = 1; creator < FIRST_SPONSOR - 1; creator++) {
            Event witness = event(new Slot(creator, 0, 0), List.of(), Payload.EMPTY);
            buffer.receive(creator, CompactEvent.whole(witness));
            honest.add(witness.ref());
        }
        var newest = new Event[SEATS];
        while (node.nowMillis() < 300_000) {
            for (int sponsor = FIRST_SPONSOR; sponsor < FORKER; sponsor++) {
                newest[sponsor] = sponsorAChain(sponsor, newest[sponsor]);
            }
            // Each sponsor's budget needs this long for a chain, and the link less.
            node.pass(FORKS_PER_CHAIN * PACE.eventMillis());
            buffer.sweep(true);
        }

        long heldBytes = parts.admitted.stream()
                .mapToLong(event -> event.payload().sizeBytes()
                        + (long) HEAP_BYTES_PER_PARENT * event.parents().size())
                .sum();
        assertThat(heldBytes).as("%d events in the graph", parts.graph.size()).isLessThan(SHIPPED_HEAP_BYTES);
    }

    /** From the top down, so that each is missing when it comes. */
    private Event sponsorAChain(int sponsor, Event before) {
        var chain = new ArrayList<Event>();
        for (int i = 0; i < FORKS_PER_CHAIN; i++) {
            var parents = new ArrayList<>(honest);
            if (i > 0) {
                parents.add(chain.getLast().ref());
            }
            chain.add(event(new Slot(FORKER + i % 2, 0, 0), parents, PAYLOAD));
        }
        EventRef top = chain.getLast().ref();
        Event own = before == null
                ? event(new Slot(sponsor, 0, 0), List.of(top), Payload.EMPTY)
                : event(new Slot(sponsor, 0, before.slot().index() + 1), List.of(before.ref(), top), Payload.EMPTY);
        buffer.receive(sponsor, CompactEvent.whole(own));
        chain.reversed().forEach(fork -> buffer.receive(sponsor, CompactEvent.whole(fork)));
        return own;
    }

    private Event event(Slot slot, List<EventRef> parents, Payload payload) {
        return TestGraph.event(slot, parents, serial++, payload);
    }
}
