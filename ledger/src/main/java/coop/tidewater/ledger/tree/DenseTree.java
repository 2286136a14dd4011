package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * An RFC 6962 tree whose leaves can be changed and appended. A block's changes go in together, level by level, so a
 * node that many of them share is hashed once.
 */
public final class DenseTree {
    /** Every node that one update changed, leaves first. It brings a copy of the tree along without any hashing. */
    record Patch(int size, List<Nodes> levels) {}

    /** The leaves first. A cell holds two siblings, and so has the index of their parent. */
    private final List<Cells> levels = new ArrayList<>();

    private int size;

    public int size() {
        return size;
    }

    public Hash root() {
        return size == 0 ? Merkle.EMPTY_ROOT : node(levels.size() - 1, 0);
    }

    public Hash leaf(int index) {
        return node(0, Objects.checkIndex(index, size));
    }

    /** The leaf's sibling first. */
    public List<Hash> path(int index) {
        Objects.checkIndex(index, size);
        var path = new ArrayList<Hash>(levels.size());
        for (int level = 0; level < levels.size(); level++) {
            int sibling = (index >>> level) ^ 1;
            if (sibling < width(level)) {
                path.add(node(level, sibling));
            }
        }
        return path;
    }

    /** The roots of the subtrees of 2^level leaves, of which the last may have fewer. */
    public List<Hash> subtreeRoots(int level) {
        if (level >= levels.size()) {
            return size == 0 ? List.of() : List.of(root());
        }
        return IntStream.range(0, width(level))
                .mapToObj(index -> node(level, index))
                .toList();
    }

    /** Sets these leaves. Those beyond the end must continue it without a gap. */
    public void set(Nodes leaves) {
        update(leaves);
    }

    Patch update(Nodes leaves) {
        var changed = new ArrayList<Nodes>();
        if (leaves.indexes.length > 0) {
            size = Math.max(size, leaves.indexes[leaves.indexes.length - 1] + 1);
            var hasher = new Hasher();
            changed.add(leaves);
            write(0, leaves);
            for (int level = 0; width(level) > 1; level++) {
                changed.add(parentsOf(changed.getLast(), level, hasher));
                write(level + 1, changed.getLast());
            }
        }
        return new Patch(size, changed);
    }

    void apply(Patch patch) {
        size = patch.size;
        for (int level = 0; level < patch.levels.size(); level++) {
            write(level, patch.levels.get(level));
        }
    }

    private Nodes parentsOf(Nodes children, int level, Hasher hasher) {
        var parents = new Nodes(children.parentIndexes());
        Cells pairs = levels.get(level);
        int width = width(level);
        for (int i = 0; i < parents.indexes.length; i++) {
            int pair = parents.indexes[i];
            if (2 * pair + 1 < width) {
                hasher.node(pairs.chunk(pair), pairs.offset(pair), parents.hashes, i * Hash.BYTES);
            } else {
                // The last node of a level may have no sibling, and then moves up unchanged.
                System.arraycopy(pairs.chunk(pair), pairs.offset(pair), parents.hashes, i * Hash.BYTES, Hash.BYTES);
            }
        }
        return parents;
    }

    private void write(int level, Nodes nodes) {
        if (level == levels.size()) {
            levels.add(new Cells(2 * Hash.BYTES));
        }
        Cells pairs = levels.get(level);
        pairs.reserve(width(level + 1));
        pairs.prefetch(nodes.parentIndexes());
        for (int i = 0; i < nodes.indexes.length; i++) {
            int index = nodes.indexes[i];
            System.arraycopy(nodes.hashes, i * Hash.BYTES, pairs.chunk(index / 2), offsetOf(index, pairs), Hash.BYTES);
        }
    }

    private int width(int level) {
        return ((size - 1) >> level) + 1;
    }

    private Hash node(int level, int index) {
        Cells pairs = levels.get(level);
        return Hash.decode(new Decoder(pairs.chunk(index / 2), offsetOf(index, pairs), Hash.BYTES));
    }

    private static int offsetOf(int index, Cells pairs) {
        return pairs.offset(index / 2) + (index % 2) * Hash.BYTES;
    }
}
