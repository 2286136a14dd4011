package coop.tidewater.node.core.outbox;

import coop.tidewater.protocol.event.Item;

/** A client's item, from when the {@link Outbox} takes it until it is settled. */
final class Outgoing {
    final Item item;
    long queuedMillis;

    /** The times that it has left and come to nothing. A parcel that was declined does not count. */
    int attempts;

    /** While there are any, it goes to a {@link Rendezvous}. */
    int meetingsLeft;

    /** It is to be carried even if it has been seen in an event, since nothing came of that. */
    boolean insists;

    boolean isSettled;

    Outgoing(Item item, long queuedMillis, int meetingsLeft) {
        this.item = item;
        this.queuedMillis = queuedMillis;
        this.meetingsLeft = meetingsLeft;
    }
}
