package coop.tidewater.protocol;

/**
 * Every way in which the live rules differ between the versions that they serve, with the version that brings it. Each says what was
 * wrong before, and names its entry in journal/bugs. A rule asks its {@link Mends}, and never compares a number.
 */
public enum Mend {
    /** v5-halts-4, v5-liars-1: the ration charged rows and a rent's written months less than they read, and a cancellation far more. */
    UNCHARGED_READS(Version.FIFTH),

    /** v5-halts-3: a plain vote for a payout of held credits used up the officers' votes, was called done, and paid nothing. */
    PLAIN_VOTE_ON_HELD_CREDITS(Version.FIFTH),

    /** v5-rules-1: an exception in any rule halted every node, and again at each start. Now only its action is refused. */
    RULE_THAT_THROWS(Version.FIFTH),

    /** v5-rules-3: forgiving a coming month did not write a due motion down, so the rent owed that month again. Such records are repaired. */
    SETTLED_MONTH_OWED_AGAIN(Version.FIFTH),

    /** v5-rules-5: forgiving a coming month made a debt of every month before it, even of those that had not begun or were not confirmed. */
    FAR_FORGIVENESS(Version.FIFTH),

    /** v5-rules-2: a stall put off a motion that had taken effect already, so the rents that it had stopped owed further months. */
    PAST_MOTION_PUT_OFF(Version.FIFTH),

    /** v5-rules-4: an operator's account could get a mandate by accepting a rent, and could then neither cancel it nor seat new keys. */
    OPERATORS_MANDATE(Version.FIFTH),

    /** v5-user-1: accepting a cheaper rent lowered the mandate at once, so the dearer months before it could not be collected. */
    CHEAPER_RENT_LOWERS_MANDATE(Version.FIFTH),

    /** v5-operate-5: a co-op that joined under an unused id below the highest got the base budget as earlier votes had scaled it. */
    BUDGET_OF_AN_UNUSED_ID(Version.FIFTH),

    /** v5-n-5: a member's one sum for several months could not say what was owed before it, so two devices both paid it. */
    SUM_FOR_SEVERAL_MONTHS(Version.FIFTH),

    /** v5-review-1: a closed account stayed in its closed spaces, but could pass none of their secrets on. */
    KEY_NOTES_OF_A_CLOSED_ACCOUNT(Version.FIFTH);

    private final int since;

    Mend(int since) {
        this.since = since;
    }

    /** The first version that has it. */
    public int since() {
        return since;
    }
}
