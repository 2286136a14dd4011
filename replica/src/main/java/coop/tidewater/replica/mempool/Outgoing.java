package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.IncomingAction;

/** A client's item, from when the {@link Mempool} takes it until it is settled. */
final class Outgoing {
    final IncomingAction action;
    final Item item;

    /** Its account had much waiting already. */
    final boolean isBulk;

    final long queuedMillis;

    /** The times that it has left and come to nothing. A parcel that was declined does not count. */
    int attempts;

    /** While there are any, it goes to a {@link Rendezvous}. */
    int meetingsLeft;

    /** It is to be carried even if it has been seen in an event, since nothing came of that. */
    boolean insists;

    boolean isSettled;

    Outgoing(IncomingAction action, boolean isBulk, long queuedMillis) {
        this.action = action;
        this.item = action.item();
        this.isBulk = isBulk;
        this.queuedMillis = queuedMillis;
    }
}
