package coop.tidewater.migrate.v1.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayDeque;
import java.util.Queue;

/** A tree at the newest applied block, for the next root, and a copy that trails at the newest certified one, for proofs. */
public final class TrailingTree {
    private final DenseTree applied = new DenseTree();
    private final DenseTree certified = new DenseTree();
    private final Queue<DenseTree.Patch> uncertified = new ArrayDeque<>();

    /** Takes one block's leaves, and gives the root after it. It touches nothing that a reader sees. */
    public Hash apply(Nodes leaves) {
        uncertified.add(applied.update(leaves));
        return applied.root();
    }

    public void certifyOldest() {
        certified.apply(uncertified.remove());
    }

    public void load(Nodes leaves) {
        certified.apply(applied.update(leaves));
    }

    /** See {@link DenseTree#extendBy}. */
    public void extendBy(int level, Nodes roots) {
        applied.extendBy(level, roots);
        certified.extendBy(level, roots);
    }

    /** See {@link DenseTree#forgetInside}. */
    public void forgetInside(int level, long subtrees) {
        applied.forgetInside(level, subtrees);
        certified.forgetInside(level, subtrees);
    }

    public DenseTree applied() {
        return applied;
    }

    public DenseTree certified() {
        return certified;
    }
}
