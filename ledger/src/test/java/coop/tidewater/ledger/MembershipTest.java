package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.operator;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Proposal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final Item GARBAGE = new Item(new byte[] {1, 2, 3});
    private static final Genesis.Discipline DISCIPLINE = Genesis.Discipline.STANDARD;

    private final Map<Long, Change> proposed = new HashMap<>();
    private Town town = new Town(7, DISCIPLINE);
    private Ledger ledger = town.open();

    /** Whatever a test did, a node that has only the blocks' bodies must come to the same blocks. */
    @AfterEach
    void theBlocksReplay() {
        Ledger follower = town.open();
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }
        BlockHeader before = town.genesis.header();
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            if (block.header().position() == before.position()) {
                assertThat(block.header().stateRoot())
                        .as("one position, one state")
                        .isEqualTo(before.stateRoot());
            }
            before = block.header();
        }
        assertThat(follower.governance()).isEqualTo(ledger.governance());
        assertThat(Town.read(follower, new Query.OfGovernance())).contains(ledger.governance());
    }

    @Test
    void aChangeNeedsASupermajorityOfDistinctOperatorsAndEndsTheEpoch() {
        assertThat(verdict(1, new Operation.Propose(new Change.Remove(6)))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        long proposal = propose(new Change.Remove(6));
        approve(proposal, 0, 1, 2, 3, 3);
        assertThat(verdict(1, approvalOf(proposal))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);
        approve(proposal, 4);
        assertThat(enact(proposal)).isEqualTo(Verdict.DONE);

        BlockHeader last = ledger.applied();
        assertThat(seats()).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(last.nextRoster()).contains(ledger.roster().hash());
        assertThat(ledger.durable().header()).isEqualTo(last);
        assertThat(ledger.epochChanges(0, 10))
                .singleElement()
                .extracting(EpochChange::next)
                .isEqualTo(ledger.roster());
        assertThat(ledger.apply(0, last.round() + 1, 0, List.of()))
                .as("the old epoch's later rounds are void")
                .isEmpty();
        assertThat(enact(proposal)).isEqualTo(Verdict.NO_SUCH_PROPOSAL);
        assertThat(List.of(ledger.applied().epoch(), ledger.applied().round())).containsExactly(1L, 0L);
        assertThat(verdict(operator(6), new Operation.Propose(new Change.Remove(5))))
                .isEqualTo(Verdict.NOT_AN_OPERATOR);
    }

    @Test
    void anApprovalThatWasSignedInAdvanceCountsOnlyForTheChangeThatItNames() {
        Action[] inAdvance = IntStream.range(1, 7)
                .mapToObj(seat -> town.action(operator(seat), new Operation.Approve(0, new Change.Issue(1, 5))))
                .toArray(Action[]::new);
        long usurper = propose(new Change.Issue(2, 5_000_000));

        assertThat(town.order(ledger, inAdvance).outcome(0).verdict()).isEqualTo(Verdict.PROPOSAL_DIFFERS);
        assertThat(enact(usurper)).isEqualTo(Verdict.APPROVALS_LACKING);
    }

    @Test
    void aStewardEnrolsNobodyOnceDismissedOrWhileTheCoopHasNoSeat() {
        restartWith(8, DISCIPLINE);
        var enrol = new Operation.Enrol(NewKey.forEnrolment(Town.key("newcomer")));
        enact(approved(new Change.Remove(7)));
        assertThat(verdict(Town.STEWARD, enrol)).isEqualTo(Verdict.COOP_HAS_LEFT);
        enact(approved(new Change.Admit(Town.candidate(7, "node"))));
        assertThat(verdict(Town.STEWARD, enrol)).isEqualTo(Verdict.DONE);

        var dismiss = new Operation.DismissSteward(Town.STEWARD);
        assertThat(verdict(1, dismiss)).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(verdict(operator(6), dismiss)).isEqualTo(Verdict.ANOTHER_COOP);
        assertThat(verdict(operator(7), dismiss)).isEqualTo(Verdict.DONE);
        assertThat(verdict(Town.STEWARD, enrol)).isEqualTo(Verdict.NOT_A_STEWARD);
        assertThat(verdict(Town.STEWARD, new Operation.Transfer(1, Town.BALANCE)))
                .isEqualTo(Verdict.DONE);
    }

    @Test
    void aFrozenAccountTakesNoPositionButKeepsItsCreditsAndCanBePaid() {
        restartWith(8, DISCIPLINE);
        var freeze = new Operation.SetFrozen(1, true);
        assertThat(verdict(Town.STEWARD, freeze)).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(verdict(operator(6), freeze)).isEqualTo(Verdict.ANOTHER_COOP);
        assertThat(verdict(operator(7), new Operation.SetFrozen(operator(7), true)))
                .isEqualTo(Verdict.OPERATOR_ACCOUNT);
        assertThat(verdict(operator(7), freeze)).isEqualTo(Verdict.DONE);

        Action all = town.action(1, new Operation.Transfer(2, Town.BALANCE + 5));
        assertThat(verdict(2, new Operation.Transfer(1, 5))).isEqualTo(Verdict.DONE);
        assertThat(town.order(ledger, all).size()).isZero();
        assertThat(ledger.standing(all)).isEqualTo(Standing.FROZEN);

        enact(approved(new Change.Remove(7)));
        assertThat(enact(approved(new Change.SetFrozen(1, false)))).isEqualTo(Verdict.DONE);
        assertThat(town.order(ledger, all).outcome(0)).isEqualTo(Outcome.DONE);
    }

    @Test
    void anOperatorWhoWasFrozenWithoutASeatVotesAgainOnReturning() {
        enact(approved(new Change.Remove(6)));
        enact(approved(new Change.SetFrozen(operator(6), true)));
        enact(approved(new Change.Admit(Town.candidate(6, "node"))));

        assertThat(verdict(operator(6), new Operation.Propose(new Change.Issue(1, 1))))
                .isEqualTo(Verdict.DONE);
    }

    @Test
    void anOperatorWhoClosedTheAccountGetsANewOneOnReturning() {
        enact(approved(new Change.Remove(6)));
        var key = Town.keyOf(operator(6));
        var wish = new Mandate.Departure(key.publicKey(), OptionalInt.empty());
        verdict(operator(6), new Operation.Vote(operator(6), new Motion.Grant(wish)));
        assertThat(verdict(operator(6), new Depart(operator(6), OptionalInt.empty())))
                .isEqualTo(Verdict.DONE);
        enact(approved(new Change.Admit(Town.candidate(6, "node"))));

        long account = ledger.governance().operatorAccount(6).orElseThrow();
        assertThat(town.attempt(ledger, account, key, new Operation.Propose(new Change.Issue(1, 1))))
                .contains(Verdict.DONE);
    }

    @Test
    void neverFewerThanFourNodesRemain() {
        restartWith(5, DISCIPLINE);
        long first = approved(new Change.Remove(4));
        long second = approved(new Change.Remove(3));

        assertThat(enact(first)).isEqualTo(Verdict.DONE);
        assertThat(enact(second)).isEqualTo(Verdict.TOO_FEW_SEATS);
        assertThat(verdict(operator(0), new Operation.Propose(new Change.Remove(2))))
                .isEqualTo(Verdict.TOO_FEW_SEATS);
    }

    @Test
    void twoChangesInOneBlockMakeOneEpoch() {
        long removal = approved(new Change.Remove(6));
        long admission = approved(new Change.Admit(Town.candidate(7, "node")));
        town.order(
                ledger,
                town.action(operator(0), new Operation.Enact(removal, proposed.get(removal))),
                town.action(operator(0), new Operation.Enact(admission, proposed.get(admission))));

        assertThat(ledger.roster().epoch()).isEqualTo(1);
        assertThat(seats()).containsExactly(0, 1, 2, 3, 4, 5, 7);
        assertThat(verdict(operator(7), new Operation.AppointSteward(NewKey.forEnrolment(Town.key("steward")))))
                .isEqualTo(Verdict.DONE);
        assertThat(Town.read(ledger, new Query.OfAccount(operator(7) + 1)))
                .contains(Account.steward(Town.key("steward").publicKey(), 7, 0));
    }

    /** A command finds its operator's account by that key, and would vote for the wrong seat. */
    @Test
    void aCandidateCannotTakeAnotherSeatsOperatorKey() {
        Candidate good = Town.candidate(0, "other");
        var seat = new Seat(
                0,
                good.seat().nodeKey(),
                good.seat().blockKey(),
                Town.candidate(1, "node").seat().operatorKey(),
                "x:1");

        assertThat(verdict(
                        operator(0), new Operation.Propose(new Change.Replace(new Candidate(seat, good.possession())))))
                .isEqualTo(Verdict.KEY_IN_USE);
    }

    @Test
    void aCandidateNeedsKeysOfItsOwnAndProofOfPossession() {
        Candidate good = Town.candidate(7, "node");
        Seat taken = Town.candidate(1, "node").seat();
        var copycat =
                new Seat(7, good.seat().nodeKey(), taken.blockKey(), good.seat().operatorKey(), "x:1");

        assertThat(verdict(
                        operator(0),
                        new Operation.Propose(new Change.Admit(new Candidate(copycat, good.possession())))))
                .isEqualTo(Verdict.KEY_IN_USE);
        assertThat(verdict(operator(0), new Operation.Propose(new Change.Admit(Town.candidate(1, "other")))))
                .isEqualTo(Verdict.SEAT_TAKEN);
        assertThat(enact(approved(new Change.Admit(
                        new Candidate(good.seat(), Town.candidate(8, "node").possession())))))
                .isEqualTo(Verdict.POSSESSION_UNPROVED);
        assertThat(ledger.roster().epoch()).isZero();
    }

    @Test
    void aReplacedOperatorKeyLosesItsVoteAndItsApprovals() {
        assertThat(verdict(operator(1), new Operation.RotateKey(NewKey.forRotation(Town.key("x"), operator(1)))))
                .isEqualTo(Verdict.KEY_HELD_BY_ROSTER);
        long issue = propose(new Change.Issue(1, 5));
        approve(issue, 1, 2, 3, 4);
        Candidate old = Town.candidate(1, "node");
        var moved = new Seat(
                1,
                old.seat().nodeKey(),
                old.seat().blockKey(),
                Town.key("successor").publicKey(),
                "moved:2");
        assertThat(enact(approved(new Change.Replace(new Candidate(moved, old.possession())))))
                .isEqualTo(Verdict.DONE);

        assertThat(ledger.roster().seat(1)).isEqualTo(moved);
        assertThat(verdict(operator(1), approvalOf(issue))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(enact(issue)).isEqualTo(Verdict.APPROVALS_LACKING);
        long successor = ledger.governance().operatorAccount(1).orElseThrow();
        town.order(ledger, town.action(successor, Town.key("successor"), approvalOf(issue)));
        assertThat(verdict(operator(0), new Operation.Enact(issue, new Change.Issue(2, 1))))
                .isEqualTo(Verdict.PROPOSAL_DIFFERS);
        assertThat(enact(issue)).isEqualTo(Verdict.DONE);
    }

    @Test
    void creditsAreIssuedUpToTheLargestSupply() {
        long room = Long.MAX_VALUE - ledger.governance().supply();
        long all = approved(new Change.Issue(1, room));
        long more = approved(new Change.Issue(2, 1));

        assertThat(enact(all)).isEqualTo(Verdict.DONE);
        assertThat(enact(more)).isEqualTo(Verdict.SUPPLY_OVERFLOW);
        assertThat(Town.read(ledger, new Query.OfAccount(1)).orElseThrow().balance())
                .isEqualTo(room + Town.BALANCE);
        assertThat(ledger.roster().epoch()).isZero();
    }

    @Test
    void proposalsAreBoundedForEachOperatorAndLapse() {
        long honest = propose(new Change.Remove(6));
        for (int i = 0; i < 2 * Proposal.MAX_OPEN_PER_OPERATOR; i++) {
            town.perform(ledger, operator(6), new Operation.Propose(new Change.Issue(1, 1)));
        }
        assertThat(ledger.governance().proposals()).hasSize(1 + Proposal.MAX_OPEN_PER_OPERATOR);
        assertThat(enact(honest)).isEqualTo(Verdict.APPROVALS_LACKING);
        town.pass(Proposal.LIFETIME_MILLIS + 1);
        assertThat(enact(honest)).isEqualTo(Verdict.NO_SUCH_PROPOSAL);
    }

    @Test
    void oneProposalTooManyClosesNoneButOneThatItsProposerHasGivenUp() {
        var change = new Change.Issue(1, 1);
        long first = propose(change);
        town.perform(ledger, operator(1), new Operation.Approve(first, change));
        for (int i = 1; i < Proposal.MAX_OPEN_PER_OPERATOR; i++) {
            propose(change);
        }
        var another = new Operation.Propose(change);

        assertThat(town.perform(ledger, operator(0), another).verdict()).isEqualTo(Verdict.TOO_MANY_PROPOSALS);
        town.perform(ledger, operator(0), new Operation.WithdrawApproval(first));
        assertThat(town.perform(ledger, operator(0), another).verdict()).isEqualTo(Verdict.DONE);
        assertThat(enact(first)).isEqualTo(Verdict.NO_SUCH_PROPOSAL);
    }

    @Test
    void liarsAreSuspendedInBatchesOnEvidenceThatAnyoneCanCheck() {
        Committee first = ledger.committee();
        Item fork = forkOf(6).toItem();
        town.order(ledger, 0, fork, fork);
        Action good = town.action(1, new Operation.Transfer(2, 1));
        byte[] forged = good.bytes().clone();
        forged[forged.length - 40] ^= 1;
        assertThat(town.order(ledger, 5, new Item(forged), good.toItem()).actionId(0))
                .isEqualTo(good.id());
        assertThat(seats()).hasSize(7);

        idleFor(DISCIPLINE.gatherMillis());
        assertThat(seats()).containsExactly(0, 1, 2, 3, 4);
        for (Governance.Conviction conviction : ledger.governance().convictions()) {
            assertThat(BlockBody.of(ledger.blocks(conviction.height(), 0).getFirst())
                            .evidence())
                    .singleElement()
                    .matches(evidence -> evidence.holds(first));
        }

        town.order(ledger, 4, GARBAGE);
        idleFor(DISCIPLINE.intervalMillis() - 1);
        assertThat(ledger.roster().epoch()).isEqualTo(1);
        idleFor(1);
        assertThat(seats()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aConvictionAndASuspensionEachTakeAPositionAndHaveAReceipt() {
        Receipts convicting = town.order(
                ledger,
                0,
                forkOf(6).toItem(),
                town.action(1, new Operation.Transfer(2, 1)).toItem());
        idleFor(DISCIPLINE.gatherMillis());

        assertThat(convicting.actionId(1)).isEqualTo(new Ruling(1, List.of(6), List.of()).id());
        assertThat(ledger.receipt(new Ruling(2, List.of(), List.of(6)).id()).map(Receipt::position))
                .contains(3L);
        assertThat(ledger.stateHashAt(2)).contains(convicting.block().header().stateRoot());
        assertThat(ledger.stateHashAt(3)).contains(ledger.applied().stateRoot());
    }

    @Test
    void aProofActsOnceAndTheNodeReturnsOnlyUnderANewKey() {
        Item fork = forkOf(6).toItem();
        town.order(ledger, 0, fork);
        idleFor(DISCIPLINE.gatherMillis());
        assertThat(verdict(operator(0), new Operation.Propose(new Change.Admit(Town.candidate(6, "node")))))
                .isEqualTo(Verdict.KEY_DISGRACED);
        assertThat(enact(approved(new Change.Admit(Town.candidate(6, "reborn")))))
                .isEqualTo(Verdict.DONE);

        town.order(ledger, 0, fork);
        idleFor(DISCIPLINE.intervalMillis());
        assertThat(seats()).hasSize(7);
        assertThat(ledger.governance().convictions()).hasSize(1);
    }

    @Test
    void withFourSeatsALiarStaysUntilAnotherNodeIsAdmitted() {
        restartWith(4, DISCIPLINE);
        town.order(ledger, 3, GARBAGE);
        idleFor(DISCIPLINE.intervalMillis());
        assertThat(ledger.roster().epoch()).isZero();

        enact(approved(new Change.Admit(Town.candidate(4, "node"))));
        assertThat(seats()).containsExactly(0, 1, 2, 4);
    }

    @Test
    void suspensionCanBeSwitchedOff() {
        restartWith(7, Genesis.Discipline.OFF);
        town.order(ledger, 3, GARBAGE, forkOf(6).toItem());
        idleFor(DISCIPLINE.intervalMillis());

        assertThat(convicted()).containsExactly(6, 3);
        assertThat(ledger.roster().epoch()).isZero();
    }

    /** Case 5. The same slot, the same key and two good signatures: only the epochs differ. */
    @Test
    void case5OneNodesFirstEventsInTwoEpochsAreNoProofOfAFork() {
        SignedHeader before = town.event(ledger.committee(), 1, 0).signedHeader();
        enact(approved(new Change.Remove(6)));
        SignedHeader after = town.event(ledger.committee(), 1, 0).signedHeader();
        assertThat(after.header().slot()).isEqualTo(before.header().slot());

        town.order(ledger, 4, new ForkProof(before, after).toItem());
        town.order(ledger, 5, new ForkProof(after, before).toItem());

        assertThat(convicted())
                .as("only the one who offered a false proof about this epoch")
                .containsExactly(5);
    }

    @Test
    void aForkOfAnEarlierEpochConvictsItsSignerAndNobodyElse() {
        Roster before = ledger.roster();
        ForkProof fork = forkOf(6);
        enact(approved(new Change.Remove(0)));
        Roster after = ledger.roster();

        town.order(
                ledger,
                1,
                fork.carriedOver(before, ledger.committee()).orElseThrow().toItem());
        town.order(ledger, 2, new ForkProof(after.epoch(), after.creatorOf(3), fork.one(), fork.other()).toItem());

        assertThat(convicted()).as("the forker, and the slanderer").containsExactly(6, 2);
    }

    @Test
    void anHonestNodeCannotBeFramed() {
        Committee committee = ledger.committee();
        Event honest = town.event(
                committee, 1, 0, town.action(1, new Operation.Transfer(2, 1)).toItem());
        Event invented = town.event(committee, 1, 0, GARBAGE);
        var misSigned = new SignedHeader(invented.header(), honest.signature());

        town.order(ledger, 4, new ForkProof(honest.signedHeader(), misSigned).toItem());
        town.order(ledger, 5, new ForkProof(honest.signedHeader(), honest.signedHeader()).toItem());
        town.order(
                ledger,
                6,
                new ForkProof(honest.signedHeader(), town.event(committee, 1, 1).signedHeader()).toItem());

        assertThat(convicted()).containsExactly(4, 5, 6);
        assertThat(List.of(
                        new Evidence.Forgery(
                                honest.signedHeader(), honest.payload().excerpt(0)),
                        new Evidence.Forgery(
                                honest.signedHeader(), invented.payload().excerpt(0)),
                        new Evidence.Forgery(misSigned, invented.payload().excerpt(0))))
                .noneMatch(evidence -> evidence.holds(committee));
    }

    private void restartWith(int seats, Genesis.Discipline discipline) {
        town = new Town(seats, discipline);
        ledger = town.open();
    }

    private ForkProof forkOf(int seat) {
        return new ForkProof(
                town.event(ledger.committee(), seat, 9).signedHeader(),
                town.event(ledger.committee(), seat, 9, GARBAGE).signedHeader());
    }

    private void idleFor(long millis) {
        town.pass(millis);
        town.order(ledger);
    }

    private Verdict verdict(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private long propose(Change change) {
        long number = town.perform(ledger, operator(0), new Operation.Propose(change))
                .created()
                .orElseThrow();
        proposed.put(number, change);
        return number;
    }

    private void approve(long proposal, int... seats) {
        Arrays.stream(seats).forEach(seat -> town.perform(ledger, operator(seat), approvalOf(proposal)));
    }

    private Operation approvalOf(long number) {
        return ledger.governance().proposals().stream()
                .filter(proposal -> proposal.number() == number)
                .map(proposal -> new Operation.Approve(number, proposal.change()))
                .findFirst()
                .orElseThrow();
    }

    private long approved(Change change) {
        long proposal = propose(change);
        seats().forEach(seat -> approve(proposal, seat));
        return proposal;
    }

    @Test
    void anUpgradeTakesNineTenthsUntilItsDeadlineAndASupermajorityAfterIt() {
        long proposal = propose(new Change.Upgrade(Version.newest() + 1, town.nowMillis() + 1_000));
        approve(proposal, 1, 2, 3, 4, 5);
        assertThat(enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);
        town.pass(1_000);
        verdict(operator(4), new Operation.WithdrawApproval(proposal));
        verdict(operator(5), new Operation.WithdrawApproval(proposal));
        assertThat(enact(proposal)).isEqualTo(Verdict.APPROVALS_LACKING);
        approve(proposal, 5);

        assertThat(enact(proposal)).isEqualTo(Verdict.DONE);
        assertThat(ledger.roster())
                .isEqualTo(new Roster(
                        1, Version.newest() + 1, town.genesis.roster().seats()));
    }

    @Test
    void aVersionOutlastsOtherChangesAndNeverGoesBack() {
        for (Change change : List.of(
                new Change.Upgrade(Version.newest() + 2, Long.MAX_VALUE),
                new Change.Upgrade(Version.newest() + 1, 0),
                new Change.Remove(6))) {
            long proposal = propose(change);
            approve(proposal, 1, 2, 3, 4, 5, 6);
            assertThat(enact(proposal)).isEqualTo(Verdict.DONE);
        }
        assertThat(ledger.roster().version()).isEqualTo(Version.newest() + 2);
        assertThat(ledger.roster().epoch()).isEqualTo(2);
    }

    @Test
    void anOperatorMovesOnlyItsOwnNodeAndEndsNoEpoch() {
        assertThat(verdict(1, new Operation.Move("elsewhere:1"))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(verdict(operator(2), new Operation.Move("elsewhere:1"))).isEqualTo(Verdict.DONE);

        assertThat(ledger.roster()).isEqualTo(town.genesis.roster());
        assertThat(ledger.roster().seats().stream().map(ledger.governance()::addressOf))
                .startsWith("node0:1", "node1:1", "elsewhere:1");
    }

    private Verdict enact(long proposal) {
        return verdict(operator(0), new Operation.Enact(proposal, proposed.get(proposal)));
    }

    private List<Integer> seats() {
        return ledger.roster().seats().stream().map(Seat::id).toList();
    }

    private List<Integer> convicted() {
        return ledger.governance().convictions().stream()
                .map(Governance.Conviction::seat)
                .toList();
    }
}
