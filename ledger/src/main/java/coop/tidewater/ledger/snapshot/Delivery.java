package coop.tidewater.ledger.snapshot;

/** What became of a piece that a peer sent. */
public enum Delivery {
    KEPT,
    /** It is not needed, or not any more, and was not looked at. */
    SURPLUS,
    /** It lacks a body that is not erased as far as this node knows. The peer may be further on, or be holding it back. */
    STRIPPED,
    FORGED
}
