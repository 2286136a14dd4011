package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While the honest nodes are cut off from each other, each is given a branch of its own, and builds on as much of it as it may. No round
 * can end unless they build on each other, and so on more than any of them can ask the others to take on its word.
 */
class RivalHoardsTest {
    private static final List<Integer> HONEST = List.of(0, 1, 2);

    private static Script attack(long seed) {
        Script script = new Script(4, seed)
                .withStandIns()
                .during(4, 5, new SimFault.ForGood(new Hoards(List.of(3), HONEST, 15, 1, 1, false)));
        for (int node = 1; node < HONEST.size(); node++) {
            script.during(4.1, 9, new SimFault.Partition(List.of(node), HONEST.subList(0, node), false));
        }
        return script;
    }

    private static void goesOn(Script script) {
        Result result = script.run(10);

        assertThat(result.violations()).isEmpty();
        assertThat(List.of(Mark.TIPS_PASSED_OVER, Mark.TIPS_CONFIRMED))
                .allMatch(mark -> result.counts().of(mark) > 0);
    }

    /** With some seeds, the polls for missing ancestors confirm enough tips by themselves. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theNodesConfirmEachOthersTipsAndGoOn(long seed) {
        goesOn(attack(seed));
    }

    /** They lose what was not on disk, of their events and of their notes. */
    @ParameterizedTest
    @ValueSource(ints = {11, 14, 17})
    void alsoIfAllLoseTheirPowerMeanwhile(int second) {
        goesOn(attack(1).during(second, second + 1, new SimFault.Crash(HONEST, true)));
    }
}
