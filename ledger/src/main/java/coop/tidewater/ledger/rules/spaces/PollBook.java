package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.poll.Amendment;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;
import java.util.OptionalLong;

/** Opening polls, counting ballots, and clearing both. */
public record PollBook(Trees trees, Meter meter, RollRules rolls, long timeMillis) {
    Outcome open(long convener, Operation.OpenPoll asked) {
        Roll roll = rolls.find(asked.space(), asked.roll(), Roll.Stage.FIXED).orElse(null);
        if (roll == null) {
            return Outcome.of(Verdict.NO_SUCH_ROLL);
        }
        long lengthMillis = asked.closesMillis() - timeMillis;
        if (asked.quorum() > roll.size() || lengthMillis <= 0 || lengthMillis > Poll.MAX_LENGTH.toMillis()) {
            return Outcome.of(Verdict.UNFIT_POLL);
        }
        Entries<Long, Long> questions = trees.of(Sorts.QUESTIONS, asked.space());
        long mark = asked.question().markFor(convener);
        if (questions
                .get(mark)
                .flatMap(last -> find(asked.space(), last))
                .filter(last -> last.isOpenAt(timeMillis))
                .isPresent()) {
            return Outcome.of(Verdict.ALREADY_OPEN);
        }
        Outcome outcome = add(asked.space(), pollOf(convener, asked, Optional.empty(), Optional.empty()));
        outcome.created().ifPresent(number -> questions.put(mark, number));
        return outcome;
    }

    /** For terms that are known to fit a fixed roll. */
    Poll pollOf(
            long convener, Operation.OpenPoll terms, Optional<Poll.Contest> election, Optional<Amendment> amendment) {
        return new Poll(
                convener,
                terms.roll(),
                rolls.find(terms.space(), terms.roll(), Roll.Stage.FIXED)
                        .orElseThrow()
                        .size(),
                terms.question(),
                terms.quorum(),
                terms.closesMillis(),
                election,
                amendment,
                Poll.Count.noneFor(terms.question()),
                terms.closesMillis());
    }

    Optional<Poll> find(long space, long number) {
        return trees.of(Sorts.POLLS, space).get(number);
    }

    Outcome add(long space, Poll poll) {
        if (!meter.tryToHold(poll.convener(), Prices.of(poll))) {
            return Outcome.of(Verdict.OVER_BUDGET);
        }
        return Outcome.creating(put(space, poll));
    }

    /** For a convener whose room is seen to. */
    long addPrepaid(long space, Poll poll) {
        meter.hold(poll.convener(), Prices.of(poll));
        return put(space, poll);
    }

    private long put(long space, Poll poll) {
        long number = rolls.takeNumber(space);
        trees.of(Sorts.POLLS, space).put(number, poll);
        rolls.addUses(space, poll.roll(), 1);
        return number;
    }

    Verdict cast(ActingAccount voter, Operation.CastBallot ballot) {
        Entries<Long, Poll> polls = trees.of(Sorts.POLLS, ballot.space());
        Poll poll = polls.get(ballot.poll()).orElse(null);
        if (poll == null || poll.roll() != ballot.roll()) {
            return Verdict.NO_SUCH_POLL;
        }
        // This comes first, so that no stranger learns more of a poll from a verdict.
        if (!rolls.entitles(ballot.space(), poll.roll(), voter)) {
            return Verdict.NOT_ON_ROLL;
        }
        if (!poll.isOpenAt(timeMillis)) {
            return Verdict.POLL_CLOSED;
        }
        if (!poll.question().allows(ballot.choices())) {
            return Verdict.UNFIT_POLL;
        }
        Entries<PollKey, BallotPaper> ballots = trees.of(Sorts.BALLOTS, ballot.space());
        var key = new PollKey(ballot.poll(), voter.number());
        Optional<BallotPaper> earlier = ballots.get(key);
        if (earlier.isPresent()
                && !ballot.replaces().equals(OptionalLong.of(earlier.get().mark()))) {
            return Verdict.ALREADY_VOTED;
        }
        var paper = new BallotPaper(ballot.choices(), voter.actionId().first());
        ballots.put(key, paper);
        polls.put(
                ballot.poll(),
                earlier.map(replaced -> poll.counting(replaced, -1))
                        .orElse(poll)
                        .counting(paper, 1));
        return Verdict.DONE;
    }

    public Verdict clear(long signer, long space, long number) {
        Entries<Long, Poll> polls = trees.of(Sorts.POLLS, space);
        Poll poll = polls.get(number).orElse(null);
        if (poll == null) {
            return trees.of(Sorts.ROLLS, space)
                    .get(number)
                    .map(roll -> rolls.clear(signer, space, number, roll))
                    .orElse(Verdict.NO_SUCH_POLL);
        }
        if (poll.convener() != signer || timeMillis < poll.keptUntilMillis()) {
            return Verdict.STILL_KEPT;
        }
        if (RollRules.removeSome(trees.of(Sorts.BALLOTS, space), number) == Operation.ClearPoll.MAX_ENTRIES) {
            polls.put(number, poll.clearing());
        } else {
            polls.remove(number);
            Entries<Long, Long> questions = trees.of(Sorts.QUESTIONS, space);
            long mark = poll.question().markFor(signer);
            if (questions.get(mark).equals(Optional.of(number))) {
                questions.remove(mark);
            }
            rolls.addUses(space, poll.roll(), -1);
            meter.hold(signer, -Prices.of(poll));
        }
        return Verdict.DONE;
    }
}
