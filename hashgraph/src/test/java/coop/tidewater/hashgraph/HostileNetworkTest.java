package coop.tidewater.hashgraph;

import static coop.tidewater.hashgraph.FirstVote.JUDGE;
import static coop.tidewater.hashgraph.FirstVote.PANEL_OR_JUDGE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.GossipNetwork.Seen;
import coop.tidewater.hashgraph.GossipNetwork.Setting;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sweeps of {@link GossipNetwork}. Each also proves that the rare things which it is meant to cover did happen. */
class HostileNetworkTest {
    private static final List<Integer> SMALL_ROSTERS = List.of(4, 4, 4, 7, 7, 5, 6, 10, 3, 2, 1);
    private static final IntUnaryOperator SMALL = seed -> SMALL_ROSTERS.get(seed % SMALL_ROSTERS.size());
    private static final Setting WITH_TWIN = new Setting(PANEL_OR_JUDGE, false, true);
    private static final Setting NO_SEAT_SPARE = new Setting(PANEL_OR_JUDGE, true, true);

    /** Each has a liar, which is mostly among those that a round needs. */
    private static final IntUnaryOperator WITH_LIARS =
            seed -> List.of(4, 4, 7, 4, 5, 10).get(seed % 6);

    @Test
    void everyAnswerEqualsTheTwins() {
        assertThat(sweep(0, 400, SMALL, 60, WITH_TWIN)).allSatisfy(HostileNetworkTest::happened);
    }

    @Test
    void soDoesEachWhenNoSeatIsSpare() {
        assertThat(sweep(0, 300, WITH_LIARS, 80, NO_SEAT_SPARE)).allSatisfy(HostileNetworkTest::happened);
    }

    @Test
    void version3ElectsNoPanel() {
        assertThat(sweep(0, 60, WITH_LIARS, 80, new Setting(JUDGE, true, true))).containsEntry(Seen.PANEL_ELECTED, 0L);
    }

    /** Needs no second opinion: if it fails, two nodes have disagreed. */
    @Test
    void nodesAgreeWhateverTheirFloorsAndJumps() {
        assertThat(sweep(1_000, 1_400, SMALL, 100, new Setting(PANEL_OR_JUDGE, false, false))
                        .get(Seen.ROUND_ORDERED_AFTER_A_JUMP))
                .isGreaterThan(400);
    }

    @Test
    @Tag("long")
    void manyMoreEqualTheTwin() {
        assertThat(sweep(400, 1_000, SMALL, 60, WITH_TWIN)).allSatisfy(HostileNetworkTest::happened);
        assertThat(sweep(300, 2_000, WITH_LIARS, 100, NO_SEAT_SPARE)).allSatisfy(HostileNetworkTest::happened);
        assertThat(sweep(1_000, 5_000, SMALL, 100, WITH_TWIN)).allSatisfy(HostileNetworkTest::happened);
    }

    @Test
    @Tag("long")
    void rostersWiderThanOneWordEqualTheTwin() {
        assertThat(sweep(0, 2, seed -> 65 + seed, 25, WITH_TWIN).get(Seen.FORK_LEFT_OUT))
                .isPositive();
    }

    private static void happened(Seen what, long times) {
        assertThat(times).as("%s", what).isPositive();
    }

    private static Map<Seen, Long> sweep(int fromSeed, int toSeed, IntUnaryOperator size, int steps, Setting setting) {
        var seen = new EnumMap<Seen, Long>(Seen.class);
        IntStream.range(fromSeed, toSeed)
                .parallel()
                .mapToObj(seed -> run(seed, size.applyAsInt(seed), steps, setting))
                .forEachOrdered(once -> once.forEach((what, times) -> seen.merge(what, times, Long::sum)));
        System.out.printf("seeds %d to %d: %s%n", fromSeed, toSeed - 1, seen);
        return seen;
    }

    private static Map<Seen, Long> run(int seed, int size, int steps, Setting setting) {
        try {
            return new GossipNetwork(seed, size, setting).run(steps).seen;
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }
}
