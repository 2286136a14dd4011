package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * As {@link HoardLargerThanTheBufferTest}, but five liars of a hundred, on fast links, give each of 45 honest nodes a hoard of its
 * own. Those nodes' events are then admitted nowhere else, and the rest are too few for a round, or to convict anybody.
 */
class FewLiarsManyHoardsTest {
    private static final int NODES = 100;
    private static final int VICTIMS = 45;
    private static final List<Integer> WRITERS = List.of(95, 96, 97, 98);
    private static final int FRONT = 99;
    private static final List<Integer> GANG = List.of(95, 96, 97, 98, FRONT);
    private static final double START_SECONDS = 5;
    private static final Middleman SILENT = new Middleman() {
        @Override
        public void outgoing(int peer, Message message, Channel links) {}
    };

    @Test
    @Tag("long")
    @EnabledIfSystemProperty(named = "hoards", matches = "all", disabledReason = "it takes minutes: add -Dhoards=all")
    void theNetworkGoesOn() {
        goesOn(false);
    }

    /** Those proofs are so many that the victims drop most of their hoards for that alone. */
    @Test
    @Tag("long")
    @EnabledIfSystemProperty(named = "hoards", matches = "all", disabledReason = "it takes minutes: add -Dhoards=all")
    void alsoIfTheItemsAreFewAndLong() {
        goesOn(true);
    }

    private static void goesOn(boolean hasLongItems) {
        Result result = new Script(NODES)
                .withStandIns()
                .during(0, 1, new SimFault.ForGood(new SimFault.Lie(GANG, _ -> SILENT)))
                .during(
                        1,
                        7,
                        new SimFault.PoorLink(
                                GANG, Conditions.TARGET.withLoss(0).withUplink(10_000)))
                .during(START_SECONDS, 7, new Hoards(hasLongItems))
                .run(8);

        assertThat(result.violations()).isEmpty();
    }

    private record Hoards(boolean hasLongItems) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return GANG;
        }

        @Override
        public void begin(World world) {
            Hashgraph graph = graphOf(world, 0);
            long round = graph.highestRound();
            Payload filler = filler(graph, insider(world, FRONT));
            var tops = new ArrayList<EventRef>();
            for (int victim = 0; victim < VICTIMS; victim++) {
                EventRef last = null;
                for (long old = round - 1; old <= round; old++) {
                    EventRef honest = graph.eventsOf(old).getFirst().ref();
                    for (int writer : WRITERS) {
                        for (int index = 0; index < EventLimits.FREE_EVENTS_PER_ROUND; index++) {
                            List<EventRef> parents = last == null
                                    ? List.of(honest)
                                    : last.round() < old ? List.of(honest, last) : List.of(last);
                            Insider liar = insider(world, writer);
                            Event event = liar.sign(new Slot(writer, old, index), parents, victim, filler);
                            liar.send(victim, CompactEvent.whole(event));
                            last = event.ref();
                        }
                    }
                }
                tops.add(last);
            }
            world.changeAt(Micros.ofSeconds(START_SECONDS + 0.6), () -> cover(world, tops));
        }

        /** Proofs for another epoch, which the ledger ignores, or one post, of which three fill an event. */
        private Payload filler(Hashgraph graph, Insider liar) {
            var header = graph.eventsOf(graph.highestRound()).getFirst().signedHeader();
            Item item = hasLongItems
                    ? StandInSigner.sign(liar.network(), 0, 0, Operation.Publish.unsalted(0, new byte[13_800]))
                            .toItem()
                    : new ForkProof(99, 0, header, header).toItem();
            return Payload.of(Collections.nCopies(EventLimits.maxPayloadBytes(NODES) / item.encodedBytes(), item));
        }

        /** The one liar that has done nothing wrong so far. */
        private static void cover(World world, List<EventRef> tops) {
            Hashgraph graph = graphOf(world, 0);
            EventRef honest = graph.eventsOf(graph.highestRound()).getFirst().ref();
            Insider front = insider(world, FRONT);
            for (int victim = 0; victim < VICTIMS; victim++) {
                var slot = new Slot(FRONT, honest.round(), 0);
                front.send(
                        victim,
                        CompactEvent.whole(front.sign(slot, List.of(honest, tops.get(victim)), 0, Payload.EMPTY)));
            }
        }

        /** Two bare events that wait for each other, and for the victims' newest, so that none of it is ever dropped. */
        @Override
        public void end(World world) {
            long round = world.highestRound() + 1;
            for (int i = 0; i < 2; i++) {
                var parents = new ArrayList<EventRef>();
                for (int victim = 0; victim < VICTIMS; victim++) {
                    parents.add(newestOwn(world, victim));
                }
                parents.add(new EventRef(new Slot(WRITERS.get(1 - i), round, 0), Hash.ZERO));
                Insider liar = insider(world, WRITERS.get(i));
                liar.sendToAll(
                        CompactEvent.bare(liar.sign(new Slot(liar.self(), round, 0), parents, 0, Payload.EMPTY)));
            }
        }

        private static EventRef newestOwn(World world, int node) {
            Hashgraph graph = graphOf(world, node);
            return graph.eventsOf(world.machines().get(node).sendMonitor().highestRound()).reversed().stream()
                    .filter(event -> event.creator() == node)
                    .findFirst()
                    .orElseThrow()
                    .ref();
        }

        private static Hashgraph graphOf(World world, int node) {
            return world.machines().get(node).process().orElseThrow().replica().graph();
        }

        private static Insider insider(World world, int node) {
            return new SimulatedInsider(world, world.machines().get(node));
        }
    }
}
