package coop.tidewater.migrate.v1.ledger.state;

/** What was asked for exists, but has not reached this node yet. Nothing was changed, and it may be tried again. */
public final class NotHeldException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotHeldException(String what) {
        super("it is still fetching " + what, null, false, false);
    }
}
