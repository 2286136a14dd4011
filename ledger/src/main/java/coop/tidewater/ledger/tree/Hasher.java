package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.wire.Encoder;
import java.security.DigestException;
import java.security.MessageDigest;

/** The two hashes of {@link Merkle}, from array to array, without garbage. */
final class Hasher {
    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;
    private static final int NODE_BYTES = 1 + 2 * Hash.BYTES;

    private final MessageDigest digest = Hash.newDigest();
    private final Encoder scratch = new Encoder();

    void leaf(byte[] input, int offset, int length, byte[] output, int outputOffset) {
        digest.update(LEAF_PREFIX);
        digest.update(input, offset, length);
        finish(output, outputOffset);
    }

    /** The hash of {@link AccountCard#leafOf}. */
    void account(byte[] input, int offset, int length, byte[] output, int outputOffset) {
        int cardBytes = AccountCard.bytesIn(input, offset, length);
        if (cardBytes == 0) {
            leaf(input, offset, length, output, outputOffset);
            return;
        }
        int hashAt =
                scratch.clear().octet(LEAF_PREFIX).raw(input, offset, cardBytes).skip(Hash.BYTES);
        digest.update(input, offset + cardBytes, length - cardBytes);
        finish(scratch.buffer(), hashAt);
        digest.update(scratch.buffer(), 0, scratch.size());
        finish(output, outputOffset);
    }

    /** Room for so many nodes, each with its children at {@link #childrenAt}. It is good until the next leaf. */
    byte[] roomForNodes(int count) {
        scratch.clear().skip(count * NODE_BYTES);
        byte[] room = scratch.buffer();
        for (int node = 0; node < count; node++) {
            room[node * NODE_BYTES] = NODE_PREFIX;
        }
        return room;
    }

    static int childrenAt(int node) {
        return node * NODE_BYTES + 1;
    }

    void node(int node, byte[] output, int outputOffset) {
        digest.update(scratch.buffer(), node * NODE_BYTES, NODE_BYTES);
        finish(output, outputOffset);
    }

    private void finish(byte[] output, int outputOffset) {
        try {
            digest.digest(output, outputOffset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 hash fits in 32 bytes", e);
        }
    }
}
