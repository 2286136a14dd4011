package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import java.util.List;
import java.util.Optional;

/** A ledger as it helps peers to catch up. Any thread may call it, and it may wait for the disk. */
public interface Donor {
    /** Consecutive certified blocks within both limits; but at least one, if the first is kept here. */
    List<Block> blocks(long fromHeight, int maxCount, long maxBytes);

    /** That body as a {@link LeanBody}, for a node whose state is of that height or later. */
    default byte[] leanBody(byte[] body, long heldHeight) {
        return body;
    }

    /** The blocks that ended {@code fromEpoch} and the epochs after it, each with the roster that it named. */
    List<EpochChange> epochChanges(long fromEpoch, int maxCount);

    /** The blocks whose state it can serve, the newest first. */
    List<Anchor> snapshots();

    Optional<byte[]> piece(PieceId id);

    /** Where the accounts that have lines in {@linkplain Arrears.Unlined these blocks} had got to before them. Empty if it lacks those. */
    Optional<byte[]> chainsBefore(long firstHeight, long lastHeight);

    /** The newest governance record with its proof, which says where the nodes are now. */
    default Optional<Answer> provedGovernance() {
        return Optional.empty();
    }
}
