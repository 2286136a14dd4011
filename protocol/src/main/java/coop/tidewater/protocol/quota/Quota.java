package coop.tidewater.protocol.quota;

import java.util.List;
import java.util.Locale;

/** The things that are rationed, all in bytes. All but the first are allowances of history, which refill. */
public enum Quota {
    /** What nodes hold in memory: accounts, spaces, roles, invitations and pages of used numbers. */
    MEMORY("memory budget"),
    /** Actions that one account may honestly sign by the thousand: payments, enrolments, invitations, changes of role. */
    BUSINESS("allowance for payments and administration"),
    /** Posts, and all other actions. */
    PERSONAL("allowance for posts and other personal actions"),
    /** An action that the rules refuse is charged here as well. */
    FAILURES("allowance for failed actions"),
    /** An account's own small store, for what must work when the rest is spent. */
    RESERVE("reserve for keys and governance");

    public static final List<Quota> ALL = List.of(values());
    /** Those that a co-op has too. */
    public static final List<Quota> SHARED = List.of(MEMORY, BUSINESS, PERSONAL, FAILURES);

    private final String title;

    Quota(String title) {
        this.title = title;
    }

    public String title() {
        return title;
    }

    public String slug() {
        return name().toLowerCase(Locale.ROOT);
    }
}
