package coop.tidewater.migrate.v3.protocol.poll;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v3.protocol.access.Board;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** The officers who stand for a treasury's election together. */
public record Slate(long treasury, Board board) {
    public Slate {
        require(
                board.areOfficers() && board.placeOf(treasury) < 0,
                "a slate is of officers, and the treasury is none of them");
    }

    public static Slate decode(Decoder in) {
        return new Slate(in.varint(), Board.decode(in));
    }

    public void encode(Encoder out) {
        board.encode(out.varint(treasury));
    }
}
