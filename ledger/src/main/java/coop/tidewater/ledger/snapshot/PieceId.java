package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/**
 * Names a piece of a snapshot by its place and by the hash that it must have. So it can be checked by itself, and any
 * peer can serve it from any of its snapshots in which that place has not changed.
 *
 * @param offset how many of the piece's records to leave out, since they came in earlier {@linkplain Chunk chunks}
 */
public record PieceId(Kind kind, long number, Hash root, int offset) {
    /** So many pages last for three thousand years, and the records of so many pieces can be counted in a long. */
    private static final long MAX_NUMBER = 1L << 40;

    public enum Kind {
        /** The roots of all the pieces of the hot state. Its own root is the block's state root. */
        MANIFEST,
        ACCOUNTS,
        SPACES,
        GOVERNANCE,
        COOPS,
        NUMBER_PAGES,
        RUNS,
        ERASURES,
        PAGE_ROOTS,
        /** The first posts of a page, with their bodies. Its offset says how many, since posts are only ever appended. */
        POSTS,
        /** The roots of 1,024 released volumes of posts. */
        VOLUME_ROOTS
    }

    public PieceId(Kind kind, long number, Hash root) {
        this(kind, number, root, 0);
    }

    PieceId at(int otherOffset) {
        return new PieceId(kind, number, root, otherOffset);
    }

    public static PieceId manifestOf(BlockHeader block) {
        return new PieceId(Kind.MANIFEST, 0, block.stateRoot());
    }

    public static PieceId decode(Decoder in) {
        return new PieceId(
                in.choice(Kind.values()), decodeNumber(in), Hash.decode(in), in.varint(HotTable.PIECE_RECORDS - 1));
    }

    private static long decodeNumber(Decoder in) {
        long number = in.varint();
        MalformedException.require(number <= MAX_NUMBER, "no piece has so high a number");
        return number;
    }

    public void encode(Encoder out) {
        root.encode(out.choice(kind).varint(number));
        out.varint(offset);
    }
}
