package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.hashgraph.store.Rounds;
import coop.tidewater.hashgraph.store.Vertex;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashgraphTest {
    private final GraphScript script = new GraphScript().play("""
            roster 4 depth 2 coin 10 judges ALL
            a0 round 0:
            b0 round 0:
            d0 round 0:
            d0-fork round 0:
            """);
    private final Hashgraph graph = script.graph;

    @Test
    void findsEventsBySlotAndByName() {
        Event fork = script.events.get("d0-fork");
        assertThat(graph.first(fork.ref().packedSlot())).isEqualTo(script.events.get("d0"));
        assertThat(graph.find(fork.ref())).isEqualTo(fork);
        assertThat(graph.isForked(fork.ref().packedSlot())).isTrue();
        assertThat(graph.isForked(Slot.pack(0, 0, 0))).isFalse();
        assertThat(graph.eventsOf(0)).containsExactlyElementsOf(script.events.values());
        assertThat(graph.size()).isEqualTo(4);
    }

    @Test
    void findsNothingInSlotsThatCannotBeHeld() {
        for (long slot : List.of(Slot.pack(4, 0, 0), Slot.pack(0, 0, Slot.MAX_INDEX), Slot.pack(0, 1L << 32, 0))) {
            assertThat(graph.first(slot)).isNull();
            assertThat(graph.isForked(slot)).isFalse();
        }
        assertThat(graph.find(Events.phantom(3, 0))).isNull();
        assertThat(graph.eventsOf(-1)).isEmpty();
    }

    @Test
    void aJumpEmptiesTheGraphAndIsNeverUndone() {
        graph.certifiedThrough(1L << 35);
        graph.certifiedThrough(3);
        assertThat(graph.floor()).isEqualTo((1L << 35) - 2);
        assertThat(graph.decidedRound()).isEqualTo(1L << 35);
        assertThat(graph.highestRound()).isEqualTo(-1);
        assertThat(graph.size()).isZero();
        assertThat(graph.draft(0, script.refs(List.of("a0"))).round()).isLessThan(graph.floor());
    }

    @Test
    void aDraftSaysWhetherAnEventWouldBeNews() {
        assertThat(graph.draft(0, script.refs(List.of("a0")))).isEqualTo(new Draft(0, 1, false));
        assertThat(graph.draft(0, script.refs(List.of("a0", "b0", "d0")))).isEqualTo(new Draft(0, 3, true));
        assertThat(graph.draft(2, List.of())).isEqualTo(new Draft(0, 1, true));
        List<EventRef> notHeld = List.of(Events.phantom(2, 0));
        assertThatIllegalArgumentException().isThrownBy(() -> graph.draft(0, notHeld));
    }

    /** Takes two liars among four, c and d. */
    @Test
    void haltsIfTwoForksAreStronglySeen() {
        script.play("""
                c0 round 0: d0
                c0-fork round 0: d0-fork
                a0' round 0: a0 c0
                """);
        assertThatIllegalStateException()
                .isThrownBy(() -> script.play("b0' round 0: b0 c0-fork"))
                .withMessageContaining("H1");
    }

    /** No search has produced such a round from a graph, so the last step is given its judges directly. */
    @Test
    void aRoundWithoutJudgesOrdersNothing() {
        for (Judges rule : Judges.values()) {
            assertThat(orderWith(rule)).isEqualTo(new OrderedRound(0, 0, List.of()));
        }
    }

    @Test
    void onlyASupermajorityOfJudgesTellsTheTime() {
        assertThat(orderWith(Judges.ANY, "b0", "d0").timeMillis()).isZero();
        assertThat(orderWith(Judges.ANY, "a0", "b0", "d0").timeMillis())
                .isEqualTo(script.events.get("b0").timeMillis());
    }

    /** Two liars can find such a pair with 2^32 tries. Here the hashes are simply made up. */
    @Test
    void eventsWhoseHashesBeginAlikeAreOrderedTheSameWhicheverCameFirst() {
        List<Event> alike = Stream.of("a0", "b0")
                .map(script.events::get)
                .map(real -> new Event(
                        new EventRef(real.slot(), new Hash(7, 7, 7, real.creator())),
                        real.header(),
                        real.signature(),
                        real.parents(),
                        real.payload()))
                .toList();
        List<EventRef> judges = alike.stream().map(Event::ref).toList();
        assertThat(order(alike, Judges.ANY, judges).events()).isEqualTo(alike);
        assertThat(order(alike.reversed(), Judges.ANY, judges).events()).isEqualTo(alike);
    }

    private OrderedRound orderWith(Judges rule, String... judges) {
        return order(script.events.values(), rule, script.refs(List.of(judges)));
    }

    private static OrderedRound order(Collection<Event> events, Judges rule, List<EventRef> judges) {
        var rounds = new Rounds(4, Memo.NONE);
        var division = new Division(4, rounds);
        for (Event event : events) {
            Memo.Page page = rounds.pageOf(event);
            rounds.add(event, division.viewIfRoundIsRight(event, page.forkNumbers()), page);
        }
        List<Vertex> vertices = rounds.get(0).witnesses().stream()
                .filter(witness -> judges.contains(witness.event().ref()))
                .toList();
        return new Ordering(rounds, 0, 0, vertices, rule).apply(3);
    }
}
