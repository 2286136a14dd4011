package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;

/**
 * It is proved that the action can take no position from now on. If it has {@linkplain Standing#EXPIRED expired}, it
 * never took one. If its number is used, it may be this very action that used it: do not sign it again under a new
 * number until you know.
 */
public final class ActionClosedException extends LedgerException {
    private static final long serialVersionUID = 1;

    private final Standing standing;
    private final transient BlockHeader block;

    public ActionClosedException(Action action, Standing standing, BlockHeader block) {
        super(Problem.of(standing, action));
        this.standing = standing;
        this.block = block;
    }

    public Standing standing() {
        return standing;
    }

    /** The position that the proof reflects. */
    public long position() {
        return block.position();
    }
}
