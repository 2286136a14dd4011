package coop.tidewater.ledger;

import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import java.util.OptionalLong;

/**
 * All that a starting replica needs to know of its ledger.
 *
 * @param block the newest certified one
 * @param lineage up to the epoch of the block after it
 * @param accounts about how many the state has. Empty if the ledger has no state
 */
public record Head(Anchor block, Lineage lineage, OptionalLong accounts) {
    public boolean hasState() {
        return accounts.isPresent();
    }

    public Roster roster() {
        return lineage.newest().roster();
    }
}
