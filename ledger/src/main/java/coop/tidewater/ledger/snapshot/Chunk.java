package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * As much of a hot piece as travels in one message: usually all of it. Members decide how long its records are, so a chunk
 * ends with the record that brings it to {@link #FULL_BYTES}. The first chunk has the leaf hashes of the records that it
 * leaves out. So it can be checked against the piece's root, and each later chunk against those hashes.
 */
record Chunk(Run records, List<Hash> laterLeaves) {
    static final int FULL_BYTES = 256 << 10;

    static Chunk read(Store.View view, PieceId id) {
        HotTable hot = HotTable.of(id.kind());
        Run records = hot.read(view, id.number(), id.offset());
        boolean hasMore = id.offset() == 0 && records.values().length >= FULL_BYTES;
        return new Chunk(records, hasMore ? hot.leaves(view, id.number(), records.size()) : List.of());
    }

    /** A chunk that ends early would let a peer drag a piece out, and earn credit for it. */
    boolean endsWhereItShould(int recordsLeft) {
        return records.size() > 0
                && records.size() <= recordsLeft
                && records.start(records.size() - 1) < FULL_BYTES
                && (records.size() == recordsLeft || records.values().length >= FULL_BYTES);
    }

    static Chunk decode(PieceId id, Decoder in) {
        var records = new Run.Builder(HotTable.of(id.kind()).table());
        long firstKey = HotTable.firstKeyOf(id.number()) + id.offset();
        for (int count = in.varint(HotTable.PIECE_RECORDS); records.size() < count; ) {
            records.add(firstKey + records.size(), in.bytes(Integer.MAX_VALUE));
        }
        return new Chunk(records.build(), in.list(id.offset() == 0 ? HotTable.PIECE_RECORDS : 0, Hash::decode));
    }

    byte[] bytes() {
        var out = new Encoder(records.values().length + 4 * records.size()).varint(records.size());
        for (int i = 0; i < records.size(); i++) {
            out.varint(records.length(i)).raw(records.values(), records.start(i), records.length(i));
        }
        return out.list(laterLeaves, Hash::encode).toBytes();
    }
}
