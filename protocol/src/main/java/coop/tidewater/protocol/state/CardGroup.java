package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * The root of the cards of 32 consecutive accounts. An account's own leaf changes with each payment, so whoever is shown that, or its path, sees when
 * it pays. This changes only with a card. The cards themselves are stored once, in the accounts.
 */
public record CardGroup(Hash root) implements StateRecord {
    public static final int ACCOUNTS = 32;

    /** What the rules add. The state works the hash out as it closes the block. */
    public static final CardGroup UNHASHED = new CardGroup(Hash.ZERO);

    /** @param cards each {@linkplain AccountCard#bareOf bare} */
    public static MerkleTree treeOf(List<byte[]> cards) {
        return MerkleTree.of(cards.stream().map(Merkle::leafHash).toList());
    }

    public static CardGroup decode(Decoder in) {
        return new CardGroup(Hash.decode(in));
    }

    @Override
    public void encode(Encoder out) {
        root.encode(out);
    }
}
