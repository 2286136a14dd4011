package coop.tidewater.ledger.shards;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;

/**
 * How so many bytes are spread over so many shards. The first {@code dataShards} hold the bytes themselves, end to end, and zeros after them.
 * So a short read needs only one holder. The cells at the same place in every shard make a row.
 */
public record StripeLayout(int shards, int dataShards, int bytes) {
    static final int ROW_LEVELS = 8;
    static final int SHARD_LEVELS = Integer.SIZE - Integer.numberOfLeadingZeros(Roster.MAX_SEATS - 1);
    public static final int MAX_ROWS = 1 << ROW_LEVELS;

    public StripeLayout {
        MalformedException.require(
                0 < dataShards && dataShards <= shards && shards <= Roster.MAX_SEATS,
                "a stripe has too few shards or too many");
        MalformedException.require(
                0 < bytes && bytes <= (long) dataShards * MAX_ROWS * Cell.BYTES,
                "a stripe is empty, or has shards of over 1 MiB");
    }

    /** A shard for each seat. */
    public static StripeLayout forSeats(int seats, int bytes) {
        return new StripeLayout(seats, dataShardsOf(seats), bytes);
    }

    /** The honest seats of any supermajority hold so many, even without a sixteenth of them, or after one is removed. */
    public static int dataShardsOf(int seats) {
        int honest = Roster.supermajority(seats) - Roster.tolerated(seats);
        int afterARemoval = Roster.supermajority(seats) - 1 - Roster.tolerated(seats - 1);
        return Math.clamp(afterARemoval, 1, honest - honest / 16);
    }

    public int rows() {
        return Math.ceilDiv(bytes, dataShards * Cell.BYTES);
    }

    public int shardBytes() {
        return rows() * Cell.BYTES;
    }

    /** Of a shard with room for the longest path. */
    public int storedBytes() {
        return shardBytes() + 1 + Hash.BYTES * (Integer.SIZE - Integer.numberOfLeadingZeros(shards - 1));
    }

    static StripeLayout decode(Decoder in) {
        return new StripeLayout(in.varint(Roster.MAX_SEATS), in.varint(Roster.MAX_SEATS), in.varint(Integer.MAX_VALUE));
    }

    void encode(Encoder out) {
        out.varint(shards).varint(dataShards).varint(bytes);
    }
}
