package coop.tidewater.ledger.tree;

import coop.tidewater.protocol.crypto.Hash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Some nodes of one level of a tree: their indexes, ascending, and their hashes, end to end. */
final class Nodes {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    final long[] indexes;
    final byte[] hashes;

    Nodes(long[] indexes) {
        this.indexes = indexes;
        this.hashes = new byte[indexes.length * Hash.BYTES];
    }

    /** Exchanges a node's hash for the one in that array. */
    void swap(int node, byte[] other, int start) {
        for (int offset = 0; offset < Hash.BYTES; offset += Long.BYTES) {
            long own = (long) WORD.get(hashes, node * Hash.BYTES + offset);
            WORD.set(hashes, node * Hash.BYTES + offset, (long) WORD.get(other, start + offset));
            WORD.set(other, start + offset, own);
        }
    }
}
