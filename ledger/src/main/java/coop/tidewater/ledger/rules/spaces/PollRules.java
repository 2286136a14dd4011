package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.protocol.access.Electorate;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Space;
import java.util.Optional;
import java.util.function.Supplier;

/** Who may hold a poll in a space. Only the roll says who votes, so no moderator can silence a voter. */
public final class PollRules {
    private final Records records;
    private final Memberships members;
    private final RollRules rolls;
    private final PollBook polls;
    private final BylawsRules bylaws;
    private final ElectionRules elections;

    public PollRules(
            Records records, Trees trees, Meter meter, Memberships members, AccessRules access, Electorate electorate) {
        this.records = records;
        this.members = members;
        this.rolls = new RollRules(records, trees, meter, members, electorate.timeMillis());
        this.polls = new PollBook(trees, meter, rolls, electorate.timeMillis());
        var constitutions = new ConstitutionBook(records, trees, meter, rolls, electorate.timeMillis());
        this.bylaws = new BylawsRules(records, meter, members, rolls, polls, constitutions, access, electorate);
        this.elections = new ElectionRules(trees, rolls, polls, constitutions, access, electorate);
    }

    public Outcome perform(ActingAccount signer, Operation.InPolls operation) {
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

    public Outcome adopt(ActingAccount officer, Operation.AdoptBylaws asked) {
        return bylaws.adopt(officer, asked.treasury(), asked.bylaws());
    }

    private Outcome asMember(ActingAccount signer, long space, Supplier<Outcome> rule) {
        return members.isIn(signer.number(), space) ? rule.get() : Outcome.of(Verdict.NOT_IN_SPACE);
    }
}
