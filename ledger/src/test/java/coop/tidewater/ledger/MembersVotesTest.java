package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_VOTED;
import static coop.tidewater.protocol.action.Verdict.APPROVED;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_ELECTED;
import static coop.tidewater.protocol.action.Verdict.NOT_ON_ROLL;
import static coop.tidewater.protocol.action.Verdict.NO_BYLAWS;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_POLL;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_ROLL;
import static coop.tidewater.protocol.action.Verdict.STILL_KEPT;
import static coop.tidewater.protocol.action.Verdict.UNFIT_POLL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.statement.SpaceLink;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.MalformedException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Polls, and the election of a treasury's officers. */
class MembersVotesTest {
    private static final long SPACE = Town.COMMONS;
    private static final long CHAIR = 1;
    private static final long TREASURY = 11;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int FOR = 0;
    private static final int AGAINST = 1;
    private static final Question ROOF = new Question("Roof?", List.of("Tiles", "Slate", "Tin"), 2);

    private Town town = new Town().withLongestGap(Duration.ofDays(10));
    private Ledger ledger = town.open();

    @Test
    void twoDevicesThatEachDrawARollOpenOnePoll() {
        long[] rolls = {draw(3, 4), draw(3, 4)};
        long first = create(CHAIR, opening(ROOF, rolls[0], 2));
        town.run(ledger, 1_000);

        assertThat(perform(CHAIR, opening(ROOF, rolls[1], 1))).isEqualTo(Verdict.ALREADY_OPEN);
        assertThat(perform(3, opening(ROOF, rolls[1], 1))).isEqualTo(DONE);

        town.run(ledger, Poll.KEPT.toMillis() + HOUR_MILLIS);
        long second = create(CHAIR, opening(ROOF, rolls[1], 2));
        assertThat(clear(CHAIR, first)).isEqualTo(DONE);
        assertThat(perform(CHAIR, opening(ROOF, rolls[0], 2))).isEqualTo(Verdict.ALREADY_OPEN);

        town.run(ledger, Poll.KEPT.toMillis() + HOUR_MILLIS);
        assertThat(clear(CHAIR, second)).isEqualTo(DONE);
        assertThat(Town.list(ledger, Sorts.QUESTIONS, SPACE)).containsOnlyKeys(ROOF.markFor(3));
    }

    @Test
    void eachVoterHasOneBallotUntilItCloses() {
        long poll = open(draw(3, 4, 5, 6));

        assertThat(List.of(
                        vote(3, poll, 0, 2),
                        vote(3, poll, 1),
                        vote(7, poll, 1),
                        vote(4, poll, 0, 1, 2),
                        vote(4, poll, 3),
                        vote(4, poll)))
                .containsExactly(DONE, ALREADY_VOTED, NOT_ON_ROLL, UNFIT_POLL, UNFIT_POLL, DONE);
        assertThat(perform(7, new Operation.CastBallot(SPACE, poll, draw(7), List.of(1))))
                .isEqualTo(NO_SUCH_POLL);
        town.run(ledger, HOUR_MILLIS - 1);
        assertThat(vote(5, poll, 2)).isEqualTo(DONE);
        town.run(ledger, 1);
        assertThat(vote(6, poll, 1)).isEqualTo(Verdict.POLL_CLOSED);
        assertThat(poll(poll).count()).isEqualTo(new Poll.Count(3, List.of(1L, 0L, 2L), false));
    }

    @Test
    void onlyItsKeeperAddsToARollAndOnlyUntilItIsFixed() {
        long roll = create(CHAIR, new Operation.DrawRoll(SPACE, OptionalLong.empty(), List.of(3L), false));
        var more = new Operation.DrawRoll(SPACE, OptionalLong.of(roll), List.of(3L, 4L), true);

        assertThat(List.of(
                        perform(CHAIR, opening(roll, 1)),
                        perform(2, more),
                        perform(9, more),
                        perform(CHAIR, new Operation.DrawRoll(SPACE, OptionalLong.of(roll), List.of(99L), false)),
                        perform(CHAIR, more),
                        perform(CHAIR, more),
                        perform(CHAIR, opening(roll, 3)),
                        perform(CHAIR, opening(roll, 2))))
                .containsExactly(
                        NO_SUCH_ROLL,
                        NO_SUCH_ROLL,
                        Verdict.NOT_IN_SPACE,
                        Verdict.NO_SUCH_ACCOUNT,
                        DONE,
                        NO_SUCH_ROLL,
                        UNFIT_POLL,
                        DONE);
        long closed = create(CHAIR, new Operation.CreateClosedSpace("Board", false));
        assertThat(perform(CHAIR, new Operation.DrawRoll(closed, OptionalLong.empty(), List.of(3L), true)))
                .isEqualTo(Verdict.WRONG_SEAL);
    }

