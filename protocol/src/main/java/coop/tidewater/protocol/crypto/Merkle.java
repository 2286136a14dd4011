package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;

/** The hashes of an RFC 6962 Merkle tree, and the check of a path from a leaf to the root. */
public final class Merkle {
    public static final Hash EMPTY_ROOT = Hash.of(new byte[0]);

    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;

    private Merkle() {}

    public static Hash leafHash(byte[] leaf) {
        return leafHash(leaf, 0, leaf.length);
    }

    public static Hash leafHash(Encoder leaf) {
        return leafHash(leaf.buffer(), 0, leaf.size());
    }

    public static Hash leafHash(byte[] leaf, int offset, int length) {
        return Sha256.ofThisThread().of(LEAF_PREFIX, leaf, offset, length);
    }

    public static Hash nodeHash(Hash left, Hash right) {
        return Sha256.ofThisThread().of(NODE_PREFIX, left, right);
    }

    /** Whether the path, leaf's sibling first, shows this leaf at this index of a tree of this size and root. */
    public static boolean verifies(Hash leafHash, long index, long size, List<Hash> path, Hash root) {
        return rootOf(leafHash, index, size, path).filter(root::equals).isPresent();
    }

    /** The root that a path leads to, or empty if it is not as long as that leaf's path must be. */
    public static Optional<Hash> rootOf(Hash leafHash, long index, long size, List<Hash> path) {
        if (index < 0 || index >= size) {
            return Optional.empty();
        }
        Hash hash = leafHash;
        int used = 0;
        for (long node = index, last = size - 1; last > 0; node >>= 1, last >>= 1) {
            boolean isRightChild = (node & 1) == 1;
            if (!isRightChild && node == last) {
                continue; // The last node of a level may have no sibling, and then moves up unchanged.
            }
            if (used == path.size()) {
                return Optional.empty();
            }
            Hash sibling = path.get(used++);
            hash = isRightChild ? nodeHash(sibling, hash) : nodeHash(hash, sibling);
        }
        return used == path.size() ? Optional.of(hash) : Optional.empty();
    }
}
