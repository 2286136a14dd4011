package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only node 0's floor has risen. A liar sends an event whose parent does not exist, just below that floor, and falls silent. */
class NonexistentParentTest {
    private static final int LIAR = 3;
    private static final List<Integer> TRAILERS = List.of(1, 2);
    private static final int LATE_MILLIS = 600;

    private final Set<Integer> admitters = new HashSet<>();
    private @Nullable Event haunted;
    private long lastAdmissionMillis;

    /** Node 0 takes the event at once, and may name it. So the others must take it too, once their own floors have passed the nonexistent parent. */
    @ParameterizedTest
    @ValueSource(ints = {12, 20})
    void case3NodesThatWaitForANonexistentParentGoOnWhenTheirFloorsPassIt(int depth) {
        var script = new Script(4).withDepth(depth).withoutSuspension();
        Result result = script.during(4, 10, new Haunting()).run(10);

        assertThat(admitters)
                .as("those that had to wait for the nonexistent parent")
                .containsAll(TRAILERS);
        assertThat(lastAdmissionMillis)
                .as("within the run, and not only after a stall has emptied their buffers")
                .isLessThan(10_000);
        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.FORKS_TAKEN_AS_CLAIMED)
                        + result.counts().of(Mark.FORKS_TAKEN_AS_BACKED)
                        + result.counts().of(Mark.TIPS_CONFIRMED))
                .as("events that needed a claim or a poll")
                .isZero();
    }

    private final class Haunting implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of(LIAR);
        }

        @Override
        public void begin(World world) {
            world.machines(TRAILERS).forEach(machine -> machine.delayBy(lateShares(machine)));
            Machine liar = world.machines().get(LIAR);
            liar.corrupt(liar(world, new SimulatedInsider(world, liar)));
        }

        @Override
        public void end(World world) {}
    }

    private Middleman lateShares(Machine machine) {
        record Held(long untilMillis, int peer, Message share) {}
        var held = new ArrayDeque<Held>();
        return new Middleman() {
            @Override
            public void logged(Event event) {
                if (event.equals(haunted)) {
                    admitters.add(machine.id());
                    lastAdmissionMillis = machine.nowMillis();
                }
            }

            @Override
            public void incoming(int peer, Message message, Channel replica) {
                while (!held.isEmpty() && held.peek().untilMillis() <= machine.nowMillis()) {
                    Held late = held.remove();
                    replica.pass(late.peer(), late.share());
                }
                if (message instanceof Message.Share || message instanceof Message.Certified) {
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
            private long shownRound;

            private boolean isSilent() {
                return insider.clock().nowMillis() > fromMillis;
            }

            /** The nonexistent parent poses as the self-parent, since whoever names another's ancient event is left unnamed. */
            @Override
            public void logged(Event event) {
                if (insider.isOwn(event.ref())) {
                    shownRound = isSilent() ? shownRound : event.round();
                } else if (haunted == null
                        && isSilent()
                        && event.round() > shownRound
                        && event.parents().stream().noneMatch(insider::isOwn)) {
                    long floor =
                            world.machines().getFirst().ledger().certified().round()
                                    - world.plan()
                                            .rules()
                                            .apply(world.plan().nodes())
                                            .depth();
                    haunted = insider.sign(
                            new Slot(LIAR, event.round(), 0),
                            Stream.concat(
                                            Stream.of(new EventRef(new Slot(LIAR, floor - 1, 0), Hash.ZERO)),
                                            event.parents().stream().sorted(Comparator.comparingInt(EventRef::creator)))
                                    .toList(),
                            event.timeMillis(),
                            Payload.EMPTY);
                    insider.sendToAll(CompactEvent.whole(haunted));
                }
            }

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (!isSilent()) {
                    links.pass(peer, message);
                }
            }
        };
    }
}