    @Test
    void aRollHasNoAccountThatAStewardCouldStillTake() {
        makeTreasury();
        long lapsed = offer("lapsed", 1);
        long waiting = offer("waiting", 100);
        town.run(ledger, 1_000);
        close(5);

        long roll = draw(4, 5, TREASURY, Town.operator(0), lapsed, waiting);

        assertThat(Town.list(ledger, Sorts.VOTERS, SPACE, new PollKey(roll, 0)).entrySet().stream()
                        .flatMap(page -> page.getValue().accounts(page.getKey())))
                .containsExactly(4L);
    }

    @Test
    void nobodyLosesTheirVoteMeanwhile() {
        long poll = open(draw(3, 4, 5, TREASURY));
        perform(CHAIR, new Operation.Expel(SPACE, 3, true));
        town.vote(ledger, new Change.SetFrozen(4, true));
        close(5);
        makeTreasury();

        assertThat(List.of(vote(3, poll, 0), vote(4, poll, 0), vote(5, poll, 0), vote(TREASURY, poll, 0)))
                .containsExactly(DONE, DONE, DONE, NOT_ON_ROLL);
    }

    @Test
    void aRecoveredAccountReplacesTheThiefsBallot() {
        long poll = open(draw(3, 4));
        SigningKey stolen = Town.key("stolen");
        perform(3, new Operation.AddKey(NewKey.forRotation(stolen, 3)));
        town.attempt(
                ledger,
                3,
                stolen,
                new Operation.CastBallot(SPACE, poll, poll(poll).roll(), List.of(0, 1)));
        assertThat(vote(3, poll, 2)).isEqualTo(ALREADY_VOTED);

        town.attempt(ledger, 3, stolen, new Operation.Vote(3, new Motion.Revoke(stolen.publicKey())));

        assertThat(List.of(perform(3, replacing(3, poll, 2)), vote(3, poll, 0))).containsExactly(DONE, ALREADY_VOTED);
        assertThat(poll(poll).count()).isEqualTo(new Poll.Count(1, List.of(0L, 0L, 1L), false));
    }

    @Test
    void aBallotThatANodeHoldsBackReplacesNoLaterOneAndNoneDoesAfterTheClose() {
        long poll = open(draw(3, 4));
        vote(3, poll, 0);
        Operation heldBack = replacing(3, poll, 1);

        assertThat(List.of(
                        perform(3, replacing(3, poll, 0, 2)),
                        perform(3, heldBack),
                        perform(3, replacing(3, poll, 0)),
                        perform(3, heldBack)))
                .containsExactly(DONE, ALREADY_VOTED, DONE, ALREADY_VOTED);
        town.run(ledger, HOUR_MILLIS);
        assertThat(perform(3, replacing(3, poll, 1))).isEqualTo(Verdict.POLL_CLOSED);
        assertThat(poll(poll).count()).isEqualTo(new Poll.Count(1, List.of(1L, 0L, 0L), false));
    }

    @Test
    void ballotsAreKeptAndThenAllTheirMemoryComesBack() {
        int voters = Operation.ClearPoll.MAX_ENTRIES + 6;
        long first = Town.operator(4);
        applyAll(LongStream.range(0, voters)
                .mapToObj(recruit ->
                        unsigned(Town.STEWARD, Town.keyOf(Town.STEWARD).publicKey(), Town.enrolment(recruit))));
        long before = memoryOf(CHAIR);
        long roll = create(
                CHAIR,
                new Operation.DrawRoll(
                        SPACE,
                        OptionalLong.empty(),
                        LongStream.range(first, first + 1_000).boxed().toList(),
                        false));
        perform(
                CHAIR,
                new Operation.DrawRoll(
                        SPACE,
                        OptionalLong.of(roll),
                        LongStream.range(first + 900, first + voters).boxed().toList(),
                        true));
        long poll = open(roll);
        applyAll(LongStream.range(0, voters)
                .mapToObj(recruit -> unsigned(
                        first + recruit,
                        Town.recruitsKey(recruit),
                        new Operation.CastBallot(SPACE, poll, roll, List.of(1)))));
        assertThat(List.of(poll(poll).voters(), poll(poll).count().ballots())).containsOnly((long) voters);
        assertThat(memoryOf(CHAIR) - before).isGreaterThan(20L * voters);

        town.run(ledger, poll(poll).keptUntilMillis() - town.nowMillis() - 1);
        assertThat(List.of(clear(CHAIR, poll), clear(CHAIR, roll))).containsOnly(STILL_KEPT);
        town.run(ledger, 1);
        assertThat(List.of(
                        clear(2, poll),
                        clear(CHAIR, poll),
                        clear(CHAIR, roll),
                        clear(CHAIR, poll),
                        clear(2, roll),
                        clear(CHAIR, roll),
                        clear(CHAIR, poll)))
                .containsExactly(STILL_KEPT, DONE, STILL_KEPT, DONE, STILL_KEPT, DONE, NO_SUCH_POLL);
        assertThat(memoryOf(CHAIR)).isEqualTo(before);
        assertThat(Town.list(ledger, Sorts.BALLOTS, SPACE, new PollKey(0, 0))).isEmpty();
        assertThat(draw(3)).isGreaterThan(poll);
    }

