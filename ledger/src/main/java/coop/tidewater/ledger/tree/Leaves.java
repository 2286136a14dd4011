package coop.tidewater.ledger.tree;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;

/** New leaves for a tree. They are hashed only as the tree takes them, on whichever thread takes their branch. */
public final class Leaves {
    private interface Hashing {
        void hash(Hasher hasher, int record, byte[] output, int outputOffset);
    }

    final Run records;
    private final Hashing hashing;

    private Leaves(Run records, Hashing hashing) {
        this.records = records;
        this.hashing = hashing;
    }

    /** The leaves that stand for a run's records. */
    public static Leaves hashing(Run records) {
        if (records.table() == Table.ACCOUNTS) {
            return new Leaves(
                    records,
                    (hasher, i, output, at) ->
                            hasher.account(records.values(), records.start(i), records.length(i), output, at));
        }
        return new Leaves(
                records,
                (hasher, i, output, at) ->
                        hasher.leaf(records.values(), records.start(i), records.length(i), output, at));
    }

    /** From a run whose values are the hashes themselves. */
    public static Leaves of(Run hashes) {
        return new Leaves(
                hashes,
                (_, i, output, at) -> System.arraycopy(hashes.values(), i * Hash.BYTES, output, at, Hash.BYTES));
    }

    Nodes between(int from, int to, Hasher hasher) {
        var nodes = new Nodes(new long[to - from]);
        for (int i = from; i < to; i++) {
            nodes.indexes[i - from] = records.key(i);
            hashing.hash(hasher, i, nodes.hashes, (i - from) * Hash.BYTES);
        }
        return nodes;
    }
}
