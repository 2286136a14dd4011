package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.RandomPlan.Edition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The seeds of journal/decisions/882. A seed's run changes with the code, so one that passes may only have missed its bug. */
@Tag("long")
class OpenSeedsTest {
    @Test
    void seed3004557AnHonestNodeRestartsBesideThreeForkers() {
        passes(3_004_557);
    }

    @Test
    void seed3008689TheOperatorsGetTheirMotionsThrough() {
        passes(3_008_689);
    }

    @Test
    void seed3008818EveryNodeGetsItsShards() {
        passes(3_008_818);
    }

    @Test
    void seed3008498AHoardSignsForNoProbe() {
        passes(3_008_498);
    }

    private static void passes(long seed) {
        Plan plan = FailedSeedsTest.inVersion2(RandomPlan.of(seed, Edition.HOARDING), seed);
        assertThat(Simulation.run(plan, 1).violations()).isEmpty();
    }
}
