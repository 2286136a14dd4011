package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * All that is needed to check a cell. The root does not fix the layout, so whatever vouches for a stripe must cover both.
 *
 * @param root of a tree over the shards, each of whose leaves is the root of a tree over that shard's cells
 */
public record Stripe(StripeLayout layout, Hash root) {
    public boolean has(Cell cell) {
        return Merkle.rootOf(Merkle.leafHash(cell.bytes()), cell.row(), layout.rows(), cell.pathInShard())
                .filter(shardRoot -> hasShard(cell.shard(), shardRoot, cell.pathOfShard()))
                .isPresent();
    }

    public boolean has(Shard shard) {
        return hasShard(shard.index(), shard.root(), shard.path());
    }

    private boolean hasShard(int index, Hash shardRoot, List<Hash> path) {
        return Merkle.verifies(shardRoot, index, layout.shards(), path, root);
    }

    public static Stripe decode(Decoder in) {
        return new Stripe(StripeLayout.decode(in), Hash.decode(in));
    }

    public void encode(Encoder out) {
        layout.encode(out);
        root.encode(out);
    }
}
