package coop.tidewater.protocol.poll;

import coop.tidewater.protocol.state.HasDeadlines;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A treasury's bylaws, and where its elections stand.
 *
 * @param term changes with each board that is seated. Since version 3 it names the election
 * @param busyUntilMillis when the last of its elections can no longer be seated
 * @param notBeforeMillis no election under these bylaws closes earlier. So officers cannot overtake an election with one of their own
 */
public record Constitution(Optional<Bylaws> bylaws, long term, long busyUntilMillis, long notBeforeMillis)
        implements HasDeadlines<Constitution> {
    public static final Constitution NONE = new Constitution(Optional.empty(), 0, 0, 0);

    /** The term of the board that this election seats, since version 3. */
    public static long termOf(long space, long poll) {
        return ((space + 1) << Integer.SIZE) + poll;
    }

    public boolean namesAnElection() {
        return term >= termOf(0, 0);
    }

    public Constitution amended(Optional<Bylaws> next) {
        return next.equals(bylaws) ? this : new Constitution(next, term, busyUntilMillis, busyUntilMillis);
    }

    public Constitution calling(Poll election) {
        return new Constitution(bylaws, term, Math.max(busyUntilMillis, election.seatingEndsMillis()), notBeforeMillis);
    }

    /** The bylaws under which a board is elected stand, whatever the old one has voted since. */
    public Constitution seatingUnder(Bylaws electing, long newTerm) {
        return new Constitution(Optional.of(electing), newTerm, busyUntilMillis, 0);
    }

    @Override
    public Constitution putOff(long millis) {
        return new Constitution(bylaws, term, putOff(busyUntilMillis, millis), putOff(notBeforeMillis, millis));
    }

    /** Zero is no deadline. */
    private static long putOff(long deadlineMillis, long millis) {
        return deadlineMillis == 0 ? 0 : deadlineMillis + millis;
    }

    public static Constitution decode(Decoder in) {
        return new Constitution(Bylaws.decodeIfAny(in), in.varint(), in.varint(), in.varint());
    }

    public void encode(Encoder out) {
        Bylaws.encodeIfAny(bylaws, out).varint(term).varint(busyUntilMillis).varint(notBeforeMillis);
    }
}
