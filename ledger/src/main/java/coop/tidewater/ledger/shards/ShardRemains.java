package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A stored {@link Shard}, some of whose cells may have been struck out. Such a cell holds the stripe's root, which no true cell can, then its
 * own former hash, and zeros. So the other cells keep their proofs.
 */
public final class ShardRemains {
    private final Stripe stripe;
    private final Shard shard;

    private ShardRemains(Stripe stripe, Shard shard) {
        this.stripe = stripe;
        this.shard = shard;
    }

    /** Empty unless that shard of the stripe, or what is left of it, lies at that offset. */
    public static Optional<ShardRemains> in(Stripe stripe, byte[] bytes, int offset, int index) {
        int length = stripe.layout().storedBytes();
        if (bytes.length - offset < length) {
            return Optional.empty();
        }
        try {
            Shard stored = Shard.decode(
                    stripe.layout(),
                    index,
                    new Decoder(bytes, offset, length),
                    cell -> isStruck(cell, stripe) ? Hash.at(cell, Hash.BYTES) : Merkle.leafHash(cell));
            return stripe.has(stored) ? Optional.of(new ShardRemains(stripe, stored)) : Optional.empty();
        } catch (MalformedException damaged) {
            return Optional.empty();
        }
    }

    private static boolean isStruck(byte[] cell, Stripe stripe) {
        return Hash.at(cell, 0).equals(stripe.root());
    }

    /** Those of these rows that are left. */
    public List<Cell> cells(IntPredicate isWanted) {
        return IntStream.range(0, stripe.layout().rows())
                .filter(isWanted)
                .mapToObj(shard::cell)
                .filter(cell -> !isStruck(cell.bytes(), stripe))
                .toList();
    }

    /** As it is to be stored, once the cells of those rows are struck out too. Only zeros, if no other is left. */
    public byte[] bytesWithout(IntPredicate isStruck) {
        List<Integer> kept = cells(isStruck.negate()).stream().map(Cell::row).toList();
        if (kept.isEmpty()) {
            return new byte[stripe.layout().storedBytes()];
        }
        var cells = new ArrayList<byte[]>();
        for (int row = 0; row < stripe.layout().rows(); row++) {
            cells.add(
                    kept.contains(row)
                            ? shard.cell(row).bytes()
                            : new Encoder(Cell.BYTES)
                                    .raw(stripe.root().bytes())
                                    .raw(shard.hashOf(row).bytes())
                                    .buffer());
        }
        return new Shard(shard.index(), cells, shard.path()).bytes(stripe.layout());
    }
}
