package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * Names a piece of a snapshot by its place and by the hash that it must have. So it can be checked by itself, and any
 * peer can serve it from any of its snapshots in which that place has not changed.
 */
public record PieceId(Kind kind, int number, Hash root) {
    public enum Kind {
        /** The roots of all the pieces of the next four kinds. Its own root is the block's state root. */
        MANIFEST,
        ACCOUNTS,
        SPACES,
        GOVERNANCE,
        PAGE_ROOTS,
        /** One page of posts, with their bodies. */
        POSTS
    }

    public static PieceId manifestOf(BlockHeader block) {
        return new PieceId(Kind.MANIFEST, 0, block.stateRoot());
    }

    public static PieceId decode(Decoder in) {
        return new PieceId(in.choice(Kind.values()), in.varint(Integer.MAX_VALUE), Hash.decode(in));
    }

    public void encode(Encoder out) {
        root.encode(out.choice(kind).varint(number));
    }
}
