package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Store;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.protocol.block.Block;
import coop.tidewater.migrate.v1.protocol.block.CertifiedHeader;
import coop.tidewater.migrate.v1.protocol.proof.EpochChange;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;

/** The certified blocks and the changes of epoch, as version 1 stores them. */
public record History(Store store) {
    /** What a certified header takes on the disk, roughly. */
    static final int HEADER_BYTES = 320;

    static void save(CertifiedHeader block, BlockMaker.Link link, Batch batch) {
        long height = block.header().height();
        batch.add(Run.of(Table.BLOCK_HEADERS, height, block::encode));
        batch.add(Run.of(Table.BLOCK_BODIES, height, link.body()));
        ReceiptPages.save(height, link.outcomes(), link.body().length, batch);
    }

    static void save(EpochChange change, Batch batch) {
        batch.add(Run.of(Table.EPOCH_CHANGES, change.lastBlock().header().epoch(), change::encode));
    }

    public Optional<Block> block(long height) {
        return store.get(Table.BLOCK_HEADERS, height)
                .map(bytes -> Decoder.whole(bytes, CertifiedHeader::decode))
                .flatMap(certified -> store.get(Table.BLOCK_BODIES, height).map(body -> new Block(certified, body)));
    }

    public Optional<EpochChange> endOf(long epoch) {
        return store.get(Table.EPOCH_CHANGES, epoch).map(bytes -> Decoder.whole(bytes, EpochChange::decode));
    }
}
