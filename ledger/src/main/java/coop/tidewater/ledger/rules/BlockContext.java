package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Committee;

/**
 * What rules may know of a block, beside the state and its contents.
 *
 * @param last the block before. Its hashes may be missing, and no rule reads them
 * @param versionEnds with this block counted
 * @param lastVersion whose rules made the block before
 */
public record BlockContext(
        Genesis genesis,
        Committee committee,
        BlockHeader last,
        long timeMillis,
        VersionEnds versionEnds,
        int lastVersion) {
    public long height() {
        return last.height() + 1;
    }

    public Mends mends() {
        return committee.roster().mends();
    }

    /** Whether it is the first that the live rules make of a state that frozen rules have left. */
    public boolean followsFrozenRules() {
        return lastVersion < Version.FOURTH;
    }

    /** Whether it is the first that has that mend, after one that lacked it. */
    public boolean brings(Mend mend) {
        return mends().has(mend) && !new Mends(lastVersion).has(mend);
    }
}
