package coop.tidewater.lab.sim.disaster;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                    .mapToObj(seed -> upToVersion4(seed))
                    .toList()) {
                assertThat(result.violations())
                        .as("seed %d, drawn up to version 4", result.seed())
                        .isEmpty();
                happened.addAll(result.counts().keySet());
            }
        }

        assertThat(happened)
                .contains(
                        "blocks_countersigned",
                        "changes_of_roster",
                        "countersigned_above_a_gap",
                        "deaths_in_a_start_or_a_rescue",
                        "disks_filled",
                        "followers_left_behind",
                        "founded_in_version_4",
                        "late_returns",
                        "rescues_that_gave_an_upgrade_up",
                        "rescues_that_gave_blocks_up",
                        "upgrades_from_2_to_3",
                        "upgrades_from_2_to_4",
                        "upgrades_from_3_to_4");
    }

    @Test
    @Tag("long")
    void norDoesOneThatReachesVersion5() {
        List<Disaster.Result> results = LongStream.iterate(SEEDS + 1, seed -> seed + 1)
                .filter(seed -> Versions.drawnFrom(seed).founding() >= Version.FOURTH)
                .filter(seed -> Versions.drawnFrom(seed).last() == Version.FIFTH)
                .limit(12)
                .boxed()
                .toList()
                .parallelStream()
                .map(seed -> Disaster.run(seed, _ -> {}))
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.violations())
                        .as("./commons sim --disasters --seeds 1 --verbose --first-seed " + result.seed())
                        .isEmpty());
        assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
                .contains("founded_in_version_5", "upgrades_from_4_to_5");
    }

    private static Disaster.Result upToVersion4(long seed) {
        return Disaster.run(seed, Versions.drawnUpTo(Version.FOURTH, seed), _ -> {});
    }

    /** Each has failed, under version 2. */
    @ParameterizedTest
    @Tag("long")
    @ValueSource(longs = {13000840, 13001259, 13001576, 13001947, 13001960})
    void openSeeds(long seed) {
        assertThat(Disaster.run(seed, Versions.only(Version.SECOND), _ -> {}).violations())
                .isEmpty();
    }

    @Test
    @Tag("long")
    void seed77001294BreaksNoPromise() {
        assertThat(upToVersion4(77001294).violations()).isEmpty();
    }

    /** A machine is put back and declared, and before its node has signed, its data folder is put back too. */
    @Test
    void aDeclaredRollbackOutlastsTheDataFolder() {
        Disaster.Result result = upToVersion4(73000092);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts()).containsKeys("power_lost_and_machine_restored", "power_lost_and_data_restored");
    }

    /** In each a node has coded a period from blocks that only the seats' shards still had, and the run never ended. */
    @Test
    @Tag("long")
    @Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCoderWaitsForTheSeatsInSimulatedTime() {
        assertThat(LongStream.of(42000097, 42000146, 42100054, 42100078, 42100114, 42300063, 42300091)
                        .parallel()
                        .mapToObj(seed -> upToVersion4(seed))
                        .toList())
                .allSatisfy(result -> assertThat(result.violations()).isEmpty())
                .anySatisfy(result -> assertThat(result.counts()).containsKey("waits_for_the_seats"));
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
