package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;

/** No node has proved what became of an action, so it may have been applied. Give it to {@link LedgerClient#settle}, and sign no other. */
public final class UnsettledException extends LedgerException {
    private static final long serialVersionUID = 1;

    private final transient Action action;

    UnsettledException(Action action) {
        super(Problem.Code.OUTCOME_UNKNOWN, "no node gave a receipt, or proved that there will be none");
        this.action = action;
    }

    public Action action() {
        return action;
    }
}
