package coop.tidewater.ledger.tree;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.protocol.crypto.Hash;
import java.util.Arrays;

/** Some nodes of one level of a tree: their indexes, ascending, and their hashes, end to end. */
public final class Nodes {
    final int[] indexes;
    final byte[] hashes;
    private final int[] parentIndexes;

    Nodes(int[] indexes) {
        this.indexes = indexes;
        this.parentIndexes = parentsOf(indexes);
        this.hashes = new byte[indexes.length * Hash.BYTES];
    }

    /** The leaves that stand for a run's records. */
    public static Nodes hashing(Run records) {
        var leaves = new Nodes(keysOf(records));
        var hasher = new Hasher();
        for (int i = 0; i < records.size(); i++) {
            hasher.leaf(records.values(), records.start(i), records.length(i), leaves.hashes, i * Hash.BYTES);
        }
        return leaves;
    }

    /** From a run whose values are the hashes themselves. */
    public static Nodes of(Run hashes) {
        var nodes = new Nodes(keysOf(hashes));
        System.arraycopy(hashes.values(), 0, nodes.hashes, 0, nodes.hashes.length);
        return nodes;
    }

    private static int[] keysOf(Run run) {
        var keys = new int[run.size()];
        Arrays.setAll(keys, i -> Math.toIntExact(run.key(i)));
        return keys;
    }

    int[] parentIndexes() {
        return parentIndexes;
    }

    private static int[] parentsOf(int[] indexes) {
        var parents = new int[indexes.length];
        int count = 0;
        for (int index : indexes) {
            if (count == 0 || parents[count - 1] != index / 2) {
                parents[count++] = index / 2;
            }
        }
        return Arrays.copyOf(parents, count);
    }
}
