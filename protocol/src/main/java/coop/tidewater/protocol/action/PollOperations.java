package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.poll.BallotPaper;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The operations by which members vote. They are named through {@link Operation}. */
public sealed interface PollOperations permits Operation {
    sealed interface InPolls extends Operation.InSpace {}

    /**
     * Adds accounts to a roll of the signer's, or without one begins another. It leaves out those that are not a person's.
     *
     * @param accounts ascending
     * @param isLast then the roll is fixed for good, and polls can use it
     */
    record DrawRoll(long space, OptionalLong roll, List<Long> accounts, boolean isLast) implements InPolls {
        static final Kind KIND = new Kind(
                120,
                in -> new DrawRoll(
                        in.varint(),
                        in.flag() ? OptionalLong.of(in.varint()) : OptionalLong.empty(),
                        in.packedList(DrawRoll.MAX_ACCOUNTS, Decoder::varint),
                        in.flag()),
                Funding.BUSINESS,
                Retry.ADDS,
                Creates.ROLL);

        public static final int MAX_ACCOUNTS = 1_024;

        public DrawRoll {
            require(
                    accounts.size() <= MAX_ACCOUNTS && ascend(accounts),
                    "a part of a roll has at most 1,024 accounts, ascending");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space).flag(roll.isPresent());
            roll.ifPresent(out::varint);
            out.list(accounts, (account, into) -> into.varint(account)).flag(isLast);
        }
    }

    /** Puts a question to a roll. Operators can read it, and it can never be erased. */
    record OpenPoll(long space, long roll, Question question, long quorum, long closesMillis) implements InPolls {
        static final Kind KIND = new Kind(
                121,
                in -> new OpenPoll(in.varint(), in.varint(), Question.decode(in), in.varint(), in.varint()),
                Funding.PERSONAL,
                Retry.ADDS,
                Creates.POLL);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            question.encode(out.varint(space).varint(roll));
            out.varint(quorum).varint(closesMillis);
        }
    }

    /**
     * @param roll the poll's, so that a node can fetch the voter's page of it ahead
     * @param replaces the {@linkplain BallotPaper#mark mark} of the voter's ballot, if there is one
     */
    record CastBallot(long space, long poll, long roll, List<Integer> choices, OptionalLong replaces)
            implements InPolls {
        static final Kind KIND = new Kind(122, in -> decode(in, false), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);
        static final Kind REPLACING =
                new Kind(128, in -> decode(in, true), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        public CastBallot {
            require(ascend(choices), "a ballot's choices ascend, and none comes twice");
        }

        /** A voter's first. */
        public CastBallot(long space, long poll, long roll, List<Integer> choices) {
            this(space, poll, roll, choices, OptionalLong.empty());
        }

        public CastBallot replacing(BallotPaper earlier) {
            return new CastBallot(space, poll, roll, choices, OptionalLong.of(earlier.mark()));
        }

        private static CastBallot decode(Decoder in, boolean isReplacing) {
            return new CastBallot(
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    BallotPaper.decodeChoices(in),
                    isReplacing ? OptionalLong.of(in.fixed64()) : OptionalLong.empty());
        }

        @Override
        public Kind kind() {
            return replaces.isPresent() ? REPLACING : KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            BallotPaper.encodeChoices(choices, out.varint(space).varint(poll).varint(roll));
            replaces.ifPresent(out::fixed64);
        }
    }

    /** Anybody on the roll that a treasury's bylaws name opens a poll on a slate. The bylaws give its quorum and its length. */
    record CallElection(long space, long roll, Slate slate) implements InPolls {
        static final Kind KIND = new Kind(
                123,
                in -> new CallElection(in.varint(), in.varint(), Slate.decode(in)),
                Funding.PERSONAL,
                Retry.ADDS,
                Creates.POLL);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            slate.encode(out.varint(space).varint(roll));
        }
    }

    /** Anybody carries out an election that is won. It repeats the slate, so that its receipt alone proves who took office. */
    record SeatBoard(long space, long poll, Slate slate) implements InPolls {
        static final Kind KIND = new Kind(
                124,
                in -> new SeatBoard(in.varint(), in.varint(), Slate.decode(in)),
                Funding.ESSENTIAL,
                Retry.LASTS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            slate.encode(out.varint(space).varint(poll));
        }
    }

    /**
     * Takes a part of the signer's old poll or unused roll out of the state, and with the last part gives its memory back.
     *
     * @param number of either, since a space's rolls and polls are numbered together
     */
    record ClearPoll(long space, long number) implements InPolls {
        static final Kind KIND = new Kind(
                125, in -> new ClearPoll(in.varint(), in.varint()), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        public static final int MAX_ENTRIES = 1_024;

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(space).varint(number);
        }
    }

    /**
     * An officer approves a treasury's bylaws, or their end. It is <em>done</em> only once they are in force, and <em>approved</em> before.
     *
     * <p>A quorum of officers adopts the first bylaws. After that it can only open a poll of the present roll, which the outcome
     * gives as a {@linkplain coop.tidewater.protocol.poll.Constitution#termOf term}. Unless that votes the amendment down, any officer then adopts it by the same operation.
     */
    record AdoptBylaws(long treasury, Optional<Bylaws> bylaws) implements Operation {
        static final Kind KIND = new Kind(
                126,
                in -> new AdoptBylaws(in.varint(), Bylaws.decodeIfAny(in)),
                Funding.PERSONAL,
                Retry.SETS,
                Creates.POLL);

        @Override
        public Subject subject(long signer) {
            return new Subject.AnAccount(treasury);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            Bylaws.encodeIfAny(bylaws, out.varint(treasury));
        }
    }

    private static boolean ascend(List<? extends Number> numbers) {
        return IntStream.range(1, numbers.size())
                .allMatch(
                        at -> numbers.get(at - 1).longValue() < numbers.get(at).longValue());
    }
}
