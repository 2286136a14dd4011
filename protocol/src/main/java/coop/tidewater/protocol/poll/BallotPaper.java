package coop.tidewater.protocol.poll;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * One voter's ballot.
 *
 * @param choices places among the options, ascending. With none the voter abstains, and counts for the quorum
 * @param mark what another ballot must name to replace this one. So no node can hold a ballot back and have it undo a later one
 */
public record BallotPaper(List<Integer> choices, long mark) {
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
        encodeChoices(choices, out).fixed64(mark);
    }
}
