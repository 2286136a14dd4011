package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.ledger.tree.Leaves;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The ids and outcomes of one block's actions, with their tree. It is flat, since it is kept for some seconds. */
public final class Outcomes {
    /** A position's two hashes in the tree, and its outcome. */
    private static final int POSITION_HEAP_BYTES = 2 * Hash.BYTES + 48;

    private static final int SKIPPED_ROW_HEAP_BYTES = 56;

    /** Each begins with its id. */
    private final Run leaves;

    private final List<Outcome> outcomes;
    private final DenseTree tree = new DenseTree();
    private final long heapBytes;

    private Outcomes(Run leaves, List<Outcome> outcomes) {
        this.leaves = leaves;
        this.outcomes = outcomes;
        tree.set(Leaves.hashing(leaves));
        long skippedRows = 0;
        for (Outcome outcome : outcomes) {
            skippedRows += outcome.skipped().size();
        }
        this.heapBytes = leaves.sizeBytes()
                + (long) POSITION_HEAP_BYTES * outcomes.size()
                + SKIPPED_ROW_HEAP_BYTES * skippedRows;
    }

    public static Outcomes of(BlockBody body) {
        var leaves = new Run.Builder(Table.BLOCK_BODIES, body.entries().size(), Hash.BYTES + Integer.BYTES);
        var outcomes = new ArrayList<Outcome>(body.entries().size());
        body.forEachLeaf(leaf -> {
            leaves.add(
                    outcomes.size(),
                    out -> leaf.outcome().encodeLeaf(leaf.transaction().id(), out));
            outcomes.add(leaf.outcome());
        });
        return new Outcomes(leaves.build(), outcomes);
    }

    public long heapBytes() {
        return heapBytes;
    }

    public int leafBytes() {
        return leaves.values().length;
    }

    /** Appends the ids and outcomes from one index up to another, as they are hashed. */
    public void encodeLeaves(int from, int to, Encoder out) {
        out.raw(leaves.values(), leaves.start(from), leaves.start(to) - leaves.start(from));
    }

    public int size() {
        return outcomes.size();
    }

    Hash root() {
        return tree.root();
    }

    public Hash leaf(int index) {
        return tree.leaf(index);
    }

    public Hash id(int index) {
        return Hash.at(leaves.values(), leaves.start(index));
    }

    public Outcome outcome(int index) {
        return outcomes.get(index);
    }

    public List<Hash> path(int index) {
        return tree.path(index);
    }

    public List<Hash> subtreeRoots(int level) {
        return tree.subtreeRoots(level);
    }

    /** Or -1. */
    public int indexOf(Hash id) {
        var bytes = ByteBuffer.wrap(leaves.values());
        for (int i = 0; i < outcomes.size(); i++) {
            if (bytes.getLong(leaves.start(i)) == id.first() && id(i).equals(id)) {
                return i;
            }
        }
        return -1;
    }
}
