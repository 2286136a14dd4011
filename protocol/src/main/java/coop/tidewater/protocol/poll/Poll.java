package coop.tidewater.protocol.poll;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.state.HasDeadlines;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A question and its tally, which is final in any block from the closing time on.
 *
 * @param convener who opened it, and answers for its memory and that of its ballots
 * @param voters how many are on its roll
 * @param quorum how many ballots it needs to be valid
 * @param closesMillis with every stall since it was opened. It is exact while the poll is open, but later stalls still add to it
 * @param announcedMillis when it was to close, as it was opened. It closes no earlier
 */
public record Poll(
        long convener,
        long roll,
        long voters,
        Question question,
        long quorum,
        long closesMillis,
        Optional<Contest> election,
        Optional<Amendment> amendment,
        Count count,
        long announcedMillis)
        implements HasDeadlines<Poll> {
    /** The longest that a question is open. */
    public static final Duration MAX_LENGTH = Duration.ofDays(366);

    /** For so long after it closes, an election that is won can be seated, or an amendment adopted. */
    public static final Duration SEATING = Duration.ofDays(14);

    /** For so long after it closes, nobody can clear its ballots from the state. */
    public static final Duration KEPT = Duration.ofDays(400);

    /**
     * What an election decides, and the treasury's {@link Constitution} when it was called.
     *
     * @param turn 0 if it was called before version 4
     */
    public record Contest(Slate slate, Bylaws bylaws, long term, long turn) {}

    /** What version 4 has added. It comes last, and is left out if it says nothing. */
    record Additions(long announcedMillis, long turn, Optional<Amendment> amendment) {
        private static final Codec<Additions> CODEC = Codec.of(Additions.class);

        static Additions none(long closesMillis) {
            return new Additions(closesMillis, 0, Optional.empty());
        }
    }

    /**
     * @param votes for each option
     * @param isClearing whether its ballots are being taken out of the state
     */
    public record Count(long ballots, List<Long> votes, boolean isClearing) {
        public static Count noneFor(Question question) {
            return new Count(0, Collections.nCopies(question.options().size(), 0L), false);
        }
    }

    public boolean isOpenAt(long timeMillis) {
        return timeMillis < closesMillis;
    }

    public boolean hasQuorum() {
        return count.ballots >= quorum;
    }

    /** Abstentions count against a slate, or one voter could elect it. */
    public boolean isWonAt(long timeMillis) {
        return election.isPresent()
                && !isOpenAt(timeMillis)
                && hasQuorum()
                && 2 * count.votes.getFirst() > count.ballots;
    }

    /** An amendment needs no quorum, so that a roll whose voters have gone can still be replaced. */
    public boolean isVotedDownAt(long timeMillis) {
        return amendment.isPresent() && !isOpenAt(timeMillis) && count.votes.getLast() > count.votes.getFirst();
    }

    public long seatingEndsMillis() {
        return closesMillis + SEATING.toMillis();
    }

    public long keptUntilMillis() {
        return closesMillis + (count.ballots == 0 ? 0 : KEPT.toMillis());
    }

    /** @param times 1 to count the ballot, or -1 to take it back */
    public Poll counting(BallotPaper ballot, int times) {
        var votes = new ArrayList<>(count.votes);
        ballot.choices().forEach(choice -> votes.set(choice, votes.get(choice) + times));
        return with(new Count(count.ballots + times, votes, false));
    }

    public Poll clearing() {
        return with(new Count(count.ballots, count.votes, true));
    }

    private Poll with(Count changed) {
        return new Poll(
                convener, roll, voters, question, quorum, closesMillis, election, amendment, changed, announcedMillis);
    }

    @Override
    public Poll putOff(long millis) {
        return new Poll(
                convener,
                roll,
                voters,
                question,
                quorum,
                closesMillis + millis,
                election,
                amendment,
                count,
                announcedMillis);
    }

    public static Poll decode(Decoder in) {
        long convener = in.varint();
        long roll = in.varint();
        long voters = in.varint();
        Question question = Question.decode(in);
        long quorum = in.varint();
        long closesMillis = in.varint();
        Optional<Contest> election = in.flag()
                ? Optional.of(new Contest(Slate.decode(in), Bylaws.decode(in), in.varint(), 0))
                : Optional.empty();
        var count = new Count(in.varint(), in.list(Question.MAX_OPTIONS, Decoder::varint), in.flag());
        boolean hasAdditions = in.remaining() > 0;
        Additions added = hasAdditions ? Additions.CODEC.decode(in) : Additions.none(closesMillis);
        require(hasAdditions != added.equals(Additions.none(closesMillis)), "a poll is padded");
        require(added.turn == 0 || election.isPresent(), "only an election has a turn");
        return new Poll(
                convener,
                roll,
                voters,
                question,
                quorum,
                closesMillis,
                election.map(contest -> new Contest(contest.slate, contest.bylaws, contest.term, added.turn)),
                added.amendment,
                count,
                added.announcedMillis);
    }

    public void encode(Encoder out) {
        question.encode(out.varint(convener).varint(roll).varint(voters));
        out.varint(quorum).varint(closesMillis).flag(election.isPresent());
        election.ifPresent(contest -> {
            contest.slate.encode(out);
            contest.bylaws.encode(out);
            out.varint(contest.term);
        });
        out.varint(count.ballots)
                .list(count.votes, (votes, into) -> into.varint(votes))
                .flag(count.isClearing);
        var added = new Additions(announcedMillis, election.map(Contest::turn).orElse(0L), amendment);
        if (!added.equals(Additions.none(closesMillis))) {
            Additions.CODEC.encode(added, out);
        }
    }
}
