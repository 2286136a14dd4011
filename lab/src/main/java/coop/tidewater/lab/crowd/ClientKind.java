package coop.tidewater.lab.crowd;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import java.util.Locale;

/** How a client decides when to ask again, and whom. */
public enum ClientKind {
    /** By the workload's {@code retry}. It never changes, so that figures stay comparable. */
    FIXED,
    /** By the policy that the client libraries ship. */
    LIBRARY;

    /** A bulk payment always fails over as the library does. */
    public boolean wantsAcknowledgementOf(Action action) {
        return this == LIBRARY || action.operation() instanceof Operation.PayBatch;
    }

    /** As on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
