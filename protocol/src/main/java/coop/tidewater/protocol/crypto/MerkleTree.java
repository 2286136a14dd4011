package coop.tidewater.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A whole RFC 6962 tree in memory. It never changes. */
public final class MerkleTree {
    /** The leaves first, the root last. */
    private final List<Hash[]> levels = new ArrayList<>();

    private MerkleTree(Hash[] leaves) {
        levels.add(leaves);
        while (levels.getLast().length > 1) {
            levels.add(parentsOf(levels.getLast()));
        }
    }

    public static MerkleTree of(List<Hash> leafHashes) {
        return new MerkleTree(leafHashes.toArray(Hash[]::new));
    }

    private static Hash[] parentsOf(Hash[] level) {
        var parents = new Hash[(level.length + 1) / 2];
        for (int left = 0; left < level.length; left += 2) {
            parents[left / 2] = left + 1 < level.length ? Merkle.nodeHash(level[left], level[left + 1]) : level[left];
        }
        return parents;
    }

    public int size() {
        return levels.getFirst().length;
    }

    public Hash leaf(int index) {
        return levels.getFirst()[index];
    }

    public Hash root() {
        return size() == 0 ? Merkle.EMPTY_ROOT : levels.getLast()[0];
    }

    /** The leaf's sibling first. */
    public List<Hash> path(int index) {
        int node = Objects.checkIndex(index, size());
        var path = new ArrayList<Hash>(levels.size());
        for (Hash[] level : levels) {
            if ((node ^ 1) < level.length) {
                path.add(level[node ^ 1]);
            }
            node >>= 1;
        }
        return path;
    }
}
