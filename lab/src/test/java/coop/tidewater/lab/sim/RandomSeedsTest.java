package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomSeedsTest {
    private static final List<Counters.Mark> RARE_PATHS = List.of(
            Counters.Mark.ROUNDS_DRAWN,
            Counters.Mark.EVENTS_STALE,
            Counters.Mark.EVENTS_PRUNED,
            Counters.Mark.EVENTS_PULLED,
            Counters.Mark.EVENTS_PULLED_WHOLE,
            Counters.Mark.ITEMS_HANDED_ON,
            Counters.Mark.ITEMS_SENT_AGAIN,
            Counters.Mark.BLOCKS_FETCHED,
            Counters.Mark.BLOCKS_COUNTERSIGNED,
            Counters.Mark.STARTS_AHEAD);

    private static Result run(long seed) {
        return Simulation.run(RandomPlan.of(seed, OptionalInt.empty()), 1);
    }

    @Test
    void theFirstSeedsKeepEveryPromiseAndRunTheRarePaths() {
        var counts = new Counts();
        // One seed in twenty tosses a coin, and each change of the code deals anew which. So it goes on until one has.
        for (long seed = 1; seed <= 48 || (seed <= 200 && counts.of(Counters.Mark.ROUNDS_DRAWN) == 0); seed++) {
            Result result = run(seed);
            assertThat(result.violations())
                    .as("./commons sim --first-seed %d --seeds 1", seed)
                    .isEmpty();
            assertThat(result.waits().offered() - result.waits().receipted())
                    .as("only a node's word that the number is used ends a wait without a receipt")
                    .isEqualTo(result.counts().of(GiveUpReason.TOLD_TO_ASK_ANOTHER.countName())
                            + result.counts().of(GiveUpReason.TOLD_ALREADY_USED.countName()));
            counts.add(result.counts());
        }
        assertThat(RARE_PATHS).allMatch(mark -> counts.of(mark) > 0);
        assertThat(List.of("links_overflowed", "nodes_that_dropped_blocks", "nodes_that_dropped_posts"))
                .allMatch(name -> counts.of(name) > 0);
    }

    @Test
    void theSeedsThatCiRunsDrawEveryHardship() {
        List<String> plans = LongStream.rangeClosed(1, 1_000)
                .mapToObj(seed -> RandomPlan.of(seed, OptionalInt.empty()).toString())
                .toList();
        assertThat(plans)
                .anyMatch(plan -> plan.contains("LostDisk") && plan.contains("Lie["))
                .anyMatch(plan -> plan.contains("ForGood[fault=Lie["))
                .anyMatch(plan -> plan.contains("depth=8,"))
                .anyMatch(plan -> plan.contains("DialOutOnly"))
                .anyMatch(plan -> plan.contains("MOVE"))
                .anyMatch(plan -> plan.contains("UPGRADE"))
                .anyMatch(plan -> plan.contains("BOASTING") && plan.contains("FORGING") && plan.contains("LAGGING"))
                .anyMatch(plan -> plan.contains("hoards for") && plan.contains("costly"))
                .anyMatch(plan -> plan.contains("SlowLedger") && plan.contains("Fork") && plan.contains("REMOVE"))
                .anyMatch(plan -> plan.contains("ShortQueues"))
                .anyMatch(plan -> plan.contains("HostileMembers"));
        for (String pacing : List.of(
                "RestlessClocks",
                "dawdling",
                "repairs",
                "sprinting",
                "rounds early",
                "winning only",
                "FALSE_TICKET",
                "FEWER_SOURCES")) {
            assertThat(plans).as(pacing).anyMatch(plan -> plan.contains(pacing));
        }
    }

    @Test
    void aSeedRepeatsExactly() {
        for (long seed = 1; seed <= 3; seed++) {
            Result first = run(seed);
            Result second = run(seed);
            assertThat(second.lastBlock()).isEqualTo(first.lastBlock());
            assertThat(second.counts().byName()).isEqualTo(first.counts().byName());
        }
    }
}
