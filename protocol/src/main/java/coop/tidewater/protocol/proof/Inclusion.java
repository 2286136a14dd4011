package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.PackedHashes;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/** The part of a receipt that is one action's own: its position and outcome, and the path to its block's actions root. */
public record Inclusion(Hash actionId, long position, Outcome outcome, List<Hash> path) {
    private static final int MAX_PATH_HASHES = 31;

    public boolean isIn(BlockHeader block) {
        long index = position - block.firstPosition();
        return Merkle.verifies(outcome.leafHash(actionId), index, block.actionCount(), path, block.actionsRoot());
    }

    public static Inclusion decode(Decoder in) {
        return new Inclusion(Hash.decode(in), in.varint(), Outcome.decode(in), in.list(MAX_PATH_HASHES, Hash::decode));
    }

    public void encode(Encoder out) {
        actionId.encode(out);
        outcome.encode(out.varint(position));
        PackedHashes.encode(path, out);
    }
}
