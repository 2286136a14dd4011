package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.node.core.edge.Tally.Mark;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.message.Sketch;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only node 0's floor has risen. A liar gives it an event whose parent does not exist, just below that floor, and falls silent. */
class GhostParentTest {
    private static final int LIAR = 3;
    private static final List<Integer> TRAILERS = List.of(1, 2);
    private static final int LATE_MILLIS = 600;

    private @Nullable Event haunted;

    /** Node 0 names the event, so the others cannot move until their own floors have passed the ghost. */
    @ParameterizedTest
    @ValueSource(ints = {12, 20})
    void case3NodesThatWaitForAGhostGoOnWhenTheirFloorsPassIt(int depth) {
        var script = new Script(4).withDepth(depth).withoutSuspension();
        Result result = script.during(4, 10, new Haunting()).run(10);

        assertThat(haunted).isNotNull();
        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.EVENTS_PULLED_WHOLE)).isPositive();
    }

    private final class Haunting implements Trouble {
        @Override
        public List<Integer> nodes() {
            return List.of(LIAR);
        }

        @Override
        public void begin(World world) {
            world.machines(TRAILERS).forEach(machine -> machine.delayBy(lateShares(machine)));
            Machine liar = world.machines().get(LIAR);
            liar.corrupt(liar(world, new Mole(world, liar)));
        }

        @Override
        public void end(World world) {}
    }

    private static Middleman lateShares(Machine machine) {
        record Held(long untilMillis, int peer, Message share) {}
        var held = new ArrayDeque<Held>();
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                while (!held.isEmpty() && held.peek().untilMillis() <= machine.nowMillis()) {
                    Held late = held.remove();
                    replica.pass(late.peer(), late.share());
                }
                if (message instanceof Message.Share) {
                    held.add(new Held(machine.nowMillis() + LATE_MILLIS, peer, message));
                } else {
                    replica.pass(peer, message);
                }
            }
        };
    }

    private Middleman liar(World world, Insider insider) {
        long fromMillis = insider.clock().nowMillis() + 2 * LATE_MILLIS;
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (haunted == null
                        && insider.clock().nowMillis() > fromMillis
                        && insider.isOwn(event.ref())
                        && !event.slot().isWitness()) {
                    long floor = world.machines().getFirst().books().certified().round()
                            - world.plan().rules().apply(world.plan().nodes()).depth();
                    haunted = withParent(new EventRef(new Slot(1, floor - 1, 0), Hash.ZERO), event, insider);
                    insider.send(0, Sketch.whole(haunted));
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (haunted == null) {
                    links.pass(peer, message);
                }
            }
        };
    }

    /** Only a witness needs any but its self-parent to earn its round. */
    private static Event withParent(EventRef ghost, Event event, Insider insider) {
        List<EventRef> parents = List.of(event.parents().getFirst(), ghost);
        return insider.sign(event.slot(), parents, event.timeMillis(), event.payload());
    }
}
