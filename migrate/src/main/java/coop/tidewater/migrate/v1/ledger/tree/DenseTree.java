package coop.tidewater.migrate.v1.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An RFC 6962 tree whose leaves can be changed and appended. A block's changes go in together, level by level, so a
 * node that many of them share is hashed once.
 */
public final class DenseTree {
    private static final int MIN_LEAVES_TO_SHARE_OUT = 2048;
    private static final int LEVELS_ABOVE_BRANCHES = 4;

    private record Change(int level, Nodes nodes) {}

    /** Every node that one update changed. It brings a copy of the tree along without any hashing. */
    record Patch(long size, List<Change> changes) {}

    /** The leaves first. A cell holds two siblings, and so has the index of their parent. */
    private final List<Cells> levels = new ArrayList<>();

    private long size;

    public long size() {
        return size;
    }

    public Hash root() {
        return size == 0 ? Merkle.EMPTY_ROOT : node(levels.size() - 1, 0);
    }

    public Hash leaf(long index) {
        return node(0, Objects.checkIndex(index, size));
    }

    /** The roots of the subtrees of 2^level leaves, of which the last may have fewer. */
    public List<Hash> subtreeRoots(int level) {
        return subtreeRoots(level, 0);
    }

    public List<Hash> subtreeRoots(int level, long first) {
        if (level >= levels.size()) {
            return size == 0 ? List.of() : List.of(root());
        }
        return LongStream.range(first, width(level))
                .mapToObj(index -> node(level, index))
                .toList();
    }

    /** Extends a tree that has only such subtrees, if any, by full ones of 2^level leaves, of which only the roots are known. */
    void extendBy(int level, Nodes roots) {
        if (roots.indexes.length > 0) {
            long subtrees = roots.indexes[roots.indexes.length - 1] + 1;
            IntStream.range(levels.size(), level).forEach(_ -> levels.add(new Cells(2 * Hash.BYTES)));
            forgetInside(level, subtrees);
            grow(subtrees << level);
            climb(new Change(level, roots), levels.size() - 1);
        }
    }

    /** Frees what lies below the roots of the first so many subtrees of 2^level leaves. They must be full, and never change again. */
    void forgetInside(int level, long subtrees) {
        for (int lower = 0; lower < Math.min(level, levels.size()); lower++) {
            levels.get(lower).forgetBelow(subtrees << (level - lower - 1));
        }
    }

    /** Sets these leaves. Those beyond the end must continue it without a gap. */
    public void set(Nodes leaves) {
        update(leaves);
    }

    Patch update(Nodes leaves) {
        if (leaves.indexes.length == 0) {
            return new Patch(size, List.of());
        }
        grow(Math.max(size, leaves.indexes[leaves.indexes.length - 1] + 1));
        int rootLevel = levels.size() - 1;
        if (leaves.indexes.length < MIN_LEAVES_TO_SHARE_OUT) {
            return new Patch(size, climb(new Change(0, leaves), rootLevel));
        }
        // Different branches change different nodes, so idle processors can shorten the wait for the root.
        int branchLevel = rootLevel - LEVELS_ABOVE_BRANCHES;
        List<List<Change>> branches = leaves.byBranch(branchLevel).parallelStream()
                .map(branch -> climb(new Change(0, branch), branchLevel))
                .toList();
        Nodes branchRoots = Nodes.joining(
                branches.stream().map(branch -> branch.getLast().nodes).toList());
        var changes = new ArrayList<Change>();
        branches.forEach(changes::addAll);
        changes.addAll(climb(new Change(branchLevel, branchRoots), rootLevel));
        return new Patch(size, changes);
    }

    void apply(Patch patch) {
        grow(patch.size);
        patch.changes.forEach(change -> write(change.level, change.nodes));
    }

    /** Writes these nodes, and then their ancestors up to a level. */
    private List<Change> climb(Change start, int topLevel) {
        var hasher = new Hasher();
        var changes = new ArrayList<>(List.of(start));
        write(start.level, start.nodes);
        for (int level = start.level; level < topLevel; level++) {
            changes.add(new Change(level + 1, parentsOf(changes.getLast().nodes, level, hasher)));
            write(level + 1, changes.getLast().nodes);
        }
        return changes;
    }

    private void grow(long newSize) {
        size = newSize;
        for (int level = 0; size > 0 && (level == 0 || width(level - 1) > 1); level++) {
            if (level == levels.size()) {
                levels.add(new Cells(2 * Hash.BYTES));
            }
            levels.get(level).reserve(width(level + 1));
        }
    }

    private Nodes parentsOf(Nodes children, int level, Hasher hasher) {
        var parents = new Nodes(children.parentIndexes());
        Cells pairs = levels.get(level);
        long width = width(level);
        for (int i = 0; i < parents.indexes.length; i++) {
            long pair = parents.indexes[i];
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
        Cells pairs = levels.get(level);
        pairs.prefetch(nodes.parentIndexes());
        for (int i = 0; i < nodes.indexes.length; i++) {
            long index = nodes.indexes[i];
            System.arraycopy(nodes.hashes, i * Hash.BYTES, pairs.chunk(index / 2), offsetOf(index, pairs), Hash.BYTES);
        }
    }

    private long width(int level) {
        return ((size - 1) >> level) + 1;
    }

    public Hash node(int level, long index) {
        Cells pairs = levels.get(level);
        return Hash.decode(new Decoder(pairs.chunk(index / 2), offsetOf(index, pairs), Hash.BYTES));
    }

    private static int offsetOf(long index, Cells pairs) {
        return pairs.offset(index / 2) + (int) (index % 2) * Hash.BYTES;
    }
}