    @Test
    void anElectionEndsWhatTheOldBoardApproved() {
        long roll = adoptBylaws();
        PublicKey key = Town.keyOf(TREASURY).publicKey();
        var bonus = new PaymentRun("Bonus", List.of(new Operation.Transfer(1, 50)));
        for (Mandate mandate : List.of(
                new Mandate.ForRun(key, bonus.id(), 50),
                new Mandate.Allowance(key, "Petty", 1, 9),
                new Mandate.Monthly(key, "Fee", 1, 9, 0))) {
            List.of(1L, 2L)
                    .forEach(officer -> perform(officer, new Operation.Vote(TREASURY, new Motion.Grant(mandate))));
        }
        long election = won(roll, slate(3, 4, 5, 6, 7, 8, 9, 10));
        perform(2, new Operation.Vote(TREASURY, Motion.HALT));
        assertThat(seat(election)).isEqualTo(NOT_ELECTED);
        town.run(ledger, HOUR_MILLIS);

        assertThat(perform(3, new Operation.SeatBoard(SPACE, election, slate(3, 4))))
                .isEqualTo(NO_SUCH_POLL);
        assertThat(List.of(seat(election), seat(election))).containsExactly(DONE, NOT_ELECTED);
        giveKeyBack(9, 10);
        var invoice = new Operation.PayFrom(TREASURY, new Operation.PayRequest(1, 5, "No. 1", 0));
        assertThat(List.of(
                        perform(TREASURY, bonus.batch(0)),
                        perform(1, invoice),
                        perform(1, new Operation.Collect(TREASURY, "Fee", 1, 9)),
                        perform(9, invoice),
                        perform(10, invoice)))
                .containsExactly(Verdict.NO_MANDATE, Verdict.NO_MANDATE, Verdict.MANDATE_HELD, APPROVED, DONE);
        List.of(9L, 10L)
                .forEach(officer -> perform(
                        officer,
                        new Operation.Vote(TREASURY, new Motion.Grant(new Mandate.Monthly(key, "Fee", 1, 9, 0)))));
        assertThat(perform(1, new Operation.Collect(TREASURY, "Fee", 1, 9))).isEqualTo(DONE);
    }

    @Test
    void nobodySeizesATreasuryAlone() {
        long roll = adoptBylaws();
        long puppets = draw(Town.STEWARD, 9, 10);
        var rigged = new Operation.AdoptBylaws(TREASURY, Optional.of(new Bylaws(SPACE, puppets, 2, 1)));
        assertThat(List.of(
                        perform(Town.STEWARD, rigged),
                        perform(TREASURY, rigged),
                        perform(1, rigged),
                        perform(9, new Operation.CallElection(SPACE, puppets, slate(9, 10))),
                        perform(9, new Operation.CallElection(SPACE, roll, slate(9, 10)))))
                .containsExactly(Verdict.NO_VOTE, Verdict.NO_VOTE, APPROVED, NO_BYLAWS, NOT_ON_ROLL);

        long unattended = call(roll, slate(3, 9));
        vote(3, unattended, FOR);
        vote(4, unattended, FOR);
        long tied = call(roll, slate(3, 9));
        assertThat(List.of(vote(3, tied, FOR), vote(4, tied, FOR), vote(5, tied), vote(6, tied, AGAINST)))
                .containsOnly(DONE);
        town.run(ledger, HOUR_MILLIS);

        assertThat(List.of(seat(unattended), seat(tied))).containsOnly(NOT_ELECTED);
    }

    @Test
    void theOldBoardCannotOvertakeAnElection() {
        long roll = adoptBylaws();
        long members = won(roll, slate(5, 6));
        long clique = draw(1, 2);
        Optional<Bylaws> quick = Optional.of(new Bylaws(SPACE, clique, 2, 1));
        propose(quick);
        town.run(ledger, poll(members).seatingEndsMillis() - town.nowMillis() - 1);

        assertThat(List.of(
                        repeat(1, quick),
                        perform(1, new Operation.CallElection(SPACE, clique, slate(1, 2))),
                        seat(members)))
                .containsExactly(APPROVED, NO_BYLAWS, DONE);
        town.pass(1);
        assertThat(List.of(
                        repeat(1, quick),
                        perform(1, new Operation.CallElection(SPACE, clique, slate(1, 2))),
                        perform(3, new Operation.CallElection(SPACE, roll, slate(1, 2)))))
                .containsExactly(Verdict.NO_VOTE, NO_BYLAWS, DONE);
    }

    @Test
    void norOneThatTheMembersCallInAnswerToItsAmendment() {
        long roll = adoptBylaws();
        propose(Optional.empty());
        town.run(ledger, HOUR_MILLIS - 1);
        long members = won(roll, slate(1, 6));
        town.run(ledger, HOUR_MILLIS);

        assertThat(List.of(repeat(1, Optional.empty()), seat(members))).containsExactly(APPROVED, DONE);
        town.run(ledger, Poll.SEATING.toMillis());
        assertThat(repeat(1, Optional.empty()))
                .as("the seating has dropped the amendment")
                .isEqualTo(APPROVED);
        assertThat(constitution().bylaws()).isPresent();
    }

