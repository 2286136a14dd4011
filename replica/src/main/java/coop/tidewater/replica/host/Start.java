package coop.tidewater.replica.host;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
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
 * @param diskIsOriginal the folder was made when the network was founded, or it holds an event of this node's own; and
 *     it was neither found damaged nor declared restored since. Only such a disk may restart a network that stands still
 * @param seed of every random choice
 */
public record Start(
        int self,
        BlockHeader certified,
        Lineage lineage,
        boolean hasState,
        List<Event> logged,
        List<Note> notes,
        boolean diskIsOriginal,
        long seed) {
    public Hash network() {
        return lineage.genesis().hash();
    }

    public Roster roster() {
        return lineage.newest().roster();
    }
}
