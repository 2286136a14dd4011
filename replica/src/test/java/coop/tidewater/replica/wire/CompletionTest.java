package coop.tidewater.replica.wire;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated nodes share their events, so only here and on real nodes is one completed from its bytes. */
class CompletionTest {
    private final Random random = new Random(1);
    private final List<List<Event>> rounds = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 63, 64, 65, 130})
    void anEventFromTheWireHasItsParentsAndItsPlaceInTheOrder(int seats) {
        var graph = new Hashgraph(seats, Rules.standard(seats));
        var empty = new Hashgraph(seats, Rules.standard(seats));
        var twin = new Hashgraph(seats, Rules.standard(seats));

        for (int round = 0; round < 12; round++) {
            for (Event made : nextRound(seats)) {
                CompactEvent bare = overTheWire(made);
                Event completed = bare.completedFrom(graph).orElseThrow();

                assertThat(bare.slotsAbsentFrom(graph)).isEmpty();
                assertThat(bare.slotsAbsentFrom(empty)).isEqualTo(Event.slotsOf(made.parents()));
                assertThat(IntStream.range(0, bare.parentCount()).map(bare::parentsCreator))
                        .isEqualTo(
                                made.parents().stream().map(EventRef::creator).toList());
                assertThat(new ArrayList<>(completed.parents())).isEqualTo(made.parents());
                assertThat(IntStream.range(0, made.parents().size()).mapToObj(completed.parents()::get))
                        .isEqualTo(made.parents());
                assertThat(graph.add(completed)).isEqualTo(Admission.ADDED);
                assertThat(twin.add(made)).isEqualTo(Admission.ADDED);
                assertThat(graph.parentsOf(made.ref())).isEqualTo(twin.parentsOf(made.ref()));
            }
        }

        assertThat(graph.takeOrdered()).isNotEmpty().isEqualTo(twin.takeOrdered());
    }

    @Test
    void aMissingParentOrAnotherForkDoesNotDo() {
        List<Event> first = nextRound(4);
        Event child = event(0, 1, first.stream().map(Event::ref).toList(), 0);
        Hashgraph graph = graphOf(first.subList(0, 3));
        assertThat(overTheWire(child).completedFrom(graph)).isEmpty();
        assertThat(overTheWire(child).slotsAbsentFrom(graph)).containsExactly(Slot.pack(3, 0, 0));

        graph.add(event(3, 0, List.of(), 1));
        assertThat(overTheWire(child).completedFrom(graph)).isEmpty();
        assertThat(CompactEvent.bare(child).completedFrom(graph)).isEmpty();

        Event completedElsewhere =
                overTheWire(child).completedFrom(graphOf(first)).orElseThrow();
        assertThat(graph.add(completedElsewhere)).isEqualTo(Admission.MISSING_PARENT);
    }

    private static Hashgraph graphOf(List<Event> events) {
        var graph = new Hashgraph(4, Rules.standard(4));
        events.forEach(graph::add);
        return graph;
    }

    /** Each has a supermajority of sources. Any other creator, its own too, may have an older parent or none. */
    private List<Event> nextRound(int seats) {
        int round = rounds.size();
        var events = new ArrayList<Event>();
        for (int creator = 0; creator < seats; creator++) {
            var others = new ArrayList<>(IntStream.range(0, seats).boxed().toList());
            Collections.shuffle(others, random);
            var parents = new ArrayList<EventRef>();
            for (int other : others) {
                int age = parents.size() <= 2 * seats / 3 ? 1 : random.nextInt(5);
                if (age > 0 && age <= round) {
                    parents.add(rounds.get(round - age).get(other).ref());
                }
            }
            events.add(event(creator, round, parents, 0));
        }
        rounds.add(events);
        return events;
    }

    private static Event event(int creator, long round, List<EventRef> parents, long timeMillis) {
        return Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(creator, round, 0),
                parents.stream()
                        .sorted(Comparator.comparingInt(parent -> parent.creator() == creator ? -1 : parent.creator()))
                        .toList(),
                timeMillis,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    private static CompactEvent overTheWire(Event event) {
        var out = new Encoder();
        CompactEvent.bare(event).encode(out);
        return (CompactEvent) Decoder.whole(out.toBytes(), in -> Message.decode(in, Hash.ZERO));
    }
}
