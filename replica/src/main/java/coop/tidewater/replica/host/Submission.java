package coop.tidewater.replica.host;

/** What became of an item that a client brought. Anything but {@link #TAKEN} means that this node will not order it. */
public enum Submission {
    TAKEN,
    /** Too much is waiting already. */
    OVERLOADED,

    /** Its account has more waiting than its share, and should send fewer. */
    OVER_SHARE,
    /** No supermajority is in reach, so nothing is being ordered. */
    STALLED,
    /** This node is waiting for a snapshot. */
    CATCHING_UP,
    /** This node is too short of processor for clients. */
    VOTING_ONLY,
    /** This node has no seat in the roster. */
    UNSEATED
}
