package coop.tidewater.migrate.v3.protocol.quota;

import java.util.List;

/** The things that are rationed, all in bytes. Those between the first and the last two are allowances, which refill. */
public enum Quota {
    /** The state: entries of trees on the nodes' disks and, at a higher price, records in their memory. */
    MEMORY("memory budget"),
    /** Actions that one account may honestly sign by the thousand: payments, enrolments, invitations, changes of role. */
    BUSINESS("allowance for payments and administration"),
    /** Posts, and all other actions. */
    PERSONAL("allowance for posts and other personal actions"),
    /** An action that the rules refuse is charged here as well. */
    FAILURES("allowance for failed actions"),
    /** An account's own small store, for what must work when the rest is spent. */
    RESERVE("reserve for keys and governance"),
    /** A co-op's posts, for as long as they are {@link Unarchived}. */
    POSTS("room on the nodes' disks for posts that are not released yet"),
    /** The same for all of its other actions. It lasts far longer. */
    HISTORY("room on the nodes' disks for history that is not released yet");

    /** Those that a {@link Usage} counts. */
    public static final List<Quota> OF_ACCOUNT = List.of(MEMORY, BUSINESS, PERSONAL, FAILURES, RESERVE);

    /** Those that a co-op has too. */
    public static final List<Quota> SHARED = List.of(MEMORY, BUSINESS, PERSONAL, FAILURES);

    private final String title;

    Quota(String title) {
        this.title = title;
    }

    public String title() {
        return title;
    }
}
