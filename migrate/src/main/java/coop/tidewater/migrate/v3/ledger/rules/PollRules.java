package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.access.Electorate;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.Outcome;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.state.Space;
import java.util.Optional;
import java.util.function.Supplier;

/** Who may hold a poll in a space. Only the roll says who votes, so no moderator can silence a voter. */
final class PollRules {
    private final Records records;
    private final Memberships members;
    private final RollRules rolls;
    private final PollBook polls;
    private final ElectionRules elections;

    PollRules(
            Records records, Trees trees, Meter meter, Memberships members, AccessRules access, Electorate electorate) {
        this.records = records;
        this.members = members;
        this.rolls = new RollRules(records, trees, meter, electorate.timeMillis());
        this.polls = new PollBook(trees, meter, rolls, electorate.timeMillis());
        this.elections = new ElectionRules(records, trees, meter, members, rolls, polls, access, electorate);
    }

    Outcome perform(ActingAccount signer, Operation.InPolls operation) {
        Optional<Space> found = records.spaces().get(operation.space());
        if (found.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_SPACE);
        }
        // Nodes count the ballots, and must read nothing of a closed space.
        if (found.get().secrecy().isPresent()) {
            return Outcome.of(Verdict.WRONG_SEAL);
        }
        return switch (operation) {
            case Operation.DrawRoll part -> asMember(signer, part.space(), () -> rolls.draw(signer.number(), part));
            case Operation.OpenPoll asked -> asMember(signer, asked.space(), () -> polls.open(signer.number(), asked));
            case Operation.CastBallot ballot -> Outcome.of(polls.cast(signer, ballot));
            case Operation.CallElection asked -> elections.call(signer, asked);
            case Operation.SeatBoard asked -> Outcome.of(elections.seat(asked));
            case Operation.ClearPoll(long space, long number) ->
                Outcome.of(elections.clear(signer.number(), space, number));
        };
    }

    Verdict adopt(ActingAccount officer, Operation.AdoptBylaws asked) {
        return elections.adopt(officer, asked.treasury(), asked.bylaws());
    }

    private Outcome asMember(ActingAccount signer, long space, Supplier<Outcome> rule) {
        return members.isIn(signer.number(), space) ? rule.get() : Outcome.of(Verdict.NOT_IN_SPACE);
    }
}
