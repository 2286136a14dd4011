package coop.tidewater.migrate.v1.hashgraph;

/** What became of an event that was offered to the {@link Hashgraph}. */
public enum Admission {
    ADDED,
    DUPLICATE,
    /** Its round is pruned. It is not needed, not even as a parent. */
    BELOW_FLOOR,
    /** A parent at or above the floor is not held. Offer it again when that parent comes or the floor rises. */
    MISSING_PARENT,
    /**
     * Its parents do not give it the round that it declares. Offer it again when the floor reaches that round: a node
     * with a higher floor could not check it, and may rightly have built on it.
     */
    WRONG_ROUND
}
