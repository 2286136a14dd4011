package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.migrate.v3.FrozenRulebook;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A proposal of several changes is one decision. */
class BundlesTest {
    private static final Budget LARGER = Budget.BASE.scaled(Quota.MEMORY, 700);
    private static final Change NEWCOMER = new Change.Admit(Town.candidate(9, "node"));

    private Chamber chamber = new Chamber(7);

    @AfterEach
    void theBlocksReplay() {
        chamber.checkReplay();
    }

    private static Change all(Change... parts) {
        return new Change.Bundle("", List.of(parts));
    }

    private Verdict proposing(Change change) {
        return chamber.as(0, new Operation.Propose(change));
    }

    @Test
    void aCoopIsAdmittedWithItsBudgetAndCeilingByOneApprovalEach() {
        Change.SetBudget budget = new Change.SetBudget(9, LARGER);
        assertThat(proposing(all(budget, NEWCOMER))).as("the order counts").isEqualTo(Verdict.NO_SUCH_SEAT);
        Proposal proposal = chamber.propose(
                new Change.Bundle(
                        "The bakery joins", List.of(NEWCOMER, budget, new Change.SetCeiling(List.of(9), 500))),
                1,
                2,
                3);
        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);
        chamber.approve(proposal, 4);

        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.DONE);

        assertThat(chamber.seats()).contains(9);
        assertThat(chamber.coop(9).budget()).isEqualTo(LARGER);
        assertThat(chamber.coop(9).backing().ceiling()).isEqualTo(500);
        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.NO_SUCH_PROPOSAL);
    }

    @Test
    void ifOnePartHasBecomeImpossibleNoneIsMade() {
        long supply = chamber.ledger.governance().supply();
        Proposal proposal = chamber.approvedByAll(all(new Change.Issue(1, 5), NEWCOMER, new Change.Remove(6)));
        chamber.decide(new Change.Remove(6));

        assertThat(chamber.enact(proposal)).isEqualTo(Verdict.NO_SUCH_SEAT);

        assertThat(chamber.seats()).doesNotContain(9);
        assertThat(chamber.ledger.governance().supply()).isEqualTo(supply);
    }

    @Test
    void norIfTheLastBlockKeyIsNotPossessed() {
        var rogue = new Candidate(
                Town.candidate(10, "node").seat(), Town.candidate(9, "node").possession());

        assertThat(chamber.decide(all(NEWCOMER, new Change.Admit(rogue)))).isEqualTo(Verdict.POSSESSION_UNPROVED);

        assertThat(chamber.seats()).hasSize(7);
    }

    @Test
    void partsThatPassAloneDoNotPassTogether() {
        Seat first = Town.candidate(9, "node").seat();
        Candidate other = Town.candidate(10, "node");
        var twin = new Seat(10, other.seat().nodeKey(), other.seat().blockKey(), first.operatorKey(), "twin:1");
        long overHalf = Long.MAX_VALUE / 2 + 1;
        chamber.decide(new Change.Remove(6));

        assertThat(proposing(all(NEWCOMER, new Change.Admit(new Candidate(twin, other.possession())))))
                .isEqualTo(Verdict.KEY_IN_USE);
        assertThat(proposing(all(new Change.Remove(3), new Change.Remove(4), new Change.Remove(5))))
                .isEqualTo(Verdict.TOO_FEW_SEATS);
        assertThat(proposing(all(new Change.Issue(1, overHalf), new Change.SetCeiling(List.of(1), overHalf))))
                .isEqualTo(Verdict.SUPPLY_OVERFLOW);
        assertThat(proposing(
                        all(new Change.SetCeiling(List.of(1), overHalf), new Change.SetCeiling(List.of(2), overHalf))))
                .isEqualTo(Verdict.SUPPLY_OVERFLOW);
        assertThat(proposing(all(new Change.SetArchive(1, "http://a:1"), new Change.SetArchive(2, "http://b:1"))))
                .isEqualTo(Verdict.COOP_HAS_AN_ARCHIVE);
        assertThat(proposing(
                        all(new Change.Admit(Town.candidate(6, "node")), new Change.SetFrozen(Town.operator(6), true))))
                .isEqualTo(Verdict.OPERATOR_ACCOUNT);
    }

    @Test
    void issuedCreditsShowInTheEnactmentsReceipt() {
        Change change = all(NEWCOMER, new Change.Issue(1, 5));

        assertThat(chamber.decide(change)).isEqualTo(Verdict.DONE);

        assertThat(new Operation.Enact(0, change).credit(0))
                .contains(new Operation.Credit(Operation.Credit.NOBODY, 1, 5, ""));
        assertThat(Town.read(chamber.ledger, new Query.OfAccount(1))
                        .orElseThrow()
                        .balance())
                .isEqualTo(Town.BALANCE + 5);
    }

    @Test
    void anUpgradeInAListStillTakesNineTenths() {
        var upgrade = new Change.Upgrade(Version.newest() + 1, Long.MAX_VALUE);

        assertThat(chamber.enact(chamber.propose(all(NEWCOMER, upgrade), 1, 2, 3, 4, 5)))
                .isEqualTo(Verdict.APPROVALS_LACKING);
    }

    @Test
    void anApprovalCountsOnlyForTheSameListAndReason() {
        Proposal proposal = chamber.propose(new Change.Bundle("one", List.of(NEWCOMER)));

        for (Change other :
                List.of(NEWCOMER, new Change.Bundle("two", List.of(NEWCOMER)), all(NEWCOMER, new Change.Issue(1, 1)))) {
            assertThat(chamber.as(1, new Operation.Approve(proposal.number(), other)))
                    .isEqualTo(Verdict.PROPOSAL_DIFFERS);
        }
    }

    @Test
    void listsThatCouldMisleadHaveNoEncoding() {
        Change issue = new Change.Issue(1, 1);
        for (List<Change> parts : List.of(
                List.of(issue, issue),
                List.of(NEWCOMER, new Change.Remove(9)),
                List.of(all(issue, NEWCOMER)),
                List.<Change>of())) {
            assertThatThrownBy(() -> new Change.Bundle("why", parts)).isInstanceOf(MalformedException.class);
        }
        for (String reason : List.of("a\nb", "\033[2J", "a" + (char) 0x202e, "a".repeat(501))) {
            assertThatThrownBy(() -> new Change.Bundle(reason, List.of(issue))).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void anOperatorsOpenListsAreBoundedInBytes() {
        var large = new Change.Bundle(
                "a".repeat(500),
                IntStream.range(0, 60)
                        .<Change>mapToObj(_ -> new Change.SetBudget(1, LARGER))
                        .toList());
        List<Proposal> open = Stream.generate(() -> chamber.propose(large, 1))
                .limit(Proposal.MAX_BUNDLED_BYTES_PER_OPERATOR / large.size())
                .toList();

        assertThat(proposing(large)).isEqualTo(Verdict.TOO_MANY_PROPOSALS);
        chamber.as(0, new Operation.WithdrawApproval(open.getFirst().number()));
        assertThat(proposing(large)).isEqualTo(Verdict.DONE);
        assertThat(chamber.ledger.council().proposals()).hasSameSizeAs(open);
    }

    /** Programs of version 3 read that record to learn the unit. */
    @Test
    void theGovernanceStaysReadableForOlderPrograms() {
        chamber.propose(all(NEWCOMER, new Change.Issue(1, 1)));

        var old = Decoder.whole(
                chamber.ledger.governance().bytes(), coop.tidewater.migrate.v3.protocol.state.Governance::decode);

        assertThat(old.proposalCount()).isEqualTo(1);
    }

    @Test
    void aWaitingProposalOfVersion3SurvivesTheUpgradeWithItsApprovals() {
        chamber = new Chamber(Town.inVersion(Version.THIRD));
        Proposal waiting = chamber.propose(new Change.Issue(1, 5), 1);
        Change list = all(NEWCOMER, new Change.Issue(1, 1));
        assertThat(FrozenRulebook.isReadable(
                        chamber.town.action(1, new Operation.Propose(list)).bytes()))
                .isFalse();

        chamber.town.upgrade(chamber.ledger);
        chamber.propose(list);
        chamber.approve(waiting, 2);

        assertThat(chamber.enact(waiting)).isEqualTo(Verdict.DONE);
    }
}