    /** An abolition names no space, and other bylaws may name another. */
    @Test
    void anAmendmentsPollIsInTheChainOfItsSpace() {
        adoptBylaws();
        long before = newestInSpace();
        var abolition = new Operation.AdoptBylaws(TREASURY, Optional.empty());
        perform(1, abolition);
        assertThat(newestInSpace()).as("one officer opens no poll").isEqualTo(before);

        Action last = town.action(2, abolition);
        Outcome outcome = town.order(ledger, last).outcome(0);

        assertThat(SpaceLink.of(new BlockBody.Leaf(last, outcome))).contains(new SpaceLink(SPACE, before));
        assertThat(newestInSpace()).isEqualTo(ledger.applied().position());
    }

    private long newestInSpace() {
        return Town.read(ledger, new Query.OfSpace(SPACE)).orElseThrow().newestAction();
    }

    @Test
    void anAmendmentPassesUnlessMoreVoteAgainstThanFor() {
        long roll = adoptBylaws();
        Optional<Bylaws> newer = Optional.of(new Bylaws(SPACE, draw(3, 4, 5, 6, 7, 9), 3, 60));
        long refused = propose(newer);
        assertThat(List.of(vote(9, refused, FOR), vote(3, refused, AGAINST), vote(4, refused)))
                .containsExactly(NOT_ON_ROLL, DONE, DONE);
        town.run(ledger, HOUR_MILLIS);

        long tied = propose(newer);
        assertThat(List.of(vote(3, tied, AGAINST), vote(4, tied, FOR))).containsOnly(DONE);
        town.run(ledger, HOUR_MILLIS - 1);
        assertThat(town.perform(ledger, 1, new Operation.AdoptBylaws(TREASURY, newer)))
                .isEqualTo(new Outcome(APPROVED, OptionalLong.of(Constitution.termOf(SPACE, tied))));
        assertThat(constitution().bylaws().map(Bylaws::roll)).contains(roll);
        town.pass(1);

        assertThat(List.of(repeat(3, newer), repeat(1, Optional.empty()), repeat(2, newer)))
                .containsExactly(Verdict.NO_VOTE, APPROVED, DONE);
        assertThat(constitution().bylaws()).isEqualTo(newer);
    }

    @Test
    void onlyTheLastAmendmentCanBeAdoptedAndOnlyForAWhile() {
        adoptBylaws();
        Optional<Bylaws> clique = Optional.of(new Bylaws(SPACE, draw(1, 2), 2, 1));
        propose(clique);
        propose(Optional.empty());
        town.run(ledger, HOUR_MILLIS);
        assertThat(repeat(1, clique)).isEqualTo(APPROVED);
        town.run(ledger, Poll.SEATING.toMillis());

        assertThat(repeat(1, Optional.empty())).isEqualTo(APPROVED);
    }

    @Test
    void aStallShortensNeitherAnAmendmentsPollNorTheTimeToSeat() {
        long roll = adoptBylaws();
        propose(Optional.empty());
        town.pass(2 * Poll.SEATING.toMillis());
        assertThat(repeat(1, Optional.empty())).isEqualTo(APPROVED);
        long election = won(roll, slate(5, 6));
        town.run(ledger, HOUR_MILLIS);
        town.order(ledger);
        town.pass(2 * Poll.SEATING.toMillis());

        assertThat(List.of(repeat(1, Optional.empty()), seat(election))).containsExactly(APPROVED, DONE);
    }

    @Test
    void aVoterWhoKeepsCallingElectionsCannotFreezeTheRoll() {
        long roll = adoptBylaws();
        propose(Optional.empty());
        for (int days = 0; days < 15; days++) {
            call(roll, slate(3, 4));
            town.run(ledger, 24 * HOUR_MILLIS);
        }

        assertThat(repeat(1, Optional.empty())).isEqualTo(DONE);
    }

    @Test
    void anElectionUnderShorterBylawsClosesNoEarlierThanTheOneBefore() {
        long roll = adoptBylaws();
        Optional<Bylaws> quick = Optional.of(new Bylaws(SPACE, roll, 3, 1));
        propose(quick);
        town.run(ledger, HOUR_MILLIS);
        long earlier = call(roll, slate(3, 4));
        assertThat(repeat(1, quick)).isEqualTo(DONE);

        assertThat(poll(call(roll, slate(5, 6))).closesMillis())
                .isEqualTo(poll(earlier).closesMillis());
    }

    @Test
    void officersCannotEscapeByDissolvingTheTreasury() {
        adoptBylaws();
        var dissolution = new Operation.Vote(TREASURY, new Motion.Appoint(Board.NONE));
        assertThat(perform(1, dissolution)).isEqualTo(Verdict.BYLAWS_STAND);

        amend(Optional.empty());

        assertThat(List.of(perform(1, dissolution), perform(2, dissolution))).containsOnly(DONE);
    }

