package coop.tidewater.ledger;

import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Decoder;

/**
 * Names the block whose state the store holds. It is written in one batch with that state; the certified blocks after it
 * are replayed at the next start.
 *
 * @param ordinal how many checkpoints came before; the founding state is number 0
 */
record Checkpoint(Hash network, long ordinal, Anchor anchor, long postCount) {
    static Checkpoint read(Store store, Genesis genesis) {
        byte[] bytes =
                store.get(Table.CHECKPOINT, 0).orElseThrow(() -> new StoreException("the store holds no ledger"));
        Checkpoint checkpoint = Decoder.whole(
                bytes, in -> new Checkpoint(Hash.decode(in), in.varint(), Anchor.decode(in), in.varint()));
        if (!checkpoint.network.equals(genesis.hash())) {
            throw new StoreException("the stored state is of network " + checkpoint.network + ", not of " + genesis);
        }
        return checkpoint;
    }

    Run toRun() {
        return Run.of(Table.CHECKPOINT, 0, out -> {
            network.encode(out);
            anchor.encode(out.varint(ordinal));
            out.varint(postCount);
        });
    }
}
