package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In every round a third of the nodes stack their witnesses one on another. Each claims an old self-parent that never was, so it has
 * to be pulled whole. Node 0 gets them whole and names them. The liars do nothing else, so every round needs node 0.
 */
class AncientParentLadderTest {
    private static final int NODES = 22;
    private static final List<Integer> GANG =
            IntStream.range(NODES - NODES / 3, NODES).boxed().toList();
    private static final int CONFIDANT = 0;
    private static final int OBSERVER = 1;
    private static final int DEPTH = 8;
    private static final int SECONDS = 12;
    private static final int PROMPT_MILLIS = 5;

    private final List<Insider> gang = new ArrayList<>();
    private long ladderRound;

    /** For each rung that the observer held when it admitted the one below: had it been asked for by then? */
    private final List<Boolean> wasPulledAhead = new ArrayList<>();

    /** The younger self-parent is still above the floor when the rungs arrive. */
    @ParameterizedTest
    @ValueSource(ints = {DEPTH + 2, 2 * DEPTH})
    void theRungsArePulledSideBySide(int ageRounds) {
        pullsAhead(1, ageRounds, 1);
    }

    /** A high index makes a node look for a whole chain, which must not use up what it may ask of that liar. */
    @ParameterizedTest
    @CsvSource({"1, 10", "2, 10", "3, 10", "1, 16"})
    void soTheyAreWhenALongChainIsClaimed(long seed, int ageRounds) {
        pullsAhead(seed, ageRounds, Slot.MAX_INDEX);
    }

    private void pullsAhead(long seed, int ageRounds, int ancientIndex) {
        Result result = new Script(NODES, seed)
                .withDepth(DEPTH)
                .during(4, SECONDS, new SimFault.Lie(GANG, liar -> new Stacker(liar, ageRounds, ancientIndex)))
                .during(4, SECONDS, new Wiretap(OBSERVER, Observing::new))
                .run(SECONDS);

        assertThat(result.violations()).isEmpty();
        assertThat(wasPulledAhead).hasSizeGreaterThan(20).containsOnly(true);
    }

    private final class Stacker implements Middleman {
        private final int ageRounds;
        private final int ancientIndex;

        Stacker(Insider liar, int ageRounds, int ancientIndex) {
            this.ancientIndex = ancientIndex;
            this.ageRounds = ageRounds;
            gang.add(liar);
        }

        @Override
        public boolean gagsReplica() {
            return true;
        }

        @Override
        public void logged(Event event) {
            if (ladderRound == 0) {
                // The liars' replicas may have signed in the next rounds, and a fork would give them away.
                ladderRound = event.round() + 3;
            } else if (event.round() > ladderRound && !GANG.contains(event.creator())) {
                ladderRound = event.round();
                stackOn(event);
            }
        }

        private void stackOn(Event witness) {
            EventRef below = witness.ref();
            long ancientRound = Math.max(0, ladderRound - ageRounds);
            for (Insider liar : gang) {
                var ancient = new EventRef(Slot.pack(liar.self(), ancientRound, ancientIndex), Hash.ZERO);
                Event rung = liar.sign(
                        new Slot(liar.self(), ladderRound, 0),
                        List.of(ancient, below),
                        witness.header().timeMillis(),
                        Payload.EMPTY);
                for (int peer = 0; peer < GANG.getFirst(); peer++) {
                    liar.send(peer, peer == CONFIDANT ? CompactEvent.whole(rung) : CompactEvent.bare(rung));
                }
                below = rung.ref();
            }
        }
    }

    private final class Observing implements Middleman {
        private record Rung(EventRef ref, long arrivedMillis) {}

        private final Map<Long, Rung> rungsBySlotBelow = new HashMap<>();
        private final Set<EventRequest> pulled = new HashSet<>();
        private final Machine observer;

        Observing(Machine observer) {
            this.observer = observer;
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (message instanceof CompactEvent compact && isRung(compact)) {
                rungsBySlotBelow.putIfAbsent(compact.parentSlot(1), new Rung(compact.ref(), observer.nowMillis()));
            }
            replica.pass(peer, message);
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (message instanceof Message.Pull pull) {
                pulled.addAll(pull.wants());
            }
            links.pass(peer, message);
        }

        @Override
        public void logged(Event event) {
            Rung above = rungsBySlotBelow.get(event.ref().packedSlot());
            if (above != null
                    && GANG.contains(event.creator())
                    && observer.nowMillis() - above.arrivedMillis() > PROMPT_MILLIS) {
                wasPulledAhead.add(pulled.contains(EventRequest.parentsOf(above.ref())));
            }
        }

        private static boolean isRung(CompactEvent compact) {
            return compact.parentCount() == 2 && GANG.contains(compact.ref().creator());
        }
    }
}
