package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PackedHashes;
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
            byte[] hash = applied.nodeBytes(level, index);
            VarHandle.loadLoadFence();
            for (OldNodes block : undoLog) {
                if (block.copy(level, index, hash, 0)) {
                    break;
                }
            }

            return Hash.at(hash, 0);
        }

        /** The same for a whole path, which searches each block only where that can have changed it. */
        @Override
        public List<Hash> pathFrom(int firstLevel, long index) {
            long siblings = levelsWithSiblings(firstLevel, index);
            byte[] path = applied.readSiblings(siblings, index);
            long unsettled = siblings;

            VarHandle.loadLoadFence();
            for (OldNodes block : undoLog) {
                for (long levels = unsettled & (-1L << block.lowestLevelOnPathOf(index));
                        levels != 0;
                        levels &= levels - 1) {
                    int level = Long.numberOfTrailingZeros(levels);
                    int start = Long.bitCount(siblings & ~(-1L << level)) * Hash.BYTES;
                    if (block.copy(level, (index >>> level) ^ 1, path, start)) {
                        unsettled ^= 1L << level;
                    }
                }
            }
            return new PackedHashes(path, Long.bitCount(siblings));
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

    /** Of the newest block's undo log. */
    public long newestHeapBytes() {
        return uncertified.getLast().hasOldNodes ? undoLog.getLast().heapBytes() : 0;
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
