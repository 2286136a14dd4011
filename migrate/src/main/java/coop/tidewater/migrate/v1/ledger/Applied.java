package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import coop.tidewater.migrate.v1.protocol.roster.Roster;

/** A block that has been computed, and the roster for the block after it: a new one only if it ends its epoch. */
public record Applied(BlockHeader header, Roster nextRoster) {}
