package coop.tidewater.lab.check;

/** What the ledger promises while fewer than a third of its nodes are faulty. */
public enum Promise {
    /** A receipted action is never lost or reordered. */
    P1,
    /** Every honest node applies the same order, and has the same state hash at every position. */
    P2,
    /** An action is applied at most once; bad signatures and replays are rejected. */
    P3,
    /** A client's reads never go backward in position. */
    P4,
    /** Without a supermajority connected, nothing is ordered. */
    P5,
    /** A fault costs time, never a right answer: every honest node serves again and reaches the final position. */
    P6,
    /** No client or member can stop a node: none exits or halts while an abuser acts, or afterwards. */
    P7,
    /** Any receipt can be fetched again, and any statement is complete. */
    P8,
    CREDITS_CONSERVED;

    /** Its name in a report. */
    public String label() {
        return this == CREDITS_CONSERVED ? "credits_conserved" : name();
    }
}
