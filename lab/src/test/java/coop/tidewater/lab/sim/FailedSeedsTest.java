package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.replica.host.Counters.Mark;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** Seeds that once failed. A seed's plan stays the same, though its run changes with the code. */
class FailedSeedsTest {
    private static void passes(long seed) {
        assertThat(Simulation.run(RandomPlan.basic(seed), 1).violations()).isEmpty();
    }

    private static void passesWithHardships(long seed) {
        assertThat(Simulation.run(RandomPlan.of(seed, OptionalInt.empty()), 1).violations())
                .isEmpty();
    }

    @Test
    void seed87OnlyAForkerIsKnownToNeedAnAncestorOfHonestEvents() {
        passesWithHardships(87);
    }

    @Test
    void seed1582AnEventIsServedAfterItsEpochHasEnded() {
        passesWithHardships(1_582);
    }

    @Test
    void seed100049AProposalLapsesBecauseTheClocksJump() {
        passes(100_049);
    }

    @Test
    void seed100750AFloodOfPullsFillsAThinUplink() {
        passes(100_750);
    }

    @Test
    void seed107580AFloodOfBatchesFillsAThinDownlink() {
        passes(107_580);
    }

    @Test
    void seed1005433AllLoseAnEventWithTheirPowerAndItsCreatorGetsAnOldDisk() {
        passes(1_005_433);
    }

    @Test
    void seed1006221ATwinOutlivesItsOriginalAndCompletesASupermajority() {
        passes(1_006_221);
    }

    @Test
    void seed1021062TheOnlyPeerWithANodesNewerEventsLosesThemWithItsPower() {
        passes(1_021_062);
    }

    @Test
    void seed1080176TwoNodesBehindTheirGatesNameOnlyEachOther() {
        passes(1_080_176);
    }

    /** It ran out of memory, with 3.3 million answers queued. */
    @Test
    void seed4010824AFloodOfPullsFillsEveryUplink() {
        Result result = Simulation.run(RandomPlan.basic(4_010_824), 1);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.EVENTS_SERVED)).isLessThan(500_000);
    }

    @Test
    void seed6037590InAStallTheOnlyKnownHolderHasDroppedTheEvents() {
        passes(6_037_590);
    }
}
