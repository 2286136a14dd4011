package coop.tidewater.ledger.archive;

/** What was asked for exists, but this node has dropped it or never had it, and no archive gave it. */
public final class ArchivedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ArchivedException(String message) {
        super(message, null, false, false);
    }
}
