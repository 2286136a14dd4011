package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;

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

    /** Empty unless that shard of this stripe {@linkplain Shard#bytes lies} at that offset. */
    public Optional<Shard> shardIn(byte[] bytes, int offset, int index) {
        try {
            return bytes.length - offset < layout.storedBytes()
                    ? Optional.empty()
                    : Optional.of(Shard.decode(
                                    layout, index, new Decoder(bytes, offset, layout.storedBytes()), Merkle::leafHash))
                            .filter(this::has);
        } catch (MalformedException damaged) {
            return Optional.empty();
        }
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
