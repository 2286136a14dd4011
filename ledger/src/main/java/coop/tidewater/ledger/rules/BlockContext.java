package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Committee;

/**
 * What rules may know of a block, beside the state and its contents.
 *
 * @param last the block before. Its hashes may be missing, and no rule reads them
 * @param versionEnds with this block counted
 * @param followsAnUpgrade whether an earlier version's rules made the block before
 */
public record BlockContext(
        Genesis genesis,
        Committee committee,
        BlockHeader last,
        long timeMillis,
        VersionEnds versionEnds,
        boolean followsAnUpgrade) {
    public long height() {
        return last.height() + 1;
    }
}
