package coop.tidewater.ledger.snapshot;

/** What became of a piece that a peer sent. */
public enum Delivery {
    KEPT,
    /** It is not needed, or not any more, and was not looked at. */
    SURPLUS,
    FORGED
}
