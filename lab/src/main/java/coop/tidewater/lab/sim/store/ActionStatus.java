package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockHeader;

/** What a node can tell a client about an action. */
public sealed interface ActionStatus {
    /** It may yet be applied. */
    record Open() implements ActionStatus {}

    record Receipted(long position, Outcome outcome, BlockHeader block) implements ActionStatus {}

    /**
     * Its number is used: by another action, or by itself in a block below the oldest whose receipts must be kept.
     *
     * @param saysAskAnother a real node would answer "outcome unknown", since it may have skipped the receipt
     */
    record Closed(long receiptsKeptFromHeight, boolean saysAskAnother) implements ActionStatus {}
}
