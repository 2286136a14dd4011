package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Elections that somebody keeps open, and the draws that end them. */
class DrawTest {
    private static final int FIRST_DRAW = 5;

    @Test
    void withoutDrawsLiarsAloneKeepAnElectionOpenWhateverTheCoins() {
        assertThat(new TimingLiars(100, Rules.standard(100).withDraws(Set.of()), 1).run(100))
                .isEqualTo(-1);
    }

    @Test
    void drawsEndItAmongAHundredNodes() {
        drawsEndIt(100, 20);
    }

    @Test
    @Tag("long")
    void drawsEndItAmongThreeHundred() {
        drawsEndIt(300, 200);
    }

    /** The liars hold the best ticket in a third of the draws, and must make use of it, or the test is too kind. */
    private static void drawsEndIt(int size, int runs) {
        LongSummaryStatistics ends = LongStream.rangeClosed(1, runs)
                .parallel()
                .map(seed -> {
                    var liars = new TimingLiars(size, Rules.standard(size), seed);
                    long end = liars.run(60);
                    assertThat(end).as("seed %d", seed).isBetween(firstFairDraw(liars), firstFairDraw(liars) + 3);
                    assertThat(liars.steps.showAllTo(liars.steps.emptyGraph()).takeOrdered())
                            .isEqualTo(liars.steps.graph.takeOrdered());
                    return end;
                })
                .summaryStatistics();
        System.out.printf("%d nodes: the election ended in voting round %s%n", size, ends);
        assertThat(ends.getMax()).isGreaterThan(10);
    }

