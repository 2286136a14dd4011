package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.rules.spaces.Memberships;
import coop.tidewater.ledger.rules.spaces.PollBook;
import coop.tidewater.ledger.rules.spaces.RollRules;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;

/**
 * How members replace a treasury's officers. No one person can: a quorum of officers has adopted the roll, the quorum and the length,
 * whoever calls an election chooses only the slate, and that needs more than half of at least two ballots.
 */
public record ElectionRules(
        Records records,
        Trees trees,
        Meter meter,
        Memberships members,
        RollRules rolls,
        PollBook polls,
        AccessRules accessRules,
        Electorate electorate) {
    public Verdict adopt(ActingAccount officer, long treasury, Optional<Bylaws> bylaws) {
        if (!trees.hasAccount(treasury)) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = electorate.accessOf(treasury);
        if (!access.board().areOfficers() || access.board().placeOf(officer.number()) < 0) {
            return Verdict.NO_VOTE;
        }
        if (access.isLocked()) {
            return Verdict.PAYER_LOCKED;
        }
        Verdict verdict = bylaws.map(given -> check(officer, treasury, given)).orElse(Verdict.DONE);
        // A vote for what holds already would stay, and let fewer than a quorum bring that back.
        boolean holds = constitutionOf(treasury).flatMap(Constitution::bylaws).equals(bylaws);
        if (verdict == Verdict.DONE && !holds) {
            verdict = approve(officer, treasury, bylaws);
        }
        if (verdict == Verdict.DONE) {
            write(treasury, constitutionOf(treasury).orElse(Constitution.NONE).amended(bylaws));
        }
        return verdict;
    }

    /** Once bylaws are carried, the votes for any others end. */
    private Verdict approve(ActingAccount officer, long treasury, Optional<Bylaws> bylaws) {
        Verdict verdict = accessRules.approve(officer, treasury, new Motion.OfBylaws(bylaws));
        if (verdict == Verdict.DONE) {
            Access access = electorate.accessOf(treasury);
            accessRules.storePrepaid(
                    treasury,
                    access.withVotes(access.votes().stream()
                            .filter(vote -> !(vote.motion() instanceof Motion.OfBylaws))
                            .toList()));
        }
        return verdict;
    }

    /** Bylaws that have ended may have been kept only for this election. */
    public Verdict clear(long signer, long space, long number) {
        Optional<Long> treasury = trees.of(Sorts.POLLS, space)
                .get(number)
                .flatMap(Poll::election)
                .map(contest -> contest.slate().treasury());
        Verdict verdict = polls.clear(signer, space, number);
        if (verdict == Verdict.DONE && treasury.isPresent()) {
            constitutionOf(treasury.get())
                    .filter(kept -> kept.bylaws().isEmpty())
                    .ifPresent(ended -> write(treasury.get(), ended));
        }
        return verdict;
    }

    private Verdict check(ActingAccount officer, long treasury, Bylaws bylaws) {
        long space = bylaws.space();
        // This comes first, so that no stranger learns of a roll from a verdict.
        if (records.spaces().get(space).isEmpty()
                || !(members.isIn(officer.number(), space) || rolls.entitles(space, bylaws.roll(), officer))) {
            return Verdict.NOT_IN_SPACE;
        }
        Optional<Roll> roll = rolls.find(space, bylaws.roll(), Roll.Stage.FIXED);
        if (roll.isEmpty()) {
            return Verdict.NO_SUCH_ROLL;
        }
        if (bylaws.quorum() > roll.get().size()) {
            return Verdict.UNFIT_POLL;
        }
        boolean hasRoom = constitutionOf(treasury).isPresent()
                || meter.limitsOf(records.accounts().get(treasury).orElseThrow())
                        .allow(Prices.BYLAWS_BYTES);
        return hasRoom ? Verdict.DONE : Verdict.OVER_BUDGET;
    }

    public Outcome call(ActingAccount voter, Operation.CallElection asked) {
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
        // Each change of bylaws can put the next election off further, and no later board could stop one that is
        // called.
        if (closesMillis - electorate.timeMillis() > Bylaws.MAX_LENGTH.toMillis()) {
            return Outcome.of(Verdict.UNFIT_POLL);
        }
        Outcome outcome = polls.add(
                voter.number(),
                new Operation.OpenPoll(
                        asked.space(), asked.roll(), Question.OF_ELECTION, bylaws.quorum(), closesMillis),
                Optional.of(new Poll.Contest(slate, bylaws, constitution.term())));
        outcome.created()
                .ifPresent(number -> write(
                        slate.treasury(),
                        constitution.calling(
                                trees.of(Sorts.POLLS, asked.space()).get(number).orElseThrow())));
        return outcome;
    }

    public Verdict seat(Operation.SeatBoard asked) {
        Optional<Poll> poll = trees.of(Sorts.POLLS, asked.space()).get(asked.poll());
        Poll.Contest contest = poll.flatMap(Poll::election).orElse(null);
        if (contest == null || !contest.slate().equals(asked.slate())) {
            return Verdict.NO_SUCH_POLL;
        }
        long treasury = asked.slate().treasury();
        long nowMillis = electorate.timeMillis();
        Constitution constitution = constitutionOf(treasury).orElse(Constitution.NONE);
        if (!poll.orElseThrow().isWonAt(nowMillis)
                || nowMillis >= poll.orElseThrow().seatingEndsMillis()
                || (contest.term() != constitution.term() && !followsTheSeated(asked, contest, constitution.term()))) {
            return Verdict.NOT_ELECTED;
        }
        accessRules.storePrepaid(
                treasury,
                electorate.accessOf(treasury).underElected(asked.slate().board()));
        long term = Constitution.termOf(asked.space(), asked.poll());
        write(treasury, constitution.seatingUnder(contest.bylaws(), term));
        return Verdict.DONE;
    }

    /** The same voters' later word stands. Or a board would keep an old victory unseated, to void the election that it is losing. */
    private boolean followsTheSeated(Operation.SeatBoard asked, Poll.Contest contest, long term) {
        long seated = term - Constitution.termOf(asked.space(), 0);
        return seated >= 0
                && seated < asked.poll()
                && trees.of(Sorts.POLLS, asked.space())
                        .get(seated)
                        .flatMap(Poll::election)
                        .filter(earlier -> earlier.bylaws().equals(contest.bylaws()))
                        .isPresent();
    }

    /** In the treasury's tree, and in that of the space for the voters. Without bylaws it is kept only while an election needs its term. */
    private void write(long treasury, Constitution changed) {
        Optional<Constitution> before = constitutionOf(treasury);
        Optional<Constitution> after = Optional.of(changed)
                .filter(kept -> kept.bylaws().isPresent() || kept.busyUntilMillis() > electorate.timeMillis());
        before.flatMap(Constitution::bylaws).ifPresent(old -> {
            trees.of(Sorts.BYLAWS, old.space()).remove(treasury);
            rolls.addUses(old.space(), old.roll(), -1);
        });
        changed.bylaws().ifPresent(next -> {
            trees.of(Sorts.BYLAWS, next.space()).put(treasury, changed);
            rolls.addUses(next.space(), next.roll(), 1);
        });
        trees.of(Sorts.CONSTITUTION, treasury).set(true, after);
        // It was charged by the board in its record. A motion that has come due is priced when it is written down.
        Board board = records.accounts()
                .get(treasury)
                .flatMap(Account::extended)
                .map(Access::board)
                .orElse(Board.NONE);
        meter.hold(treasury, Prices.of(after, board) - Prices.of(before, board));
    }

    private Optional<Constitution> constitutionOf(long treasury) {
        return trees.of(Sorts.CONSTITUTION, treasury).get(true);
    }
}
