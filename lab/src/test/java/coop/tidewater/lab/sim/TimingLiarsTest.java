package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.WitnessTimer;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A third time their events so as to split the votes. The scenario {@code timing} has them among 31 and 300. */
@Tag("long")
class TimingLiarsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyElectionEndsAmongAHundred(long seed) {
        List<Integer> third =
                IntStream.range(0, 33).mapToObj(liar -> 3 * liar + 1).toList();
        Result result = new Script(100, seed)
                .withStandIns()
                .checkingEverySignature()
                .during(2, 7, new SimFault.Lie(third, "timing", WitnessTimer::new))
                .run(7);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.ROUNDS_DECIDED_LATE))
                .as("elections that were split")
                .isPositive();
        assertThat(result.waits().millisAt(99))
                .as("the promised wait beside liars")
                .isLessThan(5_000);
    }
}
