package coop.tidewater.client;

import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import java.time.Duration;

/**
 * The newest answer that any node proved is too old to pass for the present. The nodes that were asked lag or replay old
 * answers, or the network stands still, or this device's clock is ahead: nothing on the device can tell which.
 * {@link LedgerClient#readNewest} gives such an answer all the same.
 */
public final class OutdatedException extends LedgerException {
    private static final long serialVersionUID = 1;

    private final transient Reading<?> reading;

    OutdatedException(Reading<?> reading, Duration age) {
        super(Problem.Code.BEHIND, "the newest answer that a node proved is " + age.toSeconds() + " s old");
        this.reading = reading;
    }

    Reading<?> reading() {
        return reading;
    }

    /** The block that the answer reflected. */
    public BlockHeader block() {
        return reading.block();
    }
}
