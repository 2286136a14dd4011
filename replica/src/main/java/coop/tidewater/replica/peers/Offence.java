package coop.tidewater.replica.peers;

/**
 * The table of penalties. Each offence puts a peer in debt, for one role, by so many milliseconds. None of them is proof of
 * a lie, so a debt only decides who is preferred, and always runs out.
 */
public enum Offence {
    /** Its event was not pushed, or not in order. Others may lack it. */
    OUT_OF_TURN(Role.PARENT, 100),
    /** It has not been pushing all its events to this node. It may be showing each to a few. */
    SKIPPED_PUSH(Role.PARENT, 400),
    /** It chose a forker's event as a parent, rounds after the fork was found here. */
    FORKER_AS_PARENT(Role.PARENT, 1_500),
    /** It chose a parent so old that some nodes have dropped it, and must pull the event in full. */
    ANCIENT_PARENT(Role.PARENT, 5_000),
    /** Actions that were forwarded to it never showed up in an event. */
    LOST_FORWARD(Role.FORWARDEE, 10_000),
    /** It did not answer in time for something that it should hold. */
    UNANSWERED(Role.SOURCE, 1_000),
    /** Its page of posts lacked a body. It may only be ahead, and have erased that. */
    STRIPPED_PAGE(Role.SOURCE, 5_000),
    FORGED_ANSWER(Role.SOURCE, 60_000),
    BAD_SIGNATURE(Role.SENDER, 200),
    /** It sent an event with a forged low ticket, which no honest node holds. Finding that out took a millisecond. */
    FORGED_TICKET(Role.SENDER, 10_000),
    BAD_SHARE(Role.SIGNER, 60_000);

    /** What a peer is trusted with. */
    public enum Role {
        /** Its events are chosen as parents. */
        PARENT(0, 5_000),
        /** Actions are forwarded to it. */
        FORWARDEE(0, 10_000),
        /** It is asked for what is missing. */
        SOURCE(0, 60_000),
        /** The signatures that it sends are worth the cost of checking. */
        SENDER(4_000, 60_000),
        /** Its shares are added into certificates. */
        SIGNER(0, 60_000);

        /** A debt up to this has no effect. */
        final int toleratedMillis;

        /** However deep the debt, it ends this long after the last offence. */
        final int longestMillis;

        Role(int toleratedMillis, int longestMillis) {
            this.toleratedMillis = toleratedMillis;
            this.longestMillis = longestMillis;
        }
    }

    final Role role;
    public final int penaltyMillis;

    Offence(Role role, int penaltyMillis) {
        this.role = role;
        this.penaltyMillis = penaltyMillis;
    }
}
