package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Every seat encodes the same bytes, and so trusts no other's coding. It goes row by row, and keeps only hashes of the shards that are not wanted. */
public final class StripeEncoder {
    public record Encoded(Stripe stripe, List<Shard> shards) {}

    private StripeEncoder() {}

    /** @param wanted the shards to give, in that order */
    public static Encoded encode(StripeLayout layout, byte[] bytes, List<Integer> wanted) {
        if (bytes.length != layout.bytes()) {
            throw new IllegalArgumentException(bytes.length + " bytes do not fit " + layout);
        }
        var code = new ErasureCode(layout.dataShards(), layout.shards());
        var hashes = new Hash[layout.shards()][layout.rows()];
        var kept = new byte[wanted.size()][layout.rows()][];
        for (int row = 0; row < layout.rows(); row++) {
            List<byte[]> cells = code.encode(dataCells(layout, bytes, row));
            for (int shard = 0; shard < layout.shards(); shard++) {
                hashes[shard][row] = Merkle.leafHash(cells.get(shard));
            }
            for (int place = 0; place < wanted.size(); place++) {
                kept[place][row] = cells.get(wanted.get(place));
            }
        }
        var tree = MerkleTree.of(Arrays.stream(hashes)
                .map(shard -> MerkleTree.of(List.of(shard)).root())
                .toList());
        return new Encoded(
                new Stripe(layout, tree.root()),
                IntStream.range(0, wanted.size())
                        .mapToObj(place ->
                                new Shard(wanted.get(place), List.of(kept[place]), tree.path(wanted.get(place))))
                        .toList());
    }

    private static List<byte[]> dataCells(StripeLayout layout, byte[] bytes, int row) {
        return IntStream.range(0, layout.dataShards())
                .map(shard -> (int) Math.min(bytes.length, ((long) shard * layout.rows() + row) * Cell.BYTES))
                .mapToObj(start -> Arrays.copyOfRange(bytes, start, start + Cell.BYTES))
                .toList();
    }
}
