package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import java.security.DigestException;
import java.security.MessageDigest;

/** The two hashes of {@link Merkle}, from array to array, without garbage. */
final class Hasher {
    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;

    private final MessageDigest digest = Hash.newDigest();

    void leaf(byte[] input, int offset, int length, byte[] output, int outputOffset) {
        hash(LEAF_PREFIX, input, offset, length, output, outputOffset);
    }

    /** The children lie side by side. */
    void node(byte[] children, int offset, byte[] output, int outputOffset) {
        hash(NODE_PREFIX, children, offset, 2 * Hash.BYTES, output, outputOffset);
    }

    private void hash(byte prefix, byte[] input, int offset, int length, byte[] output, int outputOffset) {
        digest.update(prefix);
        digest.update(input, offset, length);
        try {
            digest.digest(output, outputOffset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 hash fits in 32 bytes", e);
        }
    }
}
