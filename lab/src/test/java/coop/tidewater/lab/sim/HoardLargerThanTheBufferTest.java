package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Fewer than a third show one honest node one line of valid events, within their budgets and without a fork, and then say nothing more. That
 * node builds on it. Its peers can pull it only from the top down, and only from that node, whose room in their buffers is
 * smaller than the line.
 */
class HoardLargerThanTheBufferTest {
    private static final int VICTIM = 0;
    private static final Middleman SILENT = new Middleman() {
        @Override
        public void outgoing(int peer, Message message, Channel links) {}
    };

    private static Script attack(int nodes, int eventsEach, boolean hasLongItems) {
        List<Integer> gang =
                IntStream.range(nodes - (nodes - 1) / 3, nodes).boxed().toList();
        return new Script(nodes)
                .during(3, 4, new SimFault.ForGood(new SimFault.Lie(gang, _ -> SILENT)))
                .during(5, 6, new Hoard(gang, eventsEach, hasLongItems));
    }

    private static void goesOn(Script script) {
        assertThat(script.run(10).violations()).isEmpty();
    }

    /** 28 MB, where a sender has 17 among 31. */
    @Test
    void theNetworkGoesOn() {
        goesOn(attack(31, 23, false));
    }

    /** Those proofs are so many that the victim drops most of the line for that alone. */
    @Test
    void alsoIfTheItemsAreFewAndLong() {
        goesOn(attack(31, 23, true).withStandIns());
    }

    private record Hoard(List<Integer> nodes, int eventsEach, boolean hasLongItems) implements SimFault {
        @Override
        public void begin(World world) {
            Machine front = world.machines().get(nodes.getLast());
            Hashgraph graph = front.process().orElseThrow().replica().graph();
            long round = graph.highestRound();
            EventRef last = honestWitness(graph, round - 1);
            for (Machine machine : world.machines(nodes.subList(0, nodes.size() - 1))) {
                // Each goes on from the one before, so that there is one long line.
                Insider liar = new SimulatedInsider(world, machine);
                for (int index = 0; index < eventsEach; index++) {
                    last = show(liar, round - 1, index, List.of(last), filler(graph, liar));
                }
                // Its tip, which peers would ask for, does not lead into the line.
                show(liar, round, 0, List.of(honestWitness(graph, round)), Payload.EMPTY);
            }
            // This one has sent nothing out of turn, so the victim builds on it.
            var parents = List.of(honestWitness(graph, round), last);
            EventRef top = show(new SimulatedInsider(world, front), round, 0, parents, Payload.EMPTY);
            pin(top, new SimulatedInsider(world, world.machines().get(nodes.get(0))), nodes.get(1));
            pin(top, new SimulatedInsider(world, world.machines().get(nodes.get(1))), nodes.get(0));
        }

        /** Two bare events that name each other's slots are never dropped, since something waits for each. Nor is what they wait for. */
        private static void pin(EventRef top, Insider liar, int mate) {
            var parents = List.of(
                    new EventRef(new Slot(liar.self(), top.round(), 0), Hash.ZERO),
                    new EventRef(new Slot(mate, top.round(), 1), Hash.ZERO),
                    top);
            liar.sendToAll(
                    CompactEvent.bare(liar.sign(new Slot(liar.self(), top.round(), 1), parents, 0, Payload.EMPTY)));
        }

        private static EventRef show(Insider liar, long round, int index, List<EventRef> parents, Payload payload) {
            Event event = liar.sign(
                    new Slot(liar.self(), round, index), parents, liar.clock().wallMillis(), payload);
            liar.send(VICTIM, CompactEvent.whole(event));
            return event.ref();
        }

        private static EventRef honestWitness(Hashgraph graph, long round) {
            return graph.eventsOf(round).getFirst().ref();
        }

        /** Proofs for another epoch, which the ledger ignores, or one post again and again. So there is nothing to convict anybody of. */
        private Payload filler(Hashgraph graph, Insider liar) {
            var header = graph.eventsOf(graph.highestRound()).getFirst().signedHeader();
            Item item = hasLongItems
                    ? StandInSigner.sign(liar.network(), 0, 0, Operation.Publish.unsalted(0, new byte[16_000]))
                            .toItem()
                    : new ForkProof(99, 0, header, header).toItem();
            return Payload.of(Collections.nCopies(
                    EventLimits.maxPayloadBytes(liar.roster().size()) / item.encodedBytes(), item));
        }

        @Override
        public void end(World world) {}
    }
}
