package coop.tidewater.ledger.archive;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A disk gives an error for an object's file. That may be a bad sector, or may pass. So it may be replaced, but only by all that it held. */
public final class UnreadableException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public UnreadableException(String why, IOException cause) {
        super(why, cause);
    }
}
