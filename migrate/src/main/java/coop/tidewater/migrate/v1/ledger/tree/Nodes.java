package coop.tidewater.migrate.v1.ledger.tree;

import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.protocol.crypto.Hash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some nodes of one level of a tree: their indexes, ascending, and their hashes, end to end. */
public final class Nodes {
    final long[] indexes;
    final byte[] hashes;
    private final long[] parentIndexes;

    Nodes(long[] indexes) {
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

    /** Parts of one level, given from left to right, as one. */
    public static Nodes joining(List<Nodes> parts) {
        var whole = new Nodes(parts.stream()
                .flatMapToLong(part -> Arrays.stream(part.indexes))
                .toArray());
        var hashes = ByteBuffer.wrap(whole.hashes);
        parts.forEach(part -> hashes.put(part.hashes));
        return whole;
    }

    /** Split by their ancestor so many levels up, from left to right. */
    List<Nodes> byBranch(int levelsUp) {
        var branches = new ArrayList<Nodes>();
        int from = 0;
        for (int to = 1; to <= indexes.length; to++) {
            if (to == indexes.length || indexes[to] >> levelsUp != indexes[from] >> levelsUp) {
                var branch = new Nodes(Arrays.copyOfRange(indexes, from, to));
                System.arraycopy(hashes, from * Hash.BYTES, branch.hashes, 0, branch.hashes.length);
                branches.add(branch);
                from = to;
            }
        }
        return branches;
    }

    private static long[] keysOf(Run run) {
        var keys = new long[run.size()];
        Arrays.setAll(keys, run::key);
        return keys;
    }

    long[] parentIndexes() {
        return parentIndexes;
    }

    private static long[] parentsOf(long[] indexes) {
        var parents = new long[indexes.length];
        int count = 0;
        for (long index : indexes) {
            if (count == 0 || parents[count - 1] != index / 2) {
                parents[count++] = index / 2;
            }
        }
        return Arrays.copyOf(parents, count);
    }
}
