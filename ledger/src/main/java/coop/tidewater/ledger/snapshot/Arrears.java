package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.roster.Roster;
import java.util.Optional;

/** What a ledger lacks of the blocks and posts that are not released. Only the nodes keep those, so each must have its copy. */
public record Arrears(Optional<Gap> gap, boolean lacksPosts) {
    /** Of a ledger that has no state, or is about to take another. */
    public static final Arrears UNKNOWN = new Arrears(Optional.empty(), true);

    /**
     * The oldest blocks that a snapshot took the ledger past, and that it has yet to fetch.
     *
     * @param roster certified all from the first to the last
     * @param blocksLeft here and after these
     */
    public record Gap(long firstHeight, long lastHeight, Roster roster, long blocksLeft) {}

    public boolean isNone() {
        return gap.isEmpty() && !lacksPosts;
    }
}
