package coop.tidewater.ledger;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Roster;

/** A block that this node has computed, and the roster for the block after it: a new one only if it ends its epoch. */
public record Applied(BlockHeader header, Roster nextRoster) {}
