package coop.tidewater.replica.host;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;

/**
 * What a node finds on its disk.
 *
 * @param self the id of this node's seat
 * @param certified the ledger's newest certified block, or the genesis
 * @param lineage up to the epoch of the block after that one
 * @param hasState whether the ledger holds the state of that block. If not, it must come from a snapshot
 * @param logged the whole event log, synced, in the order written; this node's newest event is never trimmed from it
 * @param notes those in the same log
 * @param proofs of forks, in the same log
 * @param firstRememberedEpoch from this epoch on, the log holds the last event that the node has signed in each. {@link #NO_EPOCH} for a
 *     disk that is empty, damaged or restored. Only in an epoch that it remembers may a node restart a network that stands still
 * @param seed of every random choice
 */
public record Start(
        int self,
        BlockHeader certified,
        Lineage lineage,
        boolean hasState,
        List<Event> logged,
        List<Note> notes,
        List<ForkProof> proofs,
        long firstRememberedEpoch,
        long seed) {
    public static final long NO_EPOCH = Long.MAX_VALUE;

    public Hash network() {
        return lineage.genesis().hash();
    }

    public Roster roster() {
        return lineage.newest().roster();
    }
}
