package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.sim.RandomPlan.Edition;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.host.Counters.Mark;
import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Seeds that once failed. A seed's run changes with the code, and may no longer meet its bug. Its plan must stay the same,
 * and one draw more or less would change all of it. So each test names when one of its faults comes.
 */
class FailedSeedsTest {
    private static Result passes(long seed, String window) {
        return passes(RandomPlan.of(seed, Edition.BASIC), window);
    }

    private static void passesWithHardships(long seed, String window) {
        passes(RandomPlan.of(seed, Edition.HARD), window);
    }

    private static Result passes(Plan plan, String window) {
        assertThat(plan.toString().replace(',', '.')).as("the plan that failed").contains(window);
        Result result = Simulation.run(inVersion2(plan, plan.seed()), 1);
        assertThat(result.violations()).isEmpty();
        return result;
    }

    /** As it was founded when it failed. */
    static Plan inVersion2(Plan plan, long seed) {
        Membership members = plan.membership();
        return new Plan(
                seed,
                plan.population(),
                plan.rules(),
                plan.pace(),
                plan.topology(),
                plan.costs(),
                plan.isRealistic(),
                plan.startMicros(),
                plan.faultWindows(),
                plan.watchedNode(),
                plan.watchedShare(),
                new Membership(members.founders(), members.discipline(), members.motions(), Version.SECOND),
                plan.client());
    }

    @Test
    void seed608ASeatIsRemovedWhileALiarHoldsNoShards() {
        passes(RandomPlan.of(608, OptionalInt.empty()), "4.561 s to 16.095 s");
    }

    @Test
    void seed87OnlyAForkerIsKnownToNeedAnAncestorOfHonestEvents() {
        passesWithHardships(87, "4.595 s to 10.118 s");
    }

    @Test
    void seed1582AnEventIsServedAfterItsEpochHasEnded() {
        passesWithHardships(1_582, "12.970 s to 14.192 s");
    }

    @Test
    void seed100049AProposalLapsesBecauseTheClocksJump() {
        passes(100_049, "6.390 s to 6.790 s");
    }

    @Test
    void seed100750AFloodOfPullsFillsAThinUplink() {
        passes(100_750, "4.741 s to 14.452 s");
    }

    @Test
    void seed107580AFloodOfBatchesFillsAThinDownlink() {
        passes(107_580, "2.178 s to 14.079 s");
    }

    @Test
    void seed1005433AllLoseAnEventWithTheirPowerAndItsCreatorGetsAnOldDisk() {
        passes(1_005_433, "4.018 s to 5.148 s");
    }

    @Test
    void seed1006221ATwinOutlivesItsOriginalAndCompletesASupermajority() {
        passes(1_006_221, "2.405 s to 7.764 s");
    }

    @Test
    void seed8111414BlocksWaitBehindLongChunksOnThinLinks() {
        passesWithHardships(8_111_414, "1.682 s to 2.328 s");
    }

    @Test
    void seed8113808ARestorationTakesLongerThanTheReplayLimit() {
        passesWithHardships(8_113_808, "6.097 s to 6.687 s");
    }

    @Test
    void seed9501086ALinksQueueIsShorterThanAPageOfPosts() {
        passesWithHardships(9_501_086, "3.974 s to 4.759 s");
    }

    @Test
    void seed9503582ALinksQueueIsShorterThanAPageOfPosts() {
        passesWithHardships(9_503_582, "4.827 s to 6.262 s");
    }

    @Test
    void seed360020OneNodeKeepsRefusingALibraryWhoseOtherRequestsWereLost() {
        Plan plan = RandomPlan.of(360_020, Edition.HARD).with(ClientKind.LIBRARY);

        assertThat(Simulation.run(plan, 1).violations()).isEmpty();
    }

    @Test
    void seed1021062TheOnlyPeerWithANodesNewerEventsLosesThemWithItsPower() {
        passes(1_021_062, "11.292 s to 11.589 s");
    }

    @Test
    void seed1080176TwoNodesBehindTheirGatesNameOnlyEachOther() {
        passes(1_080_176, "3.241 s to 3.258 s");
    }

    /** It ran out of memory, with 3.3 million answers queued. */
    @Test
    void seed4010824AFloodOfPullsFillsEveryUplink() {
        Result result = passes(4_010_824, "3.449 s to 9.037 s");

        assertThat(result.counts().of(Mark.EVENTS_SERVED)).isLessThan(500_000);
    }

    @Test
    void seed6037590InAStallTheOnlyKnownHolderHasDroppedTheEvents() {
        passes(6_037_590, "24.546 s to 24.565 s");
    }

    @Test
    void seed11078872TheOthersDecideRoundsWithAHoarderThatSignsNoBlock() {
        passes(RandomPlan.of(11_078_872, Edition.PACED).with(ClientKind.LIBRARY), "5.976 s to 9.850 s");
    }

    /** The network runs throughout, but the seven motions together take over two minutes. */
    @Test
    @Tag("long")
    void seed70105404ManyMotionsAmongWithholders() {
        passes(RandomPlan.of(70_105_404, Edition.PACED), "4.593 s to 6.306 s");
    }

    @Test
    void seed82003704AHoardTakesMinutesToCrossThinLinks() {
        passes(RandomPlan.of(82_003_704, Edition.HOARDING), "4.268 s to 9.562 s");
    }

    @Test
    void seed82003972ASlowLedgerIsGivenTheCostlyItemsOfTwoLiars() {
        passes(RandomPlan.of(82_003_972, Edition.HOARDING), "1.404 s to 7.300 s");
    }

    @Test
    void seed73002524BlocksWaitForAPageOfLongPostsOnThinLinks() {
        passes(RandomPlan.of(73_002_524, Edition.HOARDING), "8.465 s to 9.229 s");
    }

    /** See journal/bugs/history-15. */
    @Test
    @Tag("long")
    void andUnderOtherSeedsTheirTextsComeInTime() {
        Plan plan = RandomPlan.of(73_002_524, Edition.HOARDING);
        for (long seed = 1; seed <= 64; seed++) {
            Plan again = inVersion2(plan, seed);
            assertThat(Simulation.run(again, 1).violations().toString()).doesNotContain("older posts");
        }
    }

    @Test
    void seed11082884TheOnlyNodeThatKnowsOfAForkIsHeldBehindTheBlocks() {
        passes(RandomPlan.of(11_082_884, Edition.PACED), "6.299 s to 6.958 s");
    }
}