    @Test
    void anElectionFromVersion3StillUndoesBylawsThatNoVoterWasAskedAbout() {
        town = Town.inVersion(Version.THIRD);
        ledger = town.open();
        long roll = adoptBylaws();
        long members = won(roll, slate(5, 6));
        long clique = draw(1, 2);
        adopt(Optional.of(new Bylaws(SPACE, clique, 2, 1)));
        var rivalry = new Operation.CallElection(SPACE, clique, slate(1, 2));
        long before = create(1, rivalry);
        town.upgrade(ledger);
        List<Long> rivals = List.of(before, create(1, rivalry));
        rivals.forEach(rival ->
                assertThat(List.of(vote(1, rival, FOR), vote(2, rival, FOR))).containsOnly(DONE));
        town.run(ledger, poll(members).seatingEndsMillis() - town.nowMillis() - 1);

        assertThat(rivals.stream().map(this::seat)).containsOnly(NOT_ELECTED);
        assertThat(List.of(seat(members), seat(members))).containsExactly(DONE, NOT_ELECTED);
        town.pass(1);
        assertThat(rivals.stream().map(this::seat)).containsOnly(NOT_ELECTED);
        assertThat(constitution().bylaws().map(Bylaws::roll)).contains(roll);
    }

    @Test
    void electionsAndBallotsOfVersion3KeepTheirPlace() {
        town = Town.inVersion(Version.THIRD);
        ledger = town.open();
        long roll = adoptBylaws();
        List<Long> old = List.of(won(roll, slate(1, 2)), won(roll, slate(1, 3)), won(roll, slate(1, 4)));
        town.upgrade(ledger);
        long newer = won(roll, slate(5, 6));
        assertThat(perform(5, replacing(5, old.get(1), FOR))).isEqualTo(DONE);
        assertThat(poll(old.get(1)).count().votes()).containsExactly(3L, 0L);
        town.run(ledger, HOUR_MILLIS);

        assertThat(List.of(seat(old.get(1)), seat(old.get(0)), seat(newer), seat(old.get(2))))
                .containsExactly(DONE, NOT_ELECTED, DONE, NOT_ELECTED);
    }

    @Test
    void norVoidOneBySeatingAnEarlierVictory() {
        long roll = adoptBylaws();
        long spare = won(roll, slate(1, 2));
        long earlier = won(roll, slate(1, 2));
        town.run(ledger, HOUR_MILLIS);
        long members = won(roll, slate(5, 6));
        assertThat(seat(earlier)).isEqualTo(DONE);
        propose(Optional.empty());
        town.run(ledger, HOUR_MILLIS);

        assertThat(List.of(seat(members), seat(members), seat(earlier), seat(spare)))
                .containsExactly(DONE, NOT_ELECTED, NOT_ELECTED, NOT_ELECTED);
    }

    @Test
    void noBoardPlantsAnElectionForYearsAhead() {
        makeTreasury();
        long clique = draw(1, 2);
        adopt(Optional.of(new Bylaws(SPACE, clique, 2, Bylaws.MAX_LENGTH.toSeconds())));
        for (int seconds = 1; seconds <= 20; seconds++) {
            propose(Optional.of(new Bylaws(SPACE, clique, 2, seconds)));
            assertThat(perform(1, new Operation.CallElection(SPACE, clique, slate(1, 2))))
                    .isEqualTo(DONE);
        }

        assertThat(Town.list(ledger, Sorts.POLLS, SPACE).values())
                .allMatch(poll -> poll.closesMillis() <= town.nowMillis() + 90 * 24 * HOUR_MILLIS);
    }

    @Test
    void strangersPutNoBylawsInASpaceAndLearnNothingOfItsRolls() {
        perform(
                TREASURY,
                new Operation.Vote(TREASURY, new Motion.Appoint(slate(8, 9).board())));
        long roll = draw(3, 4, 9);

        assertThat(Stream.of(
                                new Bylaws(SPACE, roll, 3, 1),
                                new Bylaws(SPACE, roll, 4, 1),
                                new Bylaws(SPACE, roll + 1, 3, 1),
                                new Bylaws(99, roll, 3, 1))
                        .map(bylaws -> perform(8, new Operation.AdoptBylaws(TREASURY, Optional.of(bylaws)))))
                .containsOnly(Verdict.NOT_IN_SPACE);
        assertThat(perform(9, new Operation.AdoptBylaws(TREASURY, Optional.of(new Bylaws(SPACE, roll, 3, 1)))))
                .isEqualTo(APPROVED);
    }

    @Test
    void aVictoryLapsesAndEndedBylawsGiveTheirMemoryBack() {
        long election = won(adoptBylaws(), slate(5, 6));
        town.run(ledger, HOUR_MILLIS + Poll.SEATING.toMillis());
        amend(Optional.empty());

        assertThat(seat(election)).isEqualTo(NOT_ELECTED);
        Access access =
                Town.read(ledger, new Query.OfAccount(TREASURY)).orElseThrow().accessAt(0);
        assertThat(memoryOf(TREASURY)).isEqualTo(Prices.of(access));
    }

