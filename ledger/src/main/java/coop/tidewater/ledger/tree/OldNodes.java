package coop.tidewater.ledger.tree;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.protocol.crypto.Hash;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The nodes that one block has overwritten in a tree. Readers may search it while it is being filled. */
final class OldNodes {
    private final Run leaves;
    private final int branchLevel;

    /** By level, and below the branches' roots by branch. */
    private final AtomicReferenceArray<Nodes> parts;

    OldNodes(Leaves leaves) {
        this.leaves = leaves.records;
        this.branchLevel = DenseTree.branchLevelOf(leaves);
        this.parts = new AtomicReferenceArray<>(Long.SIZE + branchLevel * DenseTree.MAX_BRANCHES);
    }

    /** Whoever sees one of them overwritten after this also finds it here. */
    void keep(int level, Nodes nodes) {
        parts.set(partOf(level, nodes.indexes[0]), nodes);
        VarHandle.storeStoreFence();
    }

    /** Below this level, the block has changed nothing of that leaf's path. */
    int lowestLevelOnPathOf(long leaf) {
        int below = leaves.countBelow(leaf);
        long nearest = Long.MAX_VALUE;
        for (int i = Math.max(0, below - 1); i < Math.min(leaves.size(), below + 2); i++) {
            nearest = leaves.key(i) == leaf ? nearest : Math.min(nearest, leaves.key(i) ^ leaf);
        }
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(nearest);
    }

    long heapBytes() {
        long bytes = (long) Integer.BYTES * parts.length();
        for (int part = 0; part < parts.length(); part++) {
            if (parts.get(part) instanceof Nodes nodes) {
                bytes += (long) Long.BYTES * nodes.indexes.length + nodes.hashes.length;
            }
        }
        return bytes;
    }

    void putBackInto(DenseTree tree) {
        for (int part = 0; part < parts.length(); part++) {
            if (parts.get(part) instanceof Nodes nodes) {
                tree.overwrite(part < Long.SIZE ? part : (part - Long.SIZE) / DenseTree.MAX_BRANCHES, nodes);
            }
        }
    }

    /** Whether the block has overwritten that node. If so, it copies the old hash. */
    boolean copy(int level, long index, byte[] into, int start) {
        Nodes part = parts.get(partOf(level, index));
        int place = part == null ? -1 : placeOf(index, part.indexes);
        if (place >= 0) {
            System.arraycopy(part.hashes, place * Hash.BYTES, into, start, Hash.BYTES);
        }
        return place >= 0;
    }

    /** Near the root, a block changes every node. */
    private static int placeOf(long index, long[] indexes) {
        int ifDense = Math.clamp(index - indexes[0], 0, indexes.length - 1);
        return indexes[ifDense] == index ? ifDense : Arrays.binarySearch(indexes, index);
    }

    private int partOf(int level, long index) {
        return level >= branchLevel
                ? level
                : Long.SIZE
                        + level * DenseTree.MAX_BRANCHES
                        + (int) ((index >> (branchLevel - level)) % DenseTree.MAX_BRANCHES);
    }
}
