package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.poll.Amendment;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Roll;
import java.util.Optional;
import java.util.OptionalLong;

/** Who elects a treasury's officers. They adopt the first bylaws alone, and can change those only if the voters let them. */
record BylawsRules(
        Records records,
        Meter meter,
        Memberships members,
        RollRules rolls,
        PollBook polls,
        ConstitutionBook constitutions,
        AccessRules accessRules,
        Electorate electorate) {
    Outcome adopt(ActingAccount officer, long treasury, Optional<Bylaws> wanted) {
        Verdict verdict = check(officer, treasury, wanted);
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        Constitution constitution = constitutions.of(treasury);
        // A vote for what holds already would stay, and let fewer than a quorum bring that back.
        if (constitution.bylaws().equals(wanted)) {
            constitutions.write(treasury, constitution);
            return Outcome.DONE;
        }
        if (constitution.bylaws().isPresent()) {
            return amend(officer, new Amendment(treasury, wanted), constitution);
        }
        verdict = approve(officer, treasury, wanted);
        if (verdict == Verdict.DONE) {
            constitutions.write(treasury, constitution.amended(wanted));
        }
        return Outcome.of(verdict);
    }

    private Outcome amend(ActingAccount officer, Amendment amendment, Constitution constitution) {
        long space = constitution.bylaws().orElseThrow().space();
        long nowMillis = electorate.timeMillis();
        Optional<Constitution.Proposed> standing = constitution
                .amendmentAt(nowMillis)
                .filter(proposed -> proposed.bylaws().equals(amendment.bylaws()))
                // A poll can be cleared so soon only if it has no ballots.
                .filter(proposed -> polls.find(space, proposed.poll())
                        .filter(poll -> poll.isVotedDownAt(nowMillis))
                        .isEmpty());
        if (standing.isEmpty()) {
            return propose(officer, amendment, constitution);
        }
        if (nowMillis < standing.get().dueMillis()) {
            return askedIn(space, standing.get().poll());
        }
        constitutions.write(amendment.treasury(), constitution.amended(amendment.bylaws()));
        endApprovals(amendment.treasury());
        return Outcome.DONE;
    }

    /** The officer who makes the quorum is the poll's convener. */
    private Outcome propose(ActingAccount officer, Amendment amendment, Constitution constitution) {
        Bylaws present = constitution.bylaws().orElseThrow();
        long closesMillis = electorate.timeMillis() + 1000 * present.seconds();
        Poll poll = polls.pollOf(
                officer.number(),
                new Operation.OpenPoll(present.space(), present.roll(), Question.OF_AMENDMENT, 0, closesMillis),
                Optional.empty(),
                Optional.of(amendment));
        if (!meter.limitsOf(officer.account()).allow(Prices.of(poll))) {
            return Outcome.of(Verdict.OVER_BUDGET);
        }
        Verdict verdict = approve(officer, amendment.treasury(), amendment.bylaws());
        if (verdict != Verdict.DONE) {
            return Outcome.of(verdict);
        }
        long number = polls.addPrepaid(present.space(), poll);
        constitutions.write(
                amendment.treasury(),
                constitution.proposing(number, amendment.bylaws(), closesMillis, electorate.timeMillis()));
        return askedIn(present.space(), number);
    }

    /** The outcome names the poll's space, which the action does not, so that it can be chained there. */
    private static Outcome askedIn(long space, long poll) {
        return new Outcome(Verdict.APPROVED, OptionalLong.of(Constitution.termOf(space, poll)));
    }

    /** It is <em>done</em> if that makes the quorum. */
    private Verdict approve(ActingAccount officer, long treasury, Optional<Bylaws> bylaws) {
        Verdict verdict = accessRules.approve(officer, treasury, new Motion.OfBylaws(bylaws));
        if (verdict == Verdict.DONE) {
            endApprovals(treasury);
        }
        return verdict;
    }

    private void endApprovals(long treasury) {
        Access access = electorate.accessOf(treasury);
        accessRules.storePrepaid(
                treasury,
                access.withVotes(access.votes().stream()
                        .filter(vote -> !(vote.motion() instanceof Motion.OfBylaws))
                        .toList()));
    }

    private Verdict check(ActingAccount officer, long treasury, Optional<Bylaws> wanted) {
        if (records.accounts().get(treasury).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = electorate.accessOf(treasury);
        if (!access.board().areOfficers() || access.board().placeOf(officer.number()) < 0) {
            return Verdict.NO_VOTE;
        }
        if (access.isLocked()) {
            return Verdict.PAYER_LOCKED;
        }
        return wanted.map(bylaws -> checkTerms(officer, treasury, bylaws)).orElse(Verdict.DONE);
    }

    private Verdict checkTerms(ActingAccount officer, long treasury, Bylaws bylaws) {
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
        boolean hasRoom = constitutions.find(treasury).isPresent()
                || meter.limitsOf(records.accounts().get(treasury).orElseThrow())
                        .allow(Prices.BYLAWS_BYTES);
        return hasRoom ? Verdict.DONE : Verdict.OVER_BUDGET;
    }
}
