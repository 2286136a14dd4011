package coop.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.dag.TestGraph;
import org.junit.jupiter.api.Test;

class VoidEventsTest {
    private final TestGraph node = new TestGraph(4);
    private final VoidEvents voidEvents = new VoidEvents(node.graph);

    /** A share rides with an event, so the last certificate often comes with the events that decide the next round. */
    @Test
    void aRoundThatWasDecidedButNotYetHandedOverIsVoidToo() {
        node.growTo(8);
        node.graph.takeOrdered().forEach(round -> voidEvents.ordered(round, -1));
        long lastRound = node.graph.decidedRound();
        var unordered = node.graph.eventsOf(lastRound + 1).stream()
                .map(Event::ref)
                .filter(event -> !node.graph.isOrdered(event))
                .toList();

        node.growTo(9);

        assertThat(unordered).isNotEmpty().allMatch(node.graph::isOrdered);
        assertThat(voidEvents.after(lastRound)).map(Event::ref).containsAll(unordered);
    }
}
