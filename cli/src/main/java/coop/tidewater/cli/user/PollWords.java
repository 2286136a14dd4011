package coop.tidewater.cli.user;

import coop.tidewater.client.AccountName;
import coop.tidewater.client.TallyProof;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.poll.Amendment;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Constitution;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.Slate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Says in plain words what a poll asks, and where it stands. */
public final class PollWords {
    public static final String OPEN_BALLOTS =
            "Ballots are open: whoever can read the space, and every operator, sees how each account has voted.";

    private PollWords() {}

    static String of(Operation.InPolls operation) {
        String deed = switch (operation) {
            case Operation.DrawRoll part -> "names " + part.accounts().size() + " accounts for a roll";
            case Operation.OpenPoll asked ->
                "opens the poll \"" + Words.harmless(asked.question().text()) + "\"";
            case Operation.CastBallot ballot ->
                (ballot.choices().isEmpty()
                                ? "abstains"
                                : "votes for option "
                                        + ballot.choices().stream()
                                                .map(choice -> String.valueOf(choice + 1))
                                                .collect(Collectors.joining(", ")))
                        + (ballot.replaces().isPresent() ? " instead," : "") + " on poll " + ballot.poll();
            case Operation.CallElection asked -> "calls an election of " + of(asked.slate()) + ",";
            case Operation.SeatBoard asked -> "seats " + of(asked.slate()) + ", by poll " + asked.poll();
            case Operation.ClearPoll asked -> "clears the poll or roll " + asked.number();
        };
        return deed + " in space " + operation.space();
    }

    public static String of(Optional<Bylaws> bylaws) {
        return bylaws.map(
                        given -> "have its officers elected by roll %d of space %d, in polls of %s with a quorum of %,d"
                                .formatted(
                                        given.roll(),
                                        given.space(),
                                        Words.span(Duration.ofSeconds(given.seconds())),
                                        given.quorum()))
                .orElse("hold no more elections");
    }

    /** An earlier board may have left either behind, in a space that this one cannot read. */
    public static List<String> linesOf(Constitution constitution, long timeMillis) {
        var lines = new ArrayList<String>();
        if (constitution.bylaws().isPresent()) {
            lines.add("is to " + of(constitution.bylaws()));
        }
        constitution
                .amendmentAt(timeMillis)
                .ifPresent(proposed -> lines.add(
                        "has put an AMENDMENT to those voters in poll %d: to %s. Unless they vote it down, an officer can adopt it from %s until %s"
                                .formatted(
                                        proposed.poll(),
                                        of(proposed.bylaws()),
                                        Words.time(proposed.dueMillis()),
                                        Words.time(proposed.lapsesMillis()))));
        if (constitution.isContestedAt(timeMillis)) {
            lines.add(
                    "has had an ELECTION called. Unless that is lost or seated already, it can replace the officers until "
                            + Words.time(constitution.busyUntilMillis()));
        }
        return lines;
    }

    private static String of(Slate slate) {
        return AccessWords.of(slate.board()) + ", for the treasury " + AccountName.of(slate.treasury());
    }

    private static String of(Amendment amendment) {
        return "an AMENDMENT: the treasury " + AccountName.of(amendment.treasury()) + " is to " + of(amendment.bylaws())
                + ", unless more vote against than for";
    }

    public static String of(long number, Roll roll) {
        return "Roll %d: %,d voters, drawn up by %s; %s"
                .formatted(number, roll.size(), AccountName.of(roll.keeper()), Words.of(roll.stage()));
    }

    /** The kind comes before any words of the convener's, so that no question can pass for an election, or hide one. */
    public static String headline(long number, Poll poll, long timeMillis) {
        return "Poll %d, %s. %s"
                .formatted(
                        number,
                        poll.election()
                                .map(contest -> "an ELECTION of " + of(contest.slate()))
                                .or(() -> poll.amendment().map(PollWords::of))
                                .orElse("a question: \""
                                        + Words.harmless(poll.question().text()) + "\""),
                        standing(poll, timeMillis));
    }

    private static String standing(Poll poll, long timeMillis) {
        if (poll.isOpenAt(timeMillis)) {
            return "Open until " + Words.time(poll.closesMillis()) + ", so the tally is NOT final.";
        }
        String closed = "Closed " + (poll.closesMillis() == poll.announcedMillis() ? "at " : "no earlier than ")
                + Words.time(poll.announcedMillis());
        if (poll.amendment().isPresent()) {
            return closed + (poll.isVotedDownAt(timeMillis) ? ". It was voted down." : ". It was not voted down.");
        }
        return closed
                + (poll.hasQuorum() ? ", with its quorum." : ", WITHOUT its quorum.")
                + (poll.election().isEmpty()
                        ? ""
                        : poll.isWonAt(timeMillis) ? " The slate has won." : " The slate has lost.");
    }

    public static String of(TallyProof proved) {
        Poll poll = proved.poll();
        var lines = new ArrayList<>(
                List.of(headline(proved.number(), poll, proved.asOf().timeMillis())));
        for (int place = 0; place < poll.question().options().size(); place++) {
            lines.add("  %d. %s: %,d"
                    .formatted(
                            place + 1,
                            Words.harmless(poll.question().options().get(place)),
                            poll.count().votes().get(place)));
        }
        lines.add("%,d of the %,d voters on roll %d have voted, each for up to %d. The quorum is %,d."
                .formatted(
                        poll.count().ballots(),
                        poll.voters(),
                        poll.roll(),
                        poll.question().mostChoices(),
                        poll.quorum()));
        lines.add("%s opened it in space %d (proved at %s)."
                .formatted(AccountName.of(poll.convener()), proved.space(), Session.asOf(proved.asOf())));
        return String.join("\n", lines);
    }
}
