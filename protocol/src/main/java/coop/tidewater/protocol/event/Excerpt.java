package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/** One item of a {@link Payload}, with its path to the payload's hash. It shows none of the others. */
public record Excerpt(int index, int leaves, List<Hash> path, Item item) {
    public boolean isOf(Hash payloadHash) {
        var leaf = new Encoder(item.encodedBytes());
        item.encode(leaf);
        return Merkle.verifies(Merkle.leafHash(leaf), index, leaves, path, payloadHash);
    }

    public static Excerpt decode(Decoder in) {
        return new Excerpt(
                in.varint(Payload.MAX_BYTES),
                in.varint(Payload.MAX_BYTES),
                in.list(Integer.SIZE, Hash::decode),
                Item.decode(in));
    }

    public void encode(Encoder out) {
        item.encode(out.varint(index).varint(leaves).list(path, Hash::encode));
    }
}
