package coop.tidewater.protocol.event;

/** A {@link KeylessPayload} leaves out a key that the reader does not have. Its sender need not be lying. */
public final class UnknownKeyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownKeyException() {
        super("a payload leaves out a key that is not known here", null, false, false);
    }
}
