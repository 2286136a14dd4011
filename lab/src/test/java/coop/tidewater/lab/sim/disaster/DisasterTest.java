package coop.tidewater.lab.sim.disaster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DisasterTest {
    private static final int SEEDS = 64;
    private static final int AT_ONCE = 4;

    @Test
    @Tag("long")
    void noSeedBreaksAPromise() {
        var happened = new TreeSet<String>();
        for (long first = 1; first <= SEEDS; first += AT_ONCE) {
            for (Disaster.Result result : LongStream.range(first, first + AT_ONCE)
                    .parallel()
                    .mapToObj(seed -> Disaster.run(seed, _ -> {}))
                    .toList()) {
                assertThat(result.violations())
                        .as("./commons sim --disasters --seeds 1 --verbose --first-seed " + result.seed())
                        .isEmpty();
                happened.addAll(result.counts().keySet());
            }
        }

        assertThat(happened)
                .contains(
                        "changes_of_roster",
                        "deaths_in_a_start_or_a_rescue",
                        "disks_filled",
                        "followers_left_behind",
                        "late_returns",
                        "rescues_that_gave_blocks_up");
    }

    @Test
    @Tag("long")
    @ExpectedToFail(value = "bug-disasters-1: the first is open", withExceptions = AssertionError.class)
    void openSeeds() {
        assertThat(LongStream.of(13000840, 13001259).mapToObj(seed -> Disaster.run(seed, _ -> {})))
                .allMatch(result -> result.violations().isEmpty());
    }

    @Test
    void aSeedRunsAlikeEachTime() {
        assertThat(storyOf(1)).hasSizeGreaterThan(20).isEqualTo(storyOf(1));
    }

    /** Without what the nodes log of the real time. */
    private static List<String> storyOf(long seed) {
        var story = new ArrayList<String>();
        Disaster.run(seed, line -> story.add(line.replaceAll("(?s)\\d+ ms after.*|-\\d{13}|\n.*", "")));
        return story;
    }
}
