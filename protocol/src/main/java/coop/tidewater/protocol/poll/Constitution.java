package coop.tidewater.protocol.poll;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.state.HasDeadlines;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * A treasury's bylaws, and where its elections stand. They close, and can be seated, only in the order of their calls.
 *
 * @param term names the election that was last seated. Version 2 only counted them
 * @param busyUntilMillis when the last of its elections can no longer be seated
 * @param notBeforeMillis no further election closes earlier
 */
public record Constitution(
        Optional<Bylaws> bylaws, long term, long busyUntilMillis, long notBeforeMillis, Agenda agenda)
        implements HasDeadlines<Constitution> {
    public static final Constitution NONE = new Constitution(Optional.empty(), 0, 0, 0, Agenda.EMPTY);

    /**
     * Each election has a turn, counted from 1.
     *
     * @param called the last turn that was given
     * @param settled no election up to this turn can be seated any more
     */
    public record Agenda(long called, long settled, Optional<Proposed> amendment) {
        private static final Codec<Agenda> CODEC = Codec.of(Agenda.class);
        private static final Agenda EMPTY = new Agenda(0, 0, Optional.empty());
    }

    /**
     * An amendment that has been put to the voters. Seating a board drops it.
     *
     * @param poll in the space of the present bylaws
     * @param dueMillis from when it can be adopted, for 14 days. It waits for the elections that are called before its poll closes
     */
    public record Proposed(long poll, Optional<Bylaws> bylaws, long closesMillis, long dueMillis) {
        public long lapsesMillis() {
            return dueMillis + Poll.SEATING.toMillis();
        }

        private Proposed waitingUntil(long millis) {
            return new Proposed(poll, bylaws, closesMillis, Math.max(dueMillis, millis));
        }

        private Proposed putOff(long millis) {
            return new Proposed(poll, bylaws, closesMillis + millis, dueMillis + millis);
        }
    }

    /** The term of the board that this election seats. An amendment's outcome names its poll in the same way. */
    public static long termOf(long space, long poll) {
        return ((space + 1) << Integer.SIZE) + poll;
    }

    public static long spaceOfTerm(long term) {
        return (term >>> Integer.SIZE) - 1;
    }

    public static long pollOfTerm(long term) {
        return Integer.toUnsignedLong((int) term);
    }

    public boolean namesAnElection() {
        return term >= termOf(0, 0);
    }

    /** Whether an election may yet be seated. The constitution does not know of one that is lost. */
    public boolean isContestedAt(long timeMillis) {
        return timeMillis < busyUntilMillis && (agenda.called == 0 || agenda.settled < agenda.called);
    }

    public Optional<Proposed> amendmentAt(long timeMillis) {
        return agenda.amendment.filter(proposed -> timeMillis < proposed.lapsesMillis());
    }

    /** It takes the place of any other. */
    public Constitution proposing(long poll, Optional<Bylaws> next, long closesMillis, long timeMillis) {
        var proposed = new Proposed(poll, next, closesMillis, closesMillis);
        return with(Optional.of(isContestedAt(timeMillis) ? proposed.waitingUntil(busyUntilMillis) : proposed));
    }

    public Constitution amended(Optional<Bylaws> next) {
        return new Constitution(next, term, busyUntilMillis, notBeforeMillis, agenda).with(Optional.empty());
    }

    public long nextTurn() {
        return agenda.called + 1;
    }

    public Constitution calling(Poll election, long timeMillis) {
        long endsMillis = election.seatingEndsMillis();
        Optional<Proposed> waiting = agenda.amendment.map(
                proposed -> timeMillis < proposed.closesMillis ? proposed.waitingUntil(endsMillis) : proposed);
        return new Constitution(
                bylaws,
                term,
                Math.max(busyUntilMillis, endsMillis),
                election.closesMillis(),
                new Agenda(nextTurn(), agenda.settled, waiting));
    }

    /**
     * Whether neither that election nor a later one has been seated.
     *
     * @param polls of that space
     */
    public boolean lets(long space, long poll, Poll.Contest contest, LongFunction<Optional<Poll>> polls) {
        return contest.turn() == 0
                ? InheritedElections.stands(this, space, poll, contest, polls)
                : contest.turn() > agenda.settled;
    }

    public Constitution seating(long space, long poll, Poll.Contest contest) {
        var rest = new Agenda(agenda.called, Math.max(agenda.settled, contest.turn()), Optional.empty());
        var seated = new Constitution(bylaws, termOf(space, poll), busyUntilMillis, notBeforeMillis, rest);
        return contest.turn() == 0 ? InheritedElections.restoring(seated, contest.bylaws()) : seated;
    }

    private Constitution with(Optional<Proposed> amendment) {
        return new Constitution(
                bylaws, term, busyUntilMillis, notBeforeMillis, new Agenda(agenda.called, agenda.settled, amendment));
    }

    @Override
    public Constitution putOff(long millis) {
        return new Constitution(bylaws, term, putOff(busyUntilMillis, millis), putOff(notBeforeMillis, millis), agenda)
                .with(agenda.amendment.map(proposed -> proposed.putOff(millis)));
    }

    /** Zero is no deadline. */
    private static long putOff(long deadlineMillis, long millis) {
        return deadlineMillis == 0 ? 0 : deadlineMillis + millis;
    }

    /** An empty agenda is left out, as it was before version 4. */
    public static Constitution decode(Decoder in) {
        return new Constitution(Bylaws.decodeIfAny(in), in.varint(), in.varint(), in.varint(), decodeAgenda(in));
    }

    private static Agenda decodeAgenda(Decoder in) {
        if (in.remaining() == 0) {
            return Agenda.EMPTY;
        }
        Agenda agenda = Agenda.CODEC.decode(in);
        require(!agenda.equals(Agenda.EMPTY), "a constitution is padded");
        return agenda;
    }

    public void encode(Encoder out) {
        Bylaws.encodeIfAny(bylaws, out).varint(term).varint(busyUntilMillis).varint(notBeforeMillis);
        if (!agenda.equals(Agenda.EMPTY)) {
            Agenda.CODEC.encode(agenda, out);
        }
    }
}
