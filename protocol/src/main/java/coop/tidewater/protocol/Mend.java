package coop.tidewater.protocol;

/**
 * Every way in which the live rules differ between the versions that they serve, with the version that brings it. Each says what was
 * wrong before, and names its entry in journal/bugs. A rule asks its {@link Mends}, and never compares a number.
 */
public enum Mend {
    /** v5-halts-3: a plain vote for a payout of held credits used up the officers' votes, was called done, and paid nothing. */
    PLAIN_VOTE_ON_HELD_CREDITS(Version.FIFTH),

    /** v5-rules-1: an exception in any rule halted every node, and again at each start. Now only its action is refused. */
    RULE_THAT_THROWS(Version.FIFTH);

    private final int since;

    Mend(int since) {
        this.since = since;
    }

    /** The first version that has it. */
    public int since() {
        return since;
    }
}
