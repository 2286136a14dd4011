package coop.tidewater.client.outbox;

/** A {@link KeyedOutbox} has done nothing for that request. */
public final class KeyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The key was first used for another request. */
        TAKEN,
        /** The key is new, and the outbox does not sign for that account. */
        NO_SIGNER,
        /** The store may have lost what became of the key. */
        CANNOT_TELL,
        /** The same for every key that the store lacks, until the next run: somebody else has used this one's numbers. */
        OVERTAKEN
    }

    private final Reason reason;

    KeyException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }
}
