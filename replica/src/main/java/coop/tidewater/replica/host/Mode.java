package coop.tidewater.replica.host;

/** What a node does besides voting and countersigning. {@link VotingOnly} chooses, and any choice is safe. */
public enum Mode {
    /** Everything. In all other modes it is voting only: it has no clients, carries no actions, and leaves its peers to others. */
    FULL,
    /** Its ledger is level and leaves its vote enough time, or a block has lacked a majority. So it still executes. */
    EXECUTING,
    /** Its ledger is behind, and replays what others have certified, a few blocks at a time. It checks no action. */
    FOLLOWING,
    /** Its ledger stands still, since even so its events are late. */
    RESTING,
    /** It has long had time to spare, or cannot go on without its ledger. That catches up at full speed, or by a snapshot. */
    CATCHING_UP;

    public boolean isVotingOnly() {
        return this != FULL;
    }

    public boolean executes() {
        return this == FULL || this == EXECUTING;
    }
}
