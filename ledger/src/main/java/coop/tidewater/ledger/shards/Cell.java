package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/** The smallest part of a {@link Stripe} that can be checked, with its paths to the root. */
public record Cell(int shard, int row, byte[] bytes, List<Hash> pathInShard, List<Hash> pathOfShard) {
    public static final int BYTES = SealedHeaders.CELL_BYTES;

    /** Of an answer, which has at most a cell of each row that was asked for. */
    public static List<Cell> decodeAll(byte[] answer) {
        return Decoder.whole(answer, in -> in.list(Integer.SIZE, Cell::decode));
    }

    public static Cell decode(Decoder in) {
        return new Cell(
                in.varint(Roster.MAX_SEATS - 1),
                in.varint(StripeLayout.MAX_ROWS - 1),
                in.raw(BYTES),
                in.list(StripeLayout.ROW_LEVELS, Hash::decode),
                in.list(StripeLayout.SHARD_LEVELS, Hash::decode));
    }

    public void encode(Encoder out) {
        out.varint(shard).varint(row).raw(bytes).list(pathInShard, Hash::encode).list(pathOfShard, Hash::encode);
    }
}
