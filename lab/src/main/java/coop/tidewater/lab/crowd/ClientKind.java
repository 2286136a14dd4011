package coop.tidewater.lab.crowd;

import java.util.Locale;

/** How a client decides when to ask again, and whom. */
public enum ClientKind {
    /** By the workload's {@code retry}. It never changes, so that figures stay comparable. */
    FIXED,
    /** By the policy that the client libraries ship. */
    LIBRARY;

    /** As on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
