package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.node.core.edge.Allowance;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.message.Sketch;
import coop.tidewater.node.core.message.Want;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In every round a third of the nodes stack their witnesses one on another. Each claims an old self-parent that never was, so it has
 * to be pulled whole. Node 0 gets them whole and names them. The liars do nothing else, so every round needs node 0.
 */
class RelicLadderTest {
    private static final int NODES = 22;
    private static final List<Integer> GANG =
            IntStream.range(NODES - NODES / 3, NODES).boxed().toList();
    private static final int CONFIDANT = 0;
    private static final int OBSERVER = 1;
    private static final int DEPTH = 8;
    private static final int SECONDS = 12;
    private static final int PROMPT_MILLIS = 5;

    /** What a node may ask of one peer, and may save up for a second. Stated anew, so that a tighter limit is no excuse. */
    private static final double PULLS_PER_SECOND = 2_000.0 / NODES;

    /** A pull that the allowance held back is tried again within this time. */
    private static final int RETRY_MILLIS = 200;

    private enum Pulled {
        AHEAD,
        NOT_FOR_WANT_OF_ALLOWANCE,
        NOT_WITHOUT_EXCUSE
    }

    private final List<Insider> gang = new ArrayList<>();
    private long ladderRound;

    /** For each rung that the observer held when it admitted the one below: had it been asked for by then? */
    private final List<Pulled> rungs = new ArrayList<>();

    /** The younger self-parent is still above the floor when the rungs arrive. */
    @ParameterizedTest
    @ValueSource(ints = {DEPTH + 2, 2 * DEPTH})
    void theRungsArePulledSideBySide(int ageRounds) {
        run(1, ageRounds, 1);

        assertThat(rungs).hasSizeGreaterThan(20).containsOnly(Pulled.AHEAD);
    }

    @Test
    void soTheyAreWhenALongChainIsClaimedBelowTheFloor() {
        run(1, 2 * DEPTH, Slot.MAX_INDEX);

        assertThat(rungs).hasSizeGreaterThan(20).containsOnly(Pulled.AHEAD);
    }

    /** A high index makes a node look for a whole chain, which uses up what it may ask of that liar. Nothing else may delay a pull. */
    @Test
    void onlyAnEmptyAllowanceDelaysAPull() {
        // The first seed shows too few ladders, and none that is delayed.
        for (int seed = 1; seed <= 3; seed++) {
            run(seed, DEPTH + 2, Slot.MAX_INDEX);
        }

        assertThat(rungs)
                .hasSizeGreaterThan(3 * 20)
                .doesNotContain(Pulled.NOT_WITHOUT_EXCUSE)
                .filteredOn(rung -> rung != Pulled.AHEAD)
                .hasSizeLessThan(rungs.size() / 4);
    }

    private void run(long seed, int ageRounds, int relicIndex) {
        gang.clear();
        ladderRound = 0;
        Result result = new Script(NODES, seed)
                .withDepth(DEPTH)
                .during(4, SECONDS, new Trouble.Lie(GANG, liar -> new Stacker(liar, ageRounds, relicIndex)))
                .during(4, SECONDS, new Wiretap(OBSERVER, Observing::new))
                .run(SECONDS);

        assertThat(result.violations()).isEmpty();
    }

    private final class Stacker implements Middleman {
        private final int ageRounds;
        private final int relicIndex;

        Stacker(Insider liar, int ageRounds, int relicIndex) {
            this.relicIndex = relicIndex;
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
            long relicRound = Math.max(0, ladderRound - ageRounds);
            for (Insider liar : gang) {
                var relic = new EventRef(Slot.pack(liar.self(), relicRound, relicIndex), Hash.ZERO);
                Event rung = liar.sign(
                        new Slot(liar.self(), ladderRound, 0),
                        List.of(relic, below),
                        witness.header().timeMillis(),
                        Payload.EMPTY);
                for (int peer = 0; peer < GANG.getFirst(); peer++) {
                    liar.send(peer, peer == CONFIDANT ? Sketch.whole(rung) : Sketch.bare(rung));
                }
                below = rung.ref();
            }
        }
    }

    private final class Observing implements Middleman {
        private record Rung(EventRef ref, long arrivedMillis) {}

        private final Map<Long, Rung> rungsBySlotBelow = new HashMap<>();
        private final Set<Want> pulled = new HashSet<>();
        private final Allowance[] allowances =
                Stream.generate(Allowance::new).limit(NODES).toArray(Allowance[]::new);
        private final long[] emptyUntilMillis = new long[NODES];
        private final Machine observer;

        Observing(Machine observer) {
            this.observer = observer;
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (message instanceof Sketch sketch && isRung(sketch)) {
                rungsBySlotBelow.putIfAbsent(sketch.parentSlot(1), new Rung(sketch.ref(), observer.nowMillis()));
            }
            replica.pass(peer, message);
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (message instanceof Message.Pull pull) {
                pulled.addAll(pull.wants());
                charge(peer, pull, observer.nowMillis());
            }
            links.pass(peer, message);
        }

        @Override
        public void logged(Event event) {
            Rung above = rungsBySlotBelow.get(event.ref().packedSlot());
            if (above != null
                    && GANG.contains(event.creator())
                    && observer.nowMillis() - above.arrivedMillis() > PROMPT_MILLIS) {
                rungs.add(judge(above, observer.nowMillis()));
            }
        }

        /** Reckons the allowance from what goes over the link. A request to relay is not charged to it. */
        private void charge(int peer, Message.Pull pull, long nowMillis) {
            long count = pull.wants().stream()
                    .filter(want -> want.kind() != Want.Kind.AFTER)
                    .count();
            double left = allowances[peer].refill(nowMillis, PULLS_PER_SECOND, Math.ceil(PULLS_PER_SECOND)) - count;
            allowances[peer].spend(count);
            if (left < 1) {
                emptyUntilMillis[peer] = nowMillis + (long) ((1 - left) * 1000 / PULLS_PER_SECOND);
            }
        }

        private Pulled judge(Rung rung, long nowMillis) {
            if (pulled.contains(Want.exactly(rung.ref()))) {
                return Pulled.AHEAD;
            }
            long lastTryMillis = Math.max(rung.arrivedMillis(), nowMillis - RETRY_MILLIS);
            return emptyUntilMillis[rung.ref().creator()] >= lastTryMillis
                    ? Pulled.NOT_FOR_WANT_OF_ALLOWANCE
                    : Pulled.NOT_WITHOUT_EXCUSE;
        }

        private static boolean isRung(Sketch sketch) {
            return sketch.parentCount() == 2 && GANG.contains(sketch.ref().creator());
        }
    }
}
