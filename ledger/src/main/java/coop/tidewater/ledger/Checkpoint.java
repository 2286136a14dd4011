package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;

/**
 * Names the block whose state the store holds. It is written in one batch with that state; the certified blocks after it
 * are replayed at the next start.
 *
 * @param ordinal how many segments of the {@link ReceiptIndex} are closed. Every snapshot closes one, so it also tells those apart
 * @param restoredMillis the time of the last block that was reached by a snapshot, or 0
 * @param stalledMillis as in the {@link StateSummary}. No table holds it
 * @param numbering likewise
 */
public record Checkpoint(
        Hash network,
        long ordinal,
        Anchor anchor,
        long postCount,
        long restoredMillis,
        long stalledMillis,
        Numbering numbering) {
    /** How long a member can count on getting an action's receipt again. */
    private static final long RECEIPT_MEMORY_MILLIS = 10 * 60_000;

    public static Checkpoint founding(Genesis genesis, long postCount) {
        return new Checkpoint(genesis.hash(), 0, Anchor.of(genesis), postCount, 0, 0, Numbering.UNRESCUED);
    }

    /** A store that has none is empty, and so holds no state with the genesis's root. */
    public static Checkpoint read(Store store, Genesis genesis) {
        Checkpoint checkpoint = store.get(Table.CHECKPOINT, 0)
                .map(bytes -> Decoder.whole(bytes, Checkpoint::decode))
                .orElseGet(() -> founding(genesis, 0));
        if (!checkpoint.network.equals(genesis.hash())) {
            throw new StoreException("the stored state is of network " + checkpoint.network + ", not of " + genesis);
        }
        return checkpoint;
    }

    Checkpoint next(Anchor block, StateSummary state, boolean closesSegment) {
        return new Checkpoint(
                network,
                closesSegment ? ordinal + 1 : ordinal,
                block,
                state.posts().count(),
                restoredMillis,
                state.stalledMillis(),
                state.numbering());
    }

    Checkpoint restoredTo(Anchor block, StateSummary state) {
        long millis = block.header().position() == 0 ? 0 : block.header().timeMillis();
        return new Checkpoint(
                network, ordinal + 1, block, state.posts().count(), millis, state.stalledMillis(), state.numbering());
    }

    private static Checkpoint decode(Decoder in) {
        return new Checkpoint(
                Hash.decode(in),
                in.varint(),
                Anchor.decode(in),
                in.varint(),
                in.varint(),
                in.remaining() > 0 ? in.varint() : 0,
                in.remaining() > 0 ? new Numbering(in.list(Integer.MAX_VALUE, Decoder::varint)) : Numbering.UNRESCUED);
    }

    public Run toRun() {
        return Run.of(Table.CHECKPOINT, 0, out -> {
            network.encode(out);
            anchor.encode(out.varint(ordinal));
            out.varint(postCount).varint(restoredMillis);
            // Until the vote for version 4 there is neither, and the release before can still read this.
            if (stalledMillis > 0 || !numbering.firsts().isEmpty()) {
                out.varint(stalledMillis).list(numbering.firsts(), (first, to) -> to.varint(first));
            }
        });
    }

    /** Whether, as of that block, a snapshot had lately skipped blocks whose receipts other nodes still give. */
    boolean followsAGap(BlockHeader block) {
        return restoredMillis > 0 && block.timeMillis() - restoredMillis < RECEIPT_MEMORY_MILLIS;
    }
}
