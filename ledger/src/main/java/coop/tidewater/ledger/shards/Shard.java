package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What one seat keeps of a {@link Stripe}: a cell of each row, and the path from their root to the stripe's. */
public final class Shard {
    private final int index;
    private final List<byte[]> cells;
    private final List<Hash> path;
    private final MerkleTree tree;

    Shard(int index, List<byte[]> cells, List<Hash> path) {
        this(index, cells, path, Merkle::leafHash);
    }

    private Shard(int index, List<byte[]> cells, List<Hash> path, Function<byte[], Hash> hashOfCell) {
        this.index = index;
        this.cells = cells;
        this.path = path;
        this.tree = MerkleTree.of(cells.stream().map(hashOfCell).toList());
    }

    public SealedHeaders.DataShard asData() {
        var out = new Encoder();
        cells.forEach(out::raw);
        return new SealedHeaders.DataShard(out.toBytes(), path);
    }

    public int index() {
        return index;
    }

    public Cell cell(int row) {
        return new Cell(index, row, cells.get(row), tree.path(row), path);
    }

    Hash root() {
        return tree.root();
    }

    Hash hashOf(int row) {
        return tree.leaf(row);
    }

    List<Hash> path() {
        return path;
    }

    /** As it is stored and sent. All shards of a stripe take {@link StripeLayout#storedBytes as many bytes}. */
    public byte[] bytes(StripeLayout layout) {
        var out = new Encoder(layout.storedBytes());
        cells.forEach(out::raw);
        return out.list(path, Hash::encode).buffer();
    }

    static Shard decode(StripeLayout layout, int index, Decoder in, Function<byte[], Hash> hashOfCell) {
        return new Shard(
                index,
                Stream.generate(() -> in.raw(Cell.BYTES)).limit(layout.rows()).toList(),
                in.list(StripeLayout.SHARD_LEVELS, Hash::decode),
                hashOfCell);
    }
}
