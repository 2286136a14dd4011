package coop.tidewater.node.log;

import java.io.IOException;

/** The log has lost something that had been synced. No crash does that; a failing disk or a stray hand does. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(String file, String damage) {
        super("the event log is corrupt: " + file + " " + damage);
    }
}