    @Test
    void endedBylawsGiveTheirMemoryBackOnceTheirElectionIsCleared() {
        long roll = adoptBylaws();
        propose(Optional.empty());
        town.run(ledger, HOUR_MILLIS);
        long election = call(roll, slate(5, 6));
        assertThat(repeat(1, Optional.empty())).isEqualTo(DONE);
        town.run(ledger, HOUR_MILLIS + Poll.SEATING.toMillis());
        clear(3, election);

        assertThat(memoryOf(TREASURY))
                .isEqualTo(Prices.of(ledger.account(TREASURY).orElseThrow().accessAt(0)));
    }

    @Test
    void noSpareOrOutvotedApprovalLetsOneOfficerChangeTheBylaws() {
        perform(
                TREASURY,
                new Operation.Vote(TREASURY, new Motion.Appoint(slate(1, 2, 3).board())));
        var old = new Operation.AdoptBylaws(TREASURY, Optional.of(new Bylaws(SPACE, draw(1, 4), 2, 60)));
        var outvoted = new Operation.AdoptBylaws(TREASURY, Optional.empty());
        var next = new Operation.AdoptBylaws(TREASURY, Optional.of(new Bylaws(SPACE, draw(1, 2, 3, 4), 3, 60)));

        assertThat(List.of(perform(1, old), perform(2, old), perform(3, old))).containsExactly(APPROVED, DONE, DONE);
        assertThat(List.of(perform(3, outvoted), perform(3, next), perform(2, next)))
                .containsOnly(APPROVED);
        assertThat(town.perform(ledger, 1, outvoted)).as("it opens no poll").isEqualTo(Outcome.of(APPROVED));
        town.run(ledger, 60_000);
        assertThat(perform(2, next)).isEqualTo(DONE);
        assertThat(List.of(town.perform(ledger, 1, old), town.perform(ledger, 2, outvoted)))
                .containsOnly(Outcome.of(APPROVED));
    }

    @Test
    void noSpareVoteForTheBoardLetsOneOfficerLiftAHalt() {
        makeTreasury();
        var larger =
                new Operation.Vote(TREASURY, new Motion.Appoint(slate(1, 2, 3).board()));
        List.of(1L, 2L, 3L).forEach(officer -> perform(officer, larger));
        perform(3, new Operation.Vote(TREASURY, Motion.HALT));
        perform(1, larger);

        assertThat(ledger.account(TREASURY).orElseThrow().accessAt(0).isLocked())
                .isTrue();
    }

    @Test
    void fifteenMayBeOfficersAndSevenGuardians() {
        List<Board.Trustee> sixteen =
                AccessTest.trustees(LongStream.range(0, 16).toArray());

        assertThat(Board.ofOfficers(sixteen.subList(0, 15), 8).trustees()).hasSize(15);
        assertThatThrownBy(() -> Board.ofOfficers(sixteen, 8)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> Board.ofGuardians(sixteen.subList(0, 8), 2, Duration.ofDays(1)))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void aLosingBoardCannotEscapeByHandingOverToFriends() {
        long members = won(adoptBylaws(), slate(5, 6));
        handOver(slate(9, 10));
        town.run(ledger, HOUR_MILLIS);

        assertThat(seat(members)).isEqualTo(DONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEarlierVictoryVoidsNoElectionUnderANewerRoll(boolean isSeatedLast) {
        long roll = adoptBylaws();
        long newer = draw(3, 4, 5, 6, 7, 9);
        Optional<Bylaws> amended = Optional.of(new Bylaws(SPACE, newer, 3, HOUR_MILLIS / 1000));
        propose(amended);
        town.run(ledger, HOUR_MILLIS);
        long earlier = won(roll, slate(1, 2, 8));
        town.run(ledger, HOUR_MILLIS);
        assertThat(repeat(1, amended)).isEqualTo(DONE);
        long members = won(newer, slate(5, 6));
        if (!isSeatedLast) {
            assertThat(seat(earlier)).isEqualTo(DONE);
        }
        town.run(ledger, HOUR_MILLIS);

        assertThat(List.of(seat(members), seat(earlier))).containsExactly(DONE, NOT_ELECTED);
        assertThat(constitution().bylaws()).isEqualTo(amended);
    }

    @Test
    @ExpectedToFail(value = "bug-k-74: a call needs its caller's memory (k-75)", withExceptions = AssertionError.class)
    void aStewardCannotUseUpTheMemoryThatACallNeeds() {
        long roll = adoptBylaws();
        town.spendShare(ledger, 3);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));

        assertThat(perform(3, new Operation.CallElection(SPACE, roll, slate(5, 6))))
                .isEqualTo(DONE);
    }

    /** A limit in the guarantees: the ledger cannot tell its voters from real members. */
    @Test
    void anElectionThatAFormerBoardPlantedOutlastsItsHandover() {
        long planted = won(adoptBylaws(), slate(1, 2));
        handOver(slate(9, 10));
        town.run(ledger, HOUR_MILLIS);

        assertThat(seat(planted)).isEqualTo(DONE);
    }

    @Test
    void theOldBoardsKeyLeavesWithIt() {
        long election = won(adoptBylaws(), slate(5, 6));
        town.run(ledger, HOUR_MILLIS);
        seat(election);

        assertThat(Town.read(ledger, new Query.OfAccount(TREASURY))
                        .orElseThrow()
                        .key())
                .isNotEqualTo(Town.keyOf(TREASURY).publicKey());
    }

    @Test
    void onlyTheNewOfficersGiveItAnotherAndTheyCannotResignBefore() {
        long election = won(adoptBylaws(), slate(5, 6));
        town.run(ledger, HOUR_MILLIS);
        seat(election);
        var resignation = new Operation.Vote(TREASURY, new Motion.Appoint(Board.NONE));
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 60, OptionalLong.of(TREASURY));

        assertThat(town.attempt(ledger, TREASURY, Town.keyOf(TREASURY), new Operation.Join(SPACE)))
                .isEmpty();
        assertThat(List.of(perform(Town.STEWARD, offer), perform(5, resignation)))
                .containsExactly(Verdict.ALREADY_TAKEN, Verdict.UNFIT_CHANGE);
        giveKeyBack(5, 6);
        List.of(5L, 6L).forEach(officer -> repeat(officer, Optional.empty()));
        town.run(ledger, HOUR_MILLIS);
        assertThat(List.of(
                        repeat(5, Optional.empty()),
                        perform(TREASURY, new Operation.Join(SPACE)),
                        perform(5, resignation)))
                .containsOnly(DONE);
    }

