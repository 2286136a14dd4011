package coop.tidewater.replica.host;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.event.Item;

/**
 * An action that a client brings. All but the item decides only when and how it enters the graph, never its outcome.
 *
 * @param payments how many it makes in bulk
 * @param coopWeight the co-op's part of the network's capacity, against that of the others
 * @param isRepeat the client says that other nodes may have it too, so all hand it to one forwardee
 * @param isOverdue it is a repeat that has been coming for so long that no other node can be counted on
 * @param waitedMillis how long it stood at this node's door
 */
public record IncomingAction(
        Item item,
        int payments,
        long account,
        int coop,
        long coopWeight,
        boolean isRepeat,
        boolean isOverdue,
        long waitedMillis) {
    /** What an action takes beside its own bytes: in memory while it waits, and as the work of checking and applying it. */
    public static final long OVERHEAD_BYTES = 512;

    /** A payment in a batch is applied like any other, but is not checked or carried by itself. */
    private static final long PAYMENT_COST = OVERHEAD_BYTES / 2;

    /** One that is not overdue. */
    public IncomingAction(
            Item item, int payments, long account, int coop, long coopWeight, boolean isRepeat, long waitedMillis) {
        this(item, payments, account, coop, coopWeight, isRepeat, false, waitedMillis);
    }

    /** Whether the ledger may put it off through no fault of its carrier: a batch if there are too many, or a ballot by the judge's clock. */
    public boolean mayBePutOff() {
        return payments > 0 || Action.of(item.bytes()).operation() instanceof Operation.CastBallot;
    }

    public long cost() {
        return item.bytes().length + OVERHEAD_BYTES + payments * PAYMENT_COST;
    }
}
