package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;

/** Where a snapshot's chunks wait, as they came, while the state that they are to replace is still of use. */
public record Staging(Store store, WriteBehind disk) {
    private static final long OVERWRITING = 1;

    /** A staged snapshot that is whole. From when this is saved, even a restart goes on to install it. */
    public record Whole(Anchor block, List<EpochChange> changes, byte[] manifest) {
        private static Whole decode(Decoder in) {
            return new Whole(
                    Anchor.decode(in), in.list(Integer.MAX_VALUE, EpochChange::decode), in.bytes(Integer.MAX_VALUE));
        }

        private void encode(Encoder out) {
            block.encode(out);
            out.list(changes, EpochChange::encode).bytes(manifest);
        }
    }

    void put(PieceId id, byte[] chunk) {
        submit(Run.of(
                Table.STAGED_PIECES,
                keyOf(id),
                new Encoder(Hash.BYTES + chunk.length)
                        .raw(id.root().bytes())
                        .raw(chunk)
                        .toBytes()));
    }

    /** What was last staged in that place, if it was of a piece with the same root. */
    Optional<byte[]> get(PieceId id) {
        return disk.get(Table.STAGED_PIECES, keyOf(id))
                .map(Decoder::new)
                .filter(in -> in.remaining() > Hash.BYTES && Hash.decode(in).equals(id.root()))
                .map(in -> in.raw(in.remaining()));
    }

    /** Writes reach the disk in order, so no loss of power can leave the old state changed and this record missing. */
    public void commit(Whole snapshot) {
        submit(Run.of(Table.STAGED_SNAPSHOT, 0, snapshot::encode));
    }

    public Optional<Whole> committed() {
        return disk.get(Table.STAGED_SNAPSHOT, 0).map(bytes -> Decoder.whole(bytes, Whole::decode));
    }

    /** Loading a state checks no tree, so only this shows that a restoration was cut short with all records there, but not all pages. */
    void beginOverwriting() {
        submit(Run.of(Table.STAGED_SNAPSHOT, OVERWRITING, new byte[1]));
    }

    public boolean isOverwriting() {
        return disk.get(Table.STAGED_SNAPSHOT, OVERWRITING).isPresent();
    }

    /** Clears all this away, and submits the batch that completes a snapshot. The tables are whole by now, so a restart between the two needs no chunk. */
    public void clearWith(Batch batch) {
        batch.add(Run.of(Table.STAGED_SNAPSHOT, 0, new byte[0]));
        batch.add(Run.of(Table.STAGED_SNAPSHOT, OVERWRITING, new byte[0]));
        disk.then(_ -> List.of(Table.STAGED_TREE_PAGES, Table.STAGED_PIECES).forEach(store::clear));
        disk.submit(batch);
    }

    void submit(Run run) {
        var batch = new Batch();
        batch.add(run);
        disk.awaitRoom();
        disk.submit(batch);
    }

    @SuppressWarnings("EnumOrdinal") // A chunk that is looked for in the wrong place is only fetched again.
    private static long keyOf(PieceId id) {
        return ((long) id.kind().ordinal() << 48) + HotTable.firstKeyOf(id.number()) + id.offset();
    }
}
