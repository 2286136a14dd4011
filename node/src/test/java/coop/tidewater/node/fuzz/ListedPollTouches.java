package coop.tidewater.node.fuzz;

import static coop.tidewater.node.fuzz.ListedTouches.at;
import static coop.tidewater.node.fuzz.ListedTouches.from;

import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.PollKey;
import coop.tidewater.protocol.poll.RollPage;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The {@link ListedTouches} of polls. A place that only another entry names, such as a new poll's, is counted though it cannot be fetched. */
final class ListedPollTouches {
    /** To look at so many accounts, or to remove so many entries, takes about as long as a touch. */
    private static final int ITEMS_PER_TOUCH = 4;

    private ListedPollTouches() {}

    public static List<Touch> of(long signer, Operation.InPolls operation) {
        long space = operation.space();
        return switch (operation) {
            case Operation.CastBallot ballot ->
                List.of(
                        at(Sorts.POLLS, space, ballot.poll()),
                        at(Sorts.VOTERS, space, RollPage.keyOf(ballot.roll(), signer)),
                        at(Sorts.BALLOTS, space, new PollKey(ballot.poll(), signer)));
            case Operation.DrawRoll part -> ofDrawing(part);
            case Operation.OpenPoll asked ->
                andFurther(
                        2,
                        space,
                        Stream.of(
                                at(Sorts.ROLLS, space, asked.roll()),
                                at(Sorts.QUESTIONS, space, asked.question().markFor(signer)),
                                at(Sorts.POLLS, space, Long.MAX_VALUE)));
            case Operation.CallElection asked ->
                andFurther(
                        1,
                        space,
                        Stream.concat(
                                ofBylaws(asked.slate().treasury(), space, asked.roll()),
                                Stream.of(
                                        at(Sorts.VOTERS, space, RollPage.keyOf(asked.roll(), signer)),
                                        at(Sorts.POLLS, space, Long.MAX_VALUE))));
            case Operation.SeatBoard(long _, long poll, Slate slate) ->
                andFurther(
                        3,
                        space,
                        Stream.of(
                                at(Sorts.POLLS, space, poll),
                                at(Sorts.BYLAWS, space, slate.treasury()),
                                at(Sorts.CONSTITUTION, slate.treasury(), true)));
            case Operation.ClearPoll(long _, long number) ->
                andFurther(
                        1 + Operation.ClearPoll.MAX_ENTRIES / ITEMS_PER_TOUCH,
                        space,
                        Stream.of(
                                at(Sorts.POLLS, space, number),
                                at(Sorts.ROLLS, space, number),
                                from(
                                        Sorts.VOTERS,
                                        space,
                                        () -> new PollKey(number, 0),
                                        Operation.ClearPoll.MAX_ENTRIES),
                                from(
                                        Sorts.BALLOTS,
                                        space,
                                        () -> new PollKey(number, 0),
                                        Operation.ClearPoll.MAX_ENTRIES)));
        };
    }

    /** The present bylaws have as many places as the new, and an amendment's poll besides. */
    public static Stream<Touch> of(long officer, Operation.AdoptBylaws asked) {
        long space = asked.bylaws().map(Bylaws::space).orElse(0L);
        long roll = asked.bylaws().map(Bylaws::roll).orElse(0L);
        return Stream.concat(
                Stream.of(at(Sorts.VOTERS, space, RollPage.keyOf(roll, officer)), at(Sorts.MORE_ROLES, officer, true)),
                andFurther(6, space, ofBylaws(asked.treasury(), space, roll)).stream());
    }

    private static Stream<Touch> ofBylaws(long treasury, long space, long roll) {
        return Stream.of(
                at(Sorts.CONSTITUTION, treasury, true),
                at(Sorts.BYLAWS, space, treasury),
                at(Sorts.ROLLS, space, roll));
    }

    private static List<Touch> ofDrawing(Operation.DrawRoll part) {
        long roll = part.roll().orElse(Long.MAX_VALUE);
        Stream<Touch> pages = part.accounts().stream()
                .map(account -> RollPage.keyOf(roll, account))
                .distinct()
                .map(key -> at(Sorts.VOTERS, part.space(), key));
        return andFurther(
                1 + part.accounts().size() / ITEMS_PER_TOUCH,
                part.space(),
                Stream.concat(Stream.of(at(Sorts.ROLLS, part.space(), roll)), pages));
    }

    private static List<Touch> andFurther(int count, long space, Stream<Touch> known) {
        return Stream.concat(known, Collections.nCopies(count, at(Sorts.POLL_COUNT, space, true)).stream())
                .toList();
    }
}
