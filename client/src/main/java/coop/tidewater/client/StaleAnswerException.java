package coop.tidewater.client;

import coop.tidewater.protocol.api.Problem;

/** A node answered a read from before the position that was asked for, which no honest node does. */
public final class StaleAnswerException extends LedgerException {
    private static final long serialVersionUID = 1;

    private final long position;

    public StaleAnswerException(long position) {
        super(Problem.Code.FORGED, "the answer is older than was asked");
        this.position = position;
    }

    /** The position that the answer reflected. */
    public long position() {
        return position;
    }
}
