package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.runtime.ReplicaInputs;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaInputsTest {
    private final ReplicaInputs<String> inputs = new ReplicaInputs<>();

    /** On real nodes the blocks that would have ended a backlog stood 50 s back in it. */
    @Test
    void aBacklogHoldsUpNeitherTheNodesOwnInputsNorAnotherPeers() {
        IntStream.range(0, 100_000).forEach(number -> inputs.add(1, "flood " + number));
        assertThat(next(1)).containsExactly("flood 0");

        inputs.add(2, "block");
        inputs.add(ReplicaInputs.OWN, "synced");
        inputs.add(ReplicaInputs.OWN, "applied");

        assertThat(next(6)).containsExactly("synced", "flood 1", "applied", "block", "flood 2", "flood 3");
    }

    @Test
    void eachSourcesInputsComeOnceAndInOrder() throws InterruptedException {
        var random = new SplittableRandom(1);
        var added = new ArrayList<String>();
        var taken = new ArrayList<String>();
        for (int step = 0; step < 10_000; step++) {
            int source = random.nextInt(ReplicaInputs.OWN, 9);
            added.add(source + " " + step);
            inputs.add(source, added.getLast());
            inputs.await(0);
            taken.addAll(next(random.nextInt(3)));
        }
        taken.addAll(next(added.size()));

        assertThat(bySource(taken)).isEqualTo(bySource(added));
        assertThat(inputs.isEmpty()).isTrue();
        assertThat(inputs.size()).isZero();
    }

    @Test
    void aPeerThatSaysMoreInEachRoundKeepsStepWithTheOthers() {
        for (int round = 1; round <= 3; round++) {
            for (int peer = 1; peer <= 2; peer++) {
                inputs.add(peer, "event " + round + " of " + peer, eventOf(peer, round));
            }
            inputs.add(1, "inventory", new Message.Inventory(0, new long[0]));
            inputs.add(1, "repair", eventOf(3, round - 1));
        }

        assertThat(next(12))
                .filteredOn(input -> input.startsWith("event"))
                .containsExactly(
                        "event 1 of 1", "event 1 of 2", "event 2 of 1", "event 2 of 2", "event 3 of 1", "event 3 of 2");
    }

    @Test
    void aFloodWithoutEventsHasShortTurns() {
        IntStream.range(0, 1_000).forEach(number -> inputs.add(1, "flood", new Message.Echo(number)));
        inputs.add(2, "event", eventOf(2, 1));

        assertThat(next(6)).contains("event");
    }

    private static CompactEvent eventOf(int creator, long round) {
        return CompactEvent.bare(Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                new Slot(creator, round, 0),
                List.of(),
                0,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES])));
    }

    private static Map<Character, List<String>> bySource(List<String> some) {
        return some.stream().collect(Collectors.groupingBy(input -> input.charAt(0)));
    }

    private List<String> next(int most) {
        return Stream.generate(inputs::poll)
                .limit(most)
                .filter(Objects::nonNull)
                .toList();
    }
}
