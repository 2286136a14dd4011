package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/** One version of an RFC 6962 tree. The leaves are level 0. */
public interface TreeView {
    long size();

    Hash node(int level, long index);

    default int rootLevel() {
        return size() == 0 ? -1 : Long.SIZE - Long.numberOfLeadingZeros(size() - 1);
    }

    default long width(int level) {
        return ((size() - 1) >> level) + 1;
    }

    default Hash root() {
        return size() == 0 ? Merkle.EMPTY_ROOT : node(rootLevel(), 0);
    }

    default Hash leaf(long index) {
        return node(0, Objects.checkIndex(index, size()));
    }

    /** The leaf's sibling first. */
    default List<Hash> path(long index) {
        return pathFrom(0, index);
    }

    /** The part of a leaf's path from that level up. */
    default List<Hash> pathFrom(int firstLevel, long index) {
        var path = new ArrayList<Hash>();
        for (long rest = levelsWithSiblings(firstLevel, index); rest != 0; rest &= rest - 1) {
            int level = Long.numberOfTrailingZeros(rest);
            path.add(node(level, (index >>> level) ^ 1));
        }
        return path;
    }

    /** A bit for each level from that one up on which the leaf's path has a hash. */
    default long levelsWithSiblings(int firstLevel, long index) {
        long last = size() - 1;
        Objects.checkIndex(index, last + 1);
        long levels = 0;
        for (int level = firstLevel; last >>> level > 0; level++) {
            levels |= ((index >>> level) ^ 1) <= last >>> level ? 1L << level : 0;
        }
        return levels;
    }

    /** The roots of the subtrees of 2^level leaves, of which the last may have fewer. */
    default List<Hash> subtreeRoots(int level) {
        return subtreeRoots(level, 0);
    }

    default List<Hash> subtreeRoots(int level, long first) {
        if (level > rootLevel()) {
            return size() == 0 ? List.of() : List.of(root());
        }
        return LongStream.range(first, width(level))
                .mapToObj(index -> node(level, index))
                .toList();
    }
}
