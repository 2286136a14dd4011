package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.protocol.state.SeatProxy;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Of seven seats five must agree. Seats 2 and 3 have named 0, and seats 4 and 5 have named 1. */
class ProxiesTest {
    private static final int WAIT_SECONDS = 10;
    private static final long WAIT_MILLIS = 1000L * WAIT_SECONDS;
    private static final Change BUDGET = new Change.SetBudget(1, Budget.BASE.scaled(Quota.MEMORY, 700));

    private final Chamber chamber = new Chamber(new Town(7, Genesis.Discipline.STANDARD));

    ProxiesTest() {
        name(0, 2, 3);
        name(1, 4, 5);
    }

    @AfterEach
    void theBlocksReplay() {
        chamber.checkReplay();
    }

    private void name(int holder, int... seats) {
        for (int seat : seats) {
            assertThat(chamber.as(seat, new Operation.NameProxy(holder, WAIT_SECONDS)))
                    .isEqualTo(Verdict.DONE);
        }
    }

    private int votesAfter(long millis, Proposal proposal) {
        chamber.idleFor(millis);
        CouncilState council = chamber.ledger.council();
        long nowMillis = chamber.town.nowMillis();
        return council.votesFor(
                council.openProposal(proposal.number(), nowMillis).orElseThrow(), nowMillis);
    }

    @Test
    void aBudgetPassesByProxiesWhileOneSeatObjectsInTime() {
        Proposal proposal = chamber.propose(BUDGET, 1);
        chamber.as(5, new Operation.WithdrawApproval(proposal.number()));
        assertThat(votesAfter(WAIT_MILLIS - 1000, proposal)).isEqualTo(2);
        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);

        assertThat(votesAfter(1000, proposal)).isEqualTo(5);

        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.DONE);
        assertThat(chamber.ledger.council().details().proxyVotes()).isEmpty();
    }

    @Test
    void theWaitBeginsWithTheHoldersApprovalAndAgainAfterItsWithdrawal() {
        Proposal proposal = chamber.propose(BUDGET);
        assertThat(votesAfter(WAIT_MILLIS, proposal)).isEqualTo(3);
        chamber.approve(proposal, 1);
        assertThat(votesAfter(WAIT_MILLIS / 2, proposal)).isEqualTo(4);

        chamber.as(1, new Operation.WithdrawApproval(proposal.number()));
        assertThat(votesAfter(WAIT_MILLIS, proposal)).isEqualTo(3);
        chamber.approve(proposal, 1);

        assertThat(votesAfter(WAIT_MILLIS / 2, proposal)).isEqualTo(4);
        assertThat(votesAfter(WAIT_MILLIS / 2, proposal)).isEqualTo(6);
    }

    @Test
    void orWithTheNamingIfThatIsLater() {
        Proposal proposal = chamber.propose(BUDGET, 6);
        chamber.idleFor(WAIT_MILLIS);

        name(6, 4);

        assertThat(votesAfter(WAIT_MILLIS / 2, proposal)).isEqualTo(4);
        assertThat(votesAfter(WAIT_MILLIS / 2, proposal)).isEqualTo(5);
    }

    @Test
    void anOutageTakesNoneOfIt() {
        Proposal proposal = chamber.propose(BUDGET, 1);

        assertThat(votesAfter(3_600_000, proposal)).isEqualTo(2);
        assertThat(votesAfter(WAIT_MILLIS, proposal)).isEqualTo(6);
    }

    @Test
    void aRevocationTakesBackVotesThatAlreadyCount() {
        Proposal proposal = chamber.propose(BUDGET, 1);
        assertThat(votesAfter(WAIT_MILLIS, proposal)).isEqualTo(6);

        name(2, 2);
        name(4, 4);

        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);
    }

    @Test
    void anObjectionOutlastsANewProxyAndASeatCountsOnce() {
        Proposal proposal = chamber.propose(BUDGET, 1, 2);
        chamber.as(4, new Operation.WithdrawApproval(proposal.number()));
        name(2, 4);

        assertThat(votesAfter(WAIT_MILLIS, proposal)).isEqualTo(5);
    }

    @Test
    void noKeyDecidesAloneAndNoProxyIsPassedOn() {
        name(0, 1, 4, 5);
        name(2, 6);

        assertThat(votesAfter(WAIT_MILLIS, chamber.propose(BUDGET))).isEqualTo(3);
    }

    @Test
    void noProxyReachesAnythingElseThoughItIsListedWithABudget() {
        for (Change change : List.of(
                new Change.Admit(Town.candidate(9, "node")),
                new Change.Remove(6),
                new Change.Replace(Town.candidate(6, "other")),
                new Change.Upgrade(Version.newest() + 1, 0),
                new Change.Issue(1, 1),
                new Change.SetFrozen(1, true),
                new Change.SetArchive(1, "http://a:1"),
                new Change.RequireArchives(0),
                new Change.ReleaseHistory())) {
            Proposal proposal = chamber.propose(new Change.Bundle("", List.of(BUDGET, change)), 1);
            assertThat(votesAfter(WAIT_MILLIS, proposal)).as(change.title()).isEqualTo(2);
        }
    }

    @Test
    void proxiesLapseWhenEitherSeatLeaves() {
        assertThat(chamber.as(6, new Operation.NameProxy(9, 1))).isEqualTo(Verdict.NO_SUCH_SEAT);

        chamber.decide(new Change.Bundle("", List.of(new Change.Remove(1), new Change.Remove(2))));
        chamber.decide(new Change.Admit(Town.candidate(1, "node")));

        assertThat(chamber.ledger.council().details().proxies())
                .extracting(SeatProxy::seat)
                .containsExactly(3);
    }
}
