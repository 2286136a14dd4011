package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.operator;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NewNodeKeys;
import coop.tidewater.protocol.state.Proposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What Byzantine operators gain by lists, proxies and new keys together. */
class HostileOperatorsTest {
    private static final int HONEST = 201;
    private static final int SEATS = 300;
    private static final long MINUTE = 60_000;

    private Chamber chamber =
            new Chamber(new Town(SEATS, Genesis.Discipline.STANDARD).withLongestGap(Duration.ofDays(1000)));

    private static NewNodeKeys newKeys(int id, String generation) {
        return NewNodeKeys.sign(
                Town.candidate(id, generation).seat(), Town.key(generation + id), Town.blockKey(generation, id));
    }

    private void allAtOnce(IntStream seats, Operation operation) {
        chamber.town.order(
                chamber.ledger,
                seats.mapToObj(seat -> chamber.town.action(operator(seat), operation))
                        .toArray(Action[]::new));
    }

    /** Every honest seat has named the same one of the 99, and none ever objects. */
    @Test
    void ninetyNineOfThreeHundredWithAllProxiesInOneHandDecideNothing() {
        allAtOnce(IntStream.range(0, HONEST), new Operation.NameProxy(HONEST, 1));
        Governance before = chamber.ledger.governance();
        var random = new Random(75);
        var ceiling = new Change.SetCeiling(List.of(HONEST), 1_000_000);
        List<Change> wishes = List.of(
                ceiling,
                new Change.SetBudget(0, Budget.BASE),
                new Change.Issue(operator(HONEST), 1_000_000),
                new Change.Admit(Town.candidate(SEATS, "node")),
                new Change.Replace(Town.candidate(1, "stolen")),
                new Change.Remove(2));
        var enactments = new ArrayList<Verdict>();

        for (int turn = 0; turn < 24; turn++) {
            Change wish = wishes.get(turn % wishes.size());
            Change change = random.nextBoolean() ? wish : new Change.Bundle("Routine", List.of(ceiling, wish));
            long number = chamber.town
                    .perform(chamber.ledger, operator(SEATS - 1 - turn), new Operation.Propose(change))
                    .created()
                    .orElseThrow();
            // They name each other in chains and rings, and one in each turn votes before and after it takes new keys.
            for (int step = 0; step < 20; step++) {
                chamber.as(HONEST + random.nextInt(99), new Operation.NameProxy(HONEST + random.nextInt(99), 1));
            }
            allAtOnce(IntStream.range(HONEST, SEATS), new Operation.Approve(number, change));
            chamber.idleFor(MINUTE);
            assertThat(chamber.as(HONEST + turn, new Operation.Rekey(newKeys(HONEST + turn, "new"))))
                    .isEqualTo(Verdict.DONE);
            allAtOnce(IntStream.range(HONEST, SEATS), new Operation.Approve(number, change));
            chamber.idleFor(MINUTE);

            Proposal proposal = chamber.ledger
                    .council()
                    .openProposal(number, chamber.town.nowMillis())
                    .orElseThrow();
            assertThat(chamber.ledger.council().votesFor(proposal, chamber.town.nowMillis()))
                    .isEqualTo(change.isRoutine() ? 198 : 99);
            enactments.add(chamber.as(HONEST, new Operation.Enact(number, change)));
        }

        assertThat(enactments).containsOnly(Verdict.APPROVALS_LACKING);
        Governance after = chamber.ledger.governance();
        assertThat(after.operators()).containsExactlyInAnyOrderElementsOf(before.operators());
        assertThat(after.roster().seats())
                .extracting(Seat::operatorKey)
                .isEqualTo(
                        before.roster().seats().stream().map(Seat::operatorKey).toList());
        chamber.checkReplay();
    }

    /** Proxies reach budgets, and a vote is paid for from a budget. */
    @Test
    void budgetsThatAreCutToNothingTakeNobodysVote() {
        chamber = new Chamber(7);
        List<Change> cuts = Stream.of(Quota.MEMORY, Quota.BUSINESS, Quota.PERSONAL, Quota.POSTS, Quota.HISTORY)
                .<Change>flatMap(quota -> Collections.nCopies(7, new Change.ScaleBudgets(quota, 1)).stream())
                .toList();
        assertThat(chamber.decide(new Change.Bundle("", cuts))).isEqualTo(Verdict.DONE);

        assertThat(chamber.as(3, new Operation.NameProxy(3, 1))).isEqualTo(Verdict.DONE);
        assertThat(chamber.as(3, new Operation.Rekey(newKeys(3, "new")))).isEqualTo(Verdict.DONE);
        Proposal repair = chamber.propose(
                new Change.Bundle(
                        "",
                        IntStream.range(0, 7)
                                .<Change>mapToObj(coop -> new Change.SetBudget(coop, Budget.BASE))
                                .toList()),
                1,
                2,
                3,
                4);
        assertThat(chamber.as(5, new Operation.WithdrawApproval(repair.number())))
                .isEqualTo(Verdict.DONE);
        assertThat(chamber.enact(repair)).isEqualTo(Verdict.DONE);
    }

    /** Each vote takes time in proportion to the open proposals. Paid by its bytes alone, an allowance would buy some 70,000. */
    @Test
    void votesAmongManyProposalsSoonSpendTheAllowanceOfTheVoterAlone() {
        var change = new Change.ScaleBudgets(Quota.POSTS, 100);
        for (int each = 0; each < Proposal.MAX_OPEN_PER_OPERATOR; each++) {
            allAtOnce(IntStream.range(HONEST, SEATS), new Operation.Propose(change));
        }
        var vote = new Operation.Approve(0, change);
        long before = chamber.ledger.applied().position();

        for (int block = 0; block < 30; block++) {
            allAtOnce(IntStream.generate(() -> HONEST).limit(100), vote);
        }

        assertThat(chamber.ledger.applied().position() - before).isBetween(600L, 1500L);
        assertThat(chamber.as(0, vote)).isEqualTo(Verdict.DONE);
    }

    /** Each takes a fifth of a millisecond, and the ration counts none of them. */
    @Test
    @ExpectedToFail(
            value = "v5-n-95: nothing limits the operators' votes in one block",
            withExceptions = AssertionError.class)
    void norCanTheyAllBeCastInOneBlock() {
        var change = new Change.ScaleBudgets(Quota.POSTS, 100);
        for (int each = 0; each < Proposal.MAX_OPEN_PER_OPERATOR; each++) {
            allAtOnce(IntStream.range(HONEST, SEATS), new Operation.Propose(change));
        }
        long before = chamber.ledger.applied().position();

        allAtOnce(
                IntStream.range(0, 2_000).map(vote -> HONEST + vote % (SEATS - HONEST)),
                new Operation.Approve(0, change));

        assertThat(chamber.ledger.applied().position() - before).isLessThan(1_000);
    }
}