    @Test
    void theRoomForAnElectedBoardFollowsItsSizeAndComesBackWhole() {
        long election = won(adoptBylaws(), slate(1, 2, 3, 4, 5));
        town.run(ledger, HOUR_MILLIS);
        long before = memoryOf(TREASURY);
        seat(election);
        handOver(slate(1, 2, 3));
        assertThat(memoryOf(TREASURY)).isEqualTo(before);

        town.run(ledger, Poll.SEATING.toMillis());
        amend(Optional.empty());
        assertThat(memoryOf(TREASURY))
                .isEqualTo(Prices.of(ledger.account(TREASURY).orElseThrow().accessAt(0)));
    }

    @Test
    void alsoIfAnotherBoardHasComeByTheClock() {
        long election = won(adoptBylaws(), slate(1, 2));
        town.run(ledger, HOUR_MILLIS);
        seat(election);
        giveKeyBack(1, 2);
        amend(Optional.empty());
        Board guardians = Board.ofGuardians(AccessTest.trustees(1, 2, 3, 4, 5), 2, Duration.ofHours(1));
        assertThat(LongStream.of(1, 2)
                        .mapToObj(officer ->
                                perform(officer, new Operation.Vote(TREASURY, new Motion.Appoint(guardians)))))
                .containsOnly(DONE);
        makeTreasury();
        town.run(ledger, Poll.SEATING.toMillis());

        assertThat(perform(1, new Operation.AdoptBylaws(TREASURY, Optional.empty())))
                .isEqualTo(DONE);

        assertThat(memoryOf(TREASURY))
                .isEqualTo(Prices.of(ledger.account(TREASURY).orElseThrow().accessAt(0)));
    }

    @Test
    void seatingTakesNoMoreMemoryThanTheBylawsHold() {
        long election = won(adoptBylaws(), slate(3, 4, 5, 6, 7));
        town.run(ledger, HOUR_MILLIS);
        long before = memoryOf(TREASURY);
        seat(election);

        assertThat(memoryOf(TREASURY)).isEqualTo(before);
    }

    @Test
    void aVoterCannotChangeABallotByChangingKeys() {
        long poll = open(draw(3, 4));
        vote(3, poll, 0);
        SigningKey next = Town.key("next");
        perform(3, new Operation.RotateKey(NewKey.forRotation(next, 3)));

        assertThat(town.attempt(
                        ledger,
                        3,
                        next,
                        new Operation.CastBallot(SPACE, poll, poll(poll).roll(), List.of(1))))
                .contains(ALREADY_VOTED);
    }

    @Test
    @ExpectedToFail(value = "bug-k-86: a poll needs its roll (k-95)", withExceptions = AssertionError.class)
    void noOtherMemberKeepsARollFromBeingCleared() {
        long roll = draw(3, 4);
        perform(3, opening(roll, 2));

        assertThat(clear(CHAIR, roll)).isEqualTo(DONE);
    }

    private void handOver(Slate successors) {
        var handover = new Operation.Vote(TREASURY, new Motion.Appoint(successors.board()));
        List.of(1L, 2L).forEach(officer -> perform(officer, handover));
    }

    private void giveKeyBack(long... officers) {
        var recovery = new Operation.Recover(TREASURY, NewKey.forRotation(Town.keyOf(TREASURY), TREASURY));
        assertThat(LongStream.of(officers).mapToObj(officer -> perform(officer, recovery)))
                .containsOnly(DONE);
    }

    private void makeTreasury() {
        perform(
                TREASURY,
                new Operation.Vote(TREASURY, new Motion.Appoint(slate(1, 2).board())));
    }