    private static long firstFairDraw(TimingLiars liars) {
        return IntStream.iterate(1, round -> round + 1)
                .filter(round -> liars.steps.rules.isDrawRound(round))
                .filter(round -> liars.isHonest(liars.steps.luckiest(round - 1, _ -> true)))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void theTwinAgreesUnderThatSchedule() {
        for (int seed = 1; seed <= 20; seed++) {
            var liars = new TimingLiars(10, Rules.standard(10), seed);
            assertThat(liars.run(100)).isGreaterThan(FIRST_DRAW);
            assertThat(liars.steps.graph.takeOrdered())
                    .isEqualTo(twinOf(liars.steps).order());
        }
    }

    /** No liars. Two camps each hear a bare supermajority, by a plan that was made without reading any event. */
    @Test
    void anEnemyThatSetsEveryDelayBlindCannotKeepItOpen() {
        for (int seed = 1; seed <= 10; seed++) {
            var steps = new LockStep(100, Rules.standard(100), seed);
            while (steps.graph.decidedRound() < 0) {
                assertThat(steps.round()).isLessThan(60);
                keepTwoCamps(steps, creator -> creator);
            }
            assertThat(steps.round()).isGreaterThan(FIRST_DRAW);
        }
    }

    /** No liars either. It sorts the camps anew after each coin, and before a draw keeps the best tickets from the other camp. */
    @Test
    @ExpectedToFail(
            value = "known-3: an enemy that reads tickets and delays witnesses keeps an election open",
            withExceptions = AssertionError.class)
    void norCanOneThatReadsTheTickets() {
        var steps = new LockStep(100, Rules.standard(100), 1);
        List<Integer> camps = IntStream.range(0, steps.size).boxed().toList();
        while (steps.graph.decidedRound() < 0 && steps.round() < 60) {
            int round = (int) steps.round();
            if (round > 0 && steps.rules.isCoinRound(round)) {
                camps = camps.stream()
                        .sorted(Comparator.comparing(creator -> TimingLiars.coin(steps.witnesses[creator])))
                        .toList();
            }
            if (steps.rules.isDrawRound(round + 1)) {
                giveEachCampAWinner(steps, Set.copyOf(camps.subList(0, steps.size / 2)));
            } else {
                keepTwoCamps(steps, camps::indexOf);
            }
        }

        assertThat(steps.graph.decidedRound()).as("after twelve draws").isNotNegative();
    }

    private static void giveEachCampAWinner(LockStep steps, Set<Integer> camp) {
        int winner = steps.luckiest(steps.round(), _ -> true);
        IntPredicate isWithTheWinner = creator -> camp.contains(creator) == camp.contains(winner);
        int rival = steps.luckiest(steps.round(), isWithTheWinner.negate());
        long round = steps.round();
        IntPredicate isInTime = creator -> steps.luckiest(round, other -> other == creator || other == rival) == rival;
        Event[] seconds = steps.all(creator -> steps.second(creator, isInTime));
        steps.advance(seconds, creator -> isWithTheWinner.test(creator) ? _ -> true : isInTime);
    }

    private static void keepTwoCamps(LockStep steps, IntUnaryOperator place) {
        int candidate = steps.size - 1;
        boolean isFirst = steps.round() == 0;
        IntPredicate low = creator -> place.applyAsInt(creator) < steps.supermajority;
        IntPredicate high = creator -> place.applyAsInt(creator) >= steps.size - steps.supermajority;
        Event[] seconds = steps.all(creator -> steps.second(
                creator,
                other -> isFirst
                        ? other != candidate
                        : (low.test(creator) && low.test(other)) || (high.test(creator) && high.test(other))));
        steps.advance(seconds, creator -> {
            boolean isHigh = place.applyAsInt(creator) >= steps.size / 2;
            return isFirst ? other -> isHigh || other != candidate : isHigh ? high : low;
        });
    }

    /**
     * Before the draw a bare supermajority votes yes, and the winner no. One liar's witness counts all those yeses, and is
     * shown to one node only. Were it to decide, that node would go against all the others, who copy the winner.
     */
    @Test
    void aPrivateWitnessThatCountsASupermajorityDecidesNothingInADraw() {
        for (TimingLiars liars : justBeforeTheTickets(true)) {
            LockStep steps = liars.steps;
            int winner = steps.luckiest(FIRST_DRAW - 1, _ -> true);
            int firstNo = Math.min(winner, steps.supermajority);
            IntPredicate votesNo =
                    creator -> creator >= firstNo && creator < firstNo + steps.size - steps.supermajority;
            steps.advance(liars.seconds(), creator -> other -> liars.isHonest(other) || !votesNo.test(creator));
            Event[] seconds = steps.all(
                    creator -> steps.second(creator, other -> liars.isHonest(other) || creator < steps.supermajority));

            Event secret = steps.witness(0, FIRST_DRAW, LockStep.heard(0, seconds, _ -> true));
            Hashgraph confidant = steps.showAllTo(steps.emptyGraph());
            assertThat(confidant.add(secret)).isEqualTo(Admission.ADDED);
            Hashgraph withoutDraws = steps.showAllTo(new Hashgraph(steps.size, steps.rules.withDraws(Set.of())));
            withoutDraws.add(secret);
            assertThat(withoutDraws.judgesOf(0)).as("it does count them").contains(liars.candidate());

            steps.advance(seconds, _ -> liars::isHonest);
            steps.advanceInPeace(2);
            assertThat(steps.graph.judgesOf(0)).isNotEmpty().doesNotContain(liars.candidate());
            assertThat(steps.showAllTo(confidant).takeOrdered()).isEqualTo(steps.graph.takeOrdered());
        }
    }

    /** The two forks have one ticket and opposite votes. A voter copies the one that it endorses, whichever came first. */
    @Test
    void aWinnerThatForksSplitsNoNodes() {
        for (int toldYes = 0; toldYes <= 10; toldYes++) {
            var verdicts = new HashSet<Boolean>();
            for (TimingLiars liars : justBeforeTheTickets(false)) {
                LockStep steps = liars.steps;
                int winner = steps.luckiest(FIRST_DRAW - 1, _ -> true);
                Event[] before = liars.seconds();
                steps.advance(before, _ -> _ -> true);
                Event yes = steps.witnesses[winner];
                Event no =
                        steps.add(steps.witness(winner, yes.round(), LockStep.heard(winner, before, liars::isHonest)));
                int told = toldYes;
                Event[] seconds = steps.all(creator -> {
                    steps.witnesses[winner] = creator < told ? yes : no;
                    return steps.second(creator, _ -> true);
                });
                steps.advance(seconds, _ -> _ -> true);
                steps.advanceInPeace(2);

                List<OrderedRound> ordered = steps.graph.takeOrdered();
                assertThat(ordered).isNotEmpty().isEqualTo(twinOf(steps).order());
                assertThat(steps.showAllTo(steps.emptyGraph()).takeOrdered()).isEqualTo(ordered);
                verdicts.add(steps.graph.judgesOf(0).contains(liars.candidate()));
            }
            if (toldYes == 0 || toldYes == 10) {
                assertThat(verdicts).containsExactly(toldYes > 0);
            }
        }
    }

    /** Small networks whose first draw will be won by an honest creator, or by a liar. */
    private static List<TimingLiars> justBeforeTheTickets(boolean winnerIsHonest) {
        List<TimingLiars> networks = IntStream.rangeClosed(1, 20)
                .mapToObj(seed -> new TimingLiars(10, Rules.standard(10), seed))
                .filter(liars -> liars.isHonest(liars.steps.luckiest(FIRST_DRAW - 1, _ -> true)) == winnerIsHonest)
                .toList();
        assertThat(networks).isNotEmpty().allMatch(liars -> liars.run(FIRST_DRAW - 2) == -1);
        return networks;
    }

    @Test
    void forgedTicketsAreAdmittedComeLastAndAreCheckedOnce() {
        for (int seed = 1; seed <= 10; seed++) {
            var liars = new TimingLiars(31, Rules.standard(31), seed);
            LockStep steps = liars.steps;
            DrawTicket lowest = IntStream.range(0, 10_000)
                    .mapToObj(round -> Events.ticket(-1, 0, round))
                    .min(Comparator.comparing(DrawTicket::lot))
                    .orElseThrow();
            steps.forge(creator -> !liars.isHonest(creator), lowest);
            assertThat(liars.run(100)).isBetween(FIRST_DRAW + 1L, FIRST_DRAW + 2L);

            var checked = new ArrayList<Integer>();
            steps.showAllTo(new Hashgraph(steps.size, steps.rules, Memo.NONE, (creator, round, ticket) -> {
                checked.add(creator);
                return steps.verifier.isGenuine(creator, round, ticket);
            }));
            assertThat(checked)
                    .doesNotHaveDuplicates()
                    .filteredOn(liars::isHonest)
                    .hasSize(1);
        }
    }

    /** What round 1 orders depends on the verdict of round 0, which the node must draw again from the same tickets. */
    @Test
    void aNodeThatResumesFromItsFloorDrawsAlike() {
        for (int seed = 1; seed <= 20; seed++) {
            var liars = new TimingLiars(10, Rules.standard(10).withDepth(1), seed);
            liars.run(100);
            Hashgraph resumed = liars.steps.emptyGraph();
            resumed.certifiedThrough(0);
            List<OrderedRound> ordered = liars.steps.graph.takeOrdered();
            assertThat(liars.steps.showAllTo(resumed).takeOrdered())
                    .isNotEmpty()
                    .isEqualTo(ordered.subList(1, ordered.size()));
        }
    }

    @Test
    void onlyWitnessesCarryTicketsAndOnlyFromTheRoundBeforeTheFirstDraw() {
        var peaceful = new LockStep(10, Rules.standard(10), 1);
        peaceful.advanceInPeace(20);
        assertThat(peaceful.made).allMatch(event -> event.ticket().isEmpty());

        var liars = new TimingLiars(10, Rules.standard(10), 1);
        liars.run(FIRST_DRAW);
        assertThat(liars.steps.made)
                .allMatch(event ->
                        event.ticket().isPresent() == (event.slot().isWitness() && event.round() >= FIRST_DRAW - 1));
        assertThat(liars.steps.graph.needsTicket(new Slot(0, FIRST_DRAW, 1))).isFalse();
    }

    private static Twin twinOf(LockStep steps) {
        var twin = new Twin(steps.size, steps.rules, steps.verifier);
        steps.made.forEach(twin::learn);
        return twin;
    }
}
