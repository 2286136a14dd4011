package coop.tidewater.node.rescue;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A stopped node's ledger, under the rules of the version that it is in. */
sealed interface Engine extends AutoCloseable permits LiveEngine, Version1Engine {
    /** Whether it holds all that the next block needs, and that block is of its version. */
    boolean canApply();

    Anchor certified();

    /** Up to the epoch of the block after {@link #certified()}. */
    Lineage lineage();

    Optional<Block> block(long height);

    /** The newest block that it has computed. */
    BlockHeader applied();

    /**
     * Applies the rounds of the present epoch that the events decide, and gives their blocks.
     *
     * @param stopsAfter asked about the newest block before each further one
     * @throws FailedRound if a rule throws
     */
    List<BlockHeader> applyDecided(LoggedEvents events, Predicate<BlockHeader> stopsAfter);

    /** The same, for a ledger that is to apply nothing more. No node can have signed a round in which a rule fails. */
    default List<BlockHeader> applyUntilARuleFails(LoggedEvents events) {
        try {
            return applyDecided(events, _ -> false);
        } catch (FailedRound failed) {
            return failed.decidedBefore();
        }
    }

    byte[] uncertifiedBody(long height);

    void replay(Block block);

    BlockHeader restart(Hash nonce);

    /** Takes the checked certificate of the oldest uncertified block. */
    void certify(CertifiedHeader block);

    @Override
    void close();
}
