package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * One item of a {@link Payload}, with its path to the payload's hash. It shows none of the others, and no post's text.
 *
 * @param wasWholePost the payload has a post with its text, and this is its bare form
 */
public record Excerpt(int index, int leaves, List<Hash> path, boolean wasWholePost, Item item) {
    /** The bare form is the longer one if the salt and text are shorter than their hash, and a forger can fill the rest of an item. */
    private static final int MAX_ITEM_BYTES = Item.MAX_BYTES + Hash.BYTES;

    /** Any other item's leaf begins with its length. So a post that a liar has stripped is not taken for one that came whole. */
    static Hash leafOfPost(Item bare) {
        var leaf = new Encoder(1 + bare.encodedBytes()).octet(0);
        bare.encode(leaf);
        return Merkle.leafHash(leaf);
    }

    public static Excerpt decode(Decoder in) {
        return new Excerpt(
                in.varint(Payload.MAX_BYTES),
                in.varint(Payload.MAX_BYTES),
                in.list(Integer.SIZE, Hash::decode),
                in.flag(),
                new Item(in.bytes(MAX_ITEM_BYTES)));
    }

    public void encode(Encoder out) {
        item.encode(out.varint(index).varint(leaves).list(path, Hash::encode).flag(wasWholePost));
    }
}
