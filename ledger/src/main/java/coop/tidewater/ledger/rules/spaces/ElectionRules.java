package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;

/**
 * How members replace a treasury's officers. No one person can: the bylaws give the roll, the quorum and the length, whoever calls an
 * election chooses only the slate, and that needs more than half of at least two ballots.
 */
record ElectionRules(
        Trees trees,
        RollRules rolls,
        PollBook polls,
        ConstitutionBook constitutions,
        AccessRules accessRules,
        Electorate electorate) {
    Outcome call(ActingAccount voter, Operation.CallElection asked) {
        Slate slate = asked.slate();
        Constitution constitution =
                trees.of(Sorts.BYLAWS, asked.space()).get(slate.treasury()).orElse(Constitution.NONE);
        Bylaws bylaws = constitution.bylaws().orElse(null);
        if (bylaws == null
                || bylaws.roll() != asked.roll()
                || !electorate.accessOf(slate.treasury()).board().areOfficers()) {
            return Outcome.of(Verdict.NO_BYLAWS);
        }
        if (!rolls.entitles(asked.space(), asked.roll(), voter)) {
            return Outcome.of(Verdict.NOT_ON_ROLL);
        }
        if (!slate.board().trustees().stream().allMatch(electorate::isFirstKey)) {
            return Outcome.of(Verdict.UNFIT_CHANGE);
        }
        long closesMillis = Math.max(electorate.timeMillis() + 1000 * bylaws.seconds(), constitution.notBeforeMillis());
        Poll election = polls.pollOf(
                voter.number(),
                new Operation.OpenPoll(
                        asked.space(), asked.roll(), Question.OF_ELECTION, bylaws.quorum(), closesMillis),
                Optional.of(new Poll.Contest(slate, bylaws, constitution.term(), constitution.nextTurn())),
                Optional.empty());
        Outcome outcome = polls.add(asked.space(), election);
        if (outcome.succeeded()) {
            constitutions.write(slate.treasury(), constitution.calling(election, electorate.timeMillis()));
        }
        return outcome;
    }

    Verdict seat(Operation.SeatBoard asked) {
        Optional<Poll> poll = polls.find(asked.space(), asked.poll());
        Poll.Contest contest = poll.flatMap(Poll::election).orElse(null);
        if (contest == null || !contest.slate().equals(asked.slate())) {
            return Verdict.NO_SUCH_POLL;
        }
        long treasury = asked.slate().treasury();
        Constitution constitution = constitutions.of(treasury);
        if (!poll.orElseThrow().isWonAt(electorate.timeMillis())
                || electorate.timeMillis() >= poll.orElseThrow().seatingEndsMillis()
                || !constitution.lets(
                        asked.space(), asked.poll(), contest, seated -> polls.find(asked.space(), seated))) {
            return Verdict.NOT_ELECTED;
        }
        accessRules.storePrepaid(
                treasury,
                electorate.accessOf(treasury).underElected(asked.slate().board()));
        constitutions.write(treasury, constitution.seating(asked.space(), asked.poll(), contest));
        return Verdict.DONE;
    }

    /** Bylaws that have ended may have been kept only for this election. */
    Verdict clear(long signer, long space, long number) {
        Optional<Long> treasury = polls.find(space, number)
                .flatMap(Poll::election)
                .map(contest -> contest.slate().treasury());
        Verdict verdict = polls.clear(signer, space, number);
        if (verdict == Verdict.DONE && treasury.isPresent()) {
            constitutions
                    .find(treasury.get())
                    .filter(kept -> kept.bylaws().isEmpty())
                    .ifPresent(ended -> constitutions.write(treasury.get(), ended));
        }
        return verdict;
    }
}
