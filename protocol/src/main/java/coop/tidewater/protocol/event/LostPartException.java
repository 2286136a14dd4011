package coop.tidewater.protocol.event;

/** One of the earlier {@link PayloadParts} did not come, or could not be read. The sender need not be lying. */
public final class LostPartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LostPartException() {
        super("an earlier part of a payload is not here", null, false, false);
    }
}
