package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A third of the seats give honest nodes {@link Hoards}, and never help again. So no round ends unless all the others build on each other. */
class HoardsTest {
    private static final int SECONDS = 8;

    private static List<Integer> seats(int from, int until) {
        return IntStream.range(from, until).boxed().toList();
    }

    private static Script attack(int nodes, long seed, int victims, int layers, int payloadBytes) {
        var hoards = new Hoards(seats(nodes - (nodes - 1) / 3, nodes), seats(0, victims), layers, payloadBytes, false);
        return new Script(nodes, seed).withStandIns().withoutSuspension().during(3, 4, new SimFault.ForGood(hoards));
    }

    private static Counts goesOn(Script script) {
        Result result = script.run(SECONDS);
        assertThat(result.violations()).isEmpty();
        assertThat(result.waits().receipted()).isEqualTo(result.waits().offered());
        return result.counts();
    }

    @ParameterizedTest
    @CsvSource({"7, 2, 5, 2, 500000", "7, 3, 5, 6, 0", "31, 4, 21, 2, 130000"})
    void nodesThatHaveEachBuiltOnForksOfTheirOwnConfirmEachOthersTips(
            int nodes, long seed, int victims, int layers, int payloadBytes) {
        Counts counts = goesOn(attack(nodes, seed, victims, layers, payloadBytes));

        assertThat(List.of(Mark.FORKS_TAKEN_AS_CLAIMED, Mark.TIPS_PASSED_OVER, Mark.TIPS_CONFIRMED))
                .allMatch(mark -> counts.of(mark) > 0);
    }

    @Test
    void oneLiarOfFourForksForEachOfTheOthers() {
        assertThat(goesOn(attack(4, 1, 3, 2, 1_000_000)).of(Mark.FORKS_TAKEN_AS_CLAIMED))
                .isPositive();
    }

    /** They lose what was not on disk, of their events and of their notes. */
    @ParameterizedTest
    @ValueSource(doubles = {4.75, 5, 5.25, 5.5, 5.75, 6})
    void alsoIfAllLoseTheirPowerMeanwhile(double second) {
        Script script = attack(7, 1, 5, 2, 500_000).during(second, second + 1, new SimFault.Crash(seats(0, 5), true));

        assertThat(goesOn(script).of(Mark.FORKS_TAKEN_AS_CLAIMED)).isPositive();
    }

    /** A single victim's tip is too dear for the others only at some moments. */
    @ParameterizedTest
    @CsvSource({"4, 1, 16, 0, 1", "4, 3, 16, 1000000, 1", "7, 1, 16, 500000, 2", "16, 11, 16, 0, 1"})
    void hoardsBeyondAnAllowanceStopNoRound(int nodes, int victims, int layers, int payloadBytes, int dearSeed) {
        List<Counts> runs = IntStream.rangeClosed(1, 3)
                .mapToObj(seed -> goesOn(attack(nodes, seed, victims, layers, payloadBytes)))
                .toList();

        assertThat(runs).anyMatch(counts -> counts.of(Mark.TIPS_PASSED_OVER) > 0);
        assertThat(runs.get(dearSeed - 1).of(Mark.TIPS_PASSED_OVER)).isPositive();
    }

    /** Nobody forks, so this can be done again and again. A hoard that comes at the wrong moment is not built on, and goes stale. */
    @Test
    void theOnlyHolderOfAHoardRefersItsPeersToEachOther() {
        List<Counts> runs = IntStream.rangeClosed(1, 3)
                .mapToObj(seed -> goesOn(attack(31, seed, 1, 2, 130_000)))
                .toList();

        assertThat(runs).allMatch(counts -> counts.of(Mark.FORKERS_FOUND) == 0);
        assertThat(runs)
                .filteredOn(counts -> counts.of(Mark.EVENTS_STALE) == 0)
                .isNotEmpty()
                .allMatch(counts -> counts.of(Mark.PULLS_REFERRED) > 0);
    }

    /** One liar of thirteen gives two nodes a full allowance each. The rounds need neither, and nobody can afford both. */
    @Test
    void aNodeWithASideBranchIsBuiltOnAgainBeforeThatIsPruned() {
        int peer = 5;
        List<TreeSet<Long>> namedInRounds = List.of(new TreeSet<>(), new TreeSet<>());
        var watcher = new Middleman() {
            @Override
            public void logged(Event event) {
                event.parents().stream()
                        .filter(parent -> event.creator() == peer && parent.creator() < namedInRounds.size())
                        .forEach(parent -> namedInRounds.get(parent.creator()).add(event.round()));
            }
        };

        Counts counts = goesOn(new Script(13)
                .withStandIns()
                .withoutSuspension()
                .withDepth(100)
                .during(0, SECONDS, new Wiretap(peer, _ -> watcher))
                .during(2, 3, new SimFault.ForGood(new Hoards(List.of(12), seats(0, 2), 2, 300_000, false))));

        assertThat(counts.of(Mark.TIPS_CONFIRMED)).isPositive();
        for (TreeSet<Long> rounds : namedInRounds) {
            assertThat(rounds.last()).as("long after the attack").isGreaterThan(60);
            assertThat(rounds.headSet(rounds.last()))
                    .extracting(round -> rounds.higher(round) - round)
                    .allMatch(gap -> gap < Rules.standard(13).depth() / 2);
        }
    }
}
