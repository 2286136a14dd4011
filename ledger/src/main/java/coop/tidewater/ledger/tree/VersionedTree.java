package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import java.lang.invoke.VarHandle;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A tree at the newest applied block, for the next root, with an undo log through which readers see it at the newest certified one.
 * They may read while a block is applied, but not during any other change. An earlier block may be certified meanwhile.
 */
public final class VersionedTree {
    private record Uncertified(long size, boolean hasOldNodes) {}

    private final DenseTree applied;
    private final Deque<Uncertified> uncertified = new ConcurrentLinkedDeque<>();
    private final Deque<OldNodes> undoLog = new ConcurrentLinkedDeque<>();
    private long certifiedSize;

    private final TreeView certified = new TreeView() {
        @Override
        public long size() {
            return certifiedSize;
        }

        /** The tree is read first: if the writer was at that node meanwhile, the log has it. */
        @Override
        public Hash node(int level, long index) {
            Hash newest = applied.node(level, index);
            VarHandle.loadLoadFence();
            for (OldNodes block : undoLog) {
                Optional<Hash> old = block.find(level, index);
                if (old.isPresent()) {
                    return old.get();
                }
            }
            return newest;
        }

        /** The same for a whole path, which searches each block only where that can have changed it. */
        @Override
        public List<Hash> pathFrom(int firstLevel, long index) {
            var siblings = new Hash[Long.SIZE];
            long unsettled = 0;
            for (int level = firstLevel; level < rootLevel(); level++) {
                if (((index >>> level) ^ 1) < width(level)) {
                    siblings[level] = applied.node(level, (index >>> level) ^ 1);
                    unsettled |= 1L << level;
                }
            }
            VarHandle.loadLoadFence();
            for (OldNodes block : undoLog) {
                for (long levels = unsettled & (-1L << block.lowestLevelOnPathOf(index));
                        levels != 0;
                        levels &= levels - 1) {
                    int level = Long.numberOfTrailingZeros(levels);
                    Optional<Hash> old = block.find(level, (index >>> level) ^ 1);
                    if (old.isPresent()) {
                        siblings[level] = old.get();
                        unsettled ^= 1L << level;
                    }
                }
            }
            return pathFrom(firstLevel, index, level -> siblings[level]);
        }
    };

    public VersionedTree() {
        this.applied = new DenseTree();
    }

    public VersionedTree(OffHeap memory) {
        this.applied = new DenseTree(Optional.of(memory));
    }

    /** Takes one block's leaves, and gives the root after it. */
    public Hash apply(Leaves leaves) {
        boolean changesAny = leaves.records.size() > 0;
        if (changesAny) {
            var undo = new OldNodes(leaves);
            undoLog.add(undo);
            applied.set(leaves, Optional.of(undo));
        }
        uncertified.add(new Uncertified(applied.size(), changesAny));
        return applied.root();
    }

    /** The next block's leaves will be the only ones. */
    public void clear() {
        applied.resize(0);
    }

    public void certifyOldest() {
        Uncertified block = uncertified.remove();
        certifiedSize = block.size;
        if (block.hasOldNodes) {
            undoLog.remove();
        }
    }

    public void undoNewest() {
        if (uncertified.removeLast().hasOldNodes) {
            undoLog.removeLast().putBackInto(applied);
        }
        applied.resize(uncertified.isEmpty() ? certifiedSize : uncertified.getLast().size);
    }

    public Hash load(Leaves leaves) {
        applied.set(leaves);
        certifiedSize = applied.size();
        return applied.root();
    }

    /** See {@link DenseTree#extendBy}. */
    public void extendBy(int level, Leaves roots) {
        applied.extendBy(level, roots);
        certifiedSize = applied.size();
    }

    /** See {@link DenseTree#forgetInside}. */
    public void forgetInside(int level, long subtrees) {
        applied.forgetInside(level, subtrees);
    }

    public TreeView applied() {
        return applied;
    }

    public TreeView certified() {
        return certified;
    }
}
