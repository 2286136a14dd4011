package coop.tidewater.migrate.v3.protocol.poll;

import coop.tidewater.migrate.v3.protocol.access.Access;
import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * One voter's ballot.
 *
 * @param choices places among the options, ascending. With none the voter abstains, and counts for the quorum
 * @param keyMark of the key that cast it
 */
public record BallotPaper(List<Integer> choices, long keyMark) {
    /** A key that has left may have been a thief's, so the account may then cast another in its place. */
    public boolean binds(Access voter) {
        return voter.keys().stream().anyMatch(key -> Account.markOf(key) == keyMark);
    }

    public static List<Integer> decodeChoices(Decoder in) {
        return in.list(Question.MAX_OPTIONS, from -> from.varint(Question.MAX_OPTIONS - 1));
    }

    public static Encoder encodeChoices(List<Integer> choices, Encoder out) {
        return out.list(choices, (choice, into) -> into.varint(choice));
    }

    public static BallotPaper decode(Decoder in) {
        return new BallotPaper(decodeChoices(in), in.fixed64());
    }

    public void encode(Encoder out) {
        encodeChoices(choices, out).fixed64(keyMark);
    }
}