    /** Gives their roll. */
    private long adoptBylaws() {
        makeTreasury();
        long roll = draw(3, 4, 5, 6, 7);
        adopt(Optional.of(new Bylaws(SPACE, roll, 3, HOUR_MILLIS / 1000)));
        return roll;
    }

    private void adopt(Optional<Bylaws> bylaws) {
        var adoption = new Operation.AdoptBylaws(TREASURY, bylaws);
        assertThat(List.of(perform(1, adoption), perform(2, adoption))).containsExactly(APPROVED, DONE);
    }

    /** Gives the amendment's poll. */
    private long propose(Optional<Bylaws> bylaws) {
        var adoption = new Operation.AdoptBylaws(TREASURY, bylaws);
        assertThat(town.perform(ledger, 1, adoption)).isEqualTo(Outcome.of(APPROVED));
        Outcome last = town.perform(ledger, 2, adoption);
        assertThat(last.verdict()).isEqualTo(APPROVED);
        return Constitution.pollOfTerm(last.created().orElseThrow());
    }

    private Verdict repeat(long officer, Optional<Bylaws> bylaws) {
        return perform(officer, new Operation.AdoptBylaws(TREASURY, bylaws));
    }

    /** With no election to wait for, and no voter who objects. */
    private void amend(Optional<Bylaws> bylaws) {
        propose(bylaws);
        town.run(ledger, HOUR_MILLIS);
        assertThat(repeat(1, bylaws)).isEqualTo(DONE);
    }

    private Constitution constitution() {
        return Town.read(ledger, new Query.OfEntry<>(Sorts.CONSTITUTION, TREASURY, true))
                .orElseThrow();
    }

    private Operation replacing(long voter, long poll, Integer... choices) {
        return new Operation.CastBallot(SPACE, poll, poll(poll).roll(), List.of(choices))
                .replacing(Town.read(ledger, new Query.OfEntry<>(Sorts.BALLOTS, SPACE, new PollKey(poll, voter)))
                        .orElseThrow());
    }

    private static Slate slate(long... officers) {
        return new Slate(TREASURY, Board.ofOfficers(AccessTest.trustees(officers), 2));
    }

    private long call(long roll, Slate slate) {
        return create(3, new Operation.CallElection(SPACE, roll, slate));
    }

    private long won(long roll, Slate slate) {
        long election = call(roll, slate);
        assertThat(List.of(vote(3, election, FOR), vote(4, election, FOR), vote(5, election, AGAINST)))
                .containsOnly(DONE);
        return election;
    }

    private Verdict seat(long election) {
        return perform(
                8,
                new Operation.SeatBoard(
                        SPACE, election, poll(election).election().orElseThrow().slate()));
    }

    private long offer(String name, long seconds) {
        return create(
                Town.STEWARD,
                new Operation.OfferAccount(NewKey.forEnrolment(Town.key(name)), seconds, OptionalLong.empty()));
    }

    private void close(long account) {
        perform(
                account,
                new Operation.Vote(
                        account,
                        new Motion.Grant(
                                new Mandate.Departure(Town.keyOf(account).publicKey(), OptionalInt.empty()))));
        assertThat(perform(account, new Depart(account, OptionalInt.empty()))).isEqualTo(DONE);
    }

    private long draw(long... accounts) {
        return create(
                CHAIR,
                new Operation.DrawRoll(
                        SPACE,
                        OptionalLong.empty(),
                        LongStream.of(accounts).boxed().toList(),
                        true));
    }

    private Operation opening(long roll, long quorum) {
        return opening(ROOF, roll, quorum);
    }

    private Operation opening(Question question, long roll, long quorum) {
        return new Operation.OpenPoll(SPACE, roll, question, quorum, town.nowMillis() + HOUR_MILLIS);
    }

    private long open(long roll) {
        return create(CHAIR, opening(roll, 2));
    }

    private Verdict vote(long voter, long poll, Integer... choices) {
        return perform(voter, new Operation.CastBallot(SPACE, poll, poll(poll).roll(), List.of(choices)));
    }

    private Verdict clear(long signer, long number) {
        return perform(signer, new Operation.ClearPoll(SPACE, number));
    }

    private Poll poll(long number) {
        return Town.read(ledger, new Query.OfEntry<>(Sorts.POLLS, SPACE, number))
                .orElseThrow();
    }

    private Action unsigned(long signer, PublicKey key, Operation operation) {
        return town.unsigned(signer, key, town.nextNumber(signer), Action.NO_EXPIRY, operation);
    }

    /** After a second, which has touches enough. */
    private void applyAll(Stream<Action> actions) {
        town.run(ledger, 1_000);
        ledger.certify(Town.certified(town.applyUnchecked(ledger, actions.toList())));
    }

    private long memoryOf(long account) {
        return Town.read(ledger, new Query.OfAccount(account))
                .orElseThrow()
                .usage()
                .of(Quota.MEMORY);
    }

    private long create(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).created().orElseThrow();
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }
}
