package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;

/**
 * A block that this node has computed, and the roster for the block after it: a new one only if it ends its epoch.
 *
 * @param placedByEvent for a round that was just applied, how many of each event's items took a position. Otherwise empty
 */
public record Applied(BlockHeader header, Roster nextRoster, List<Integer> placedByEvent) {
    public Applied(BlockHeader header, Roster nextRoster) {
        this(header, nextRoster, List.of());
    }
}
