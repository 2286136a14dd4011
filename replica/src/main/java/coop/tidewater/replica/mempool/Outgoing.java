package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.peers.Peer;
import org.jspecify.annotations.Nullable;

/** A client's action, from when the {@link Mempool} takes it until it is settled. */
final class Outgoing {
    final IncomingAction action;
    final Item item;
    final long tag;

    /** Its account had much waiting already. */
    final boolean isBulk;

    final long queuedMillis;

    /** The times that it has left and come to nothing. A batch that was declined does not count. */
    int attempts;

    /** It is to be carried even if it has been seen in an event, since nothing came of that. */
    boolean insists;

    /** A forwardee had no room for it, so others are likely to be as full. */
    boolean wasDeclined;

    @Nullable
    Peer forwardee;

    /** The graph's round when it was seen there, and the time when that round had been certified. */
    long round;

    long passedMillis;

    /** It has counted against its share and the release rate. */
    boolean isCharged;

    boolean isSettled;

    Outgoing(IncomingAction action, boolean isBulk, long queuedMillis) {
        this.action = action;
        this.item = action.item();
        this.tag = item.tag();
        this.isBulk = isBulk;
        this.queuedMillis = queuedMillis;
    }
}
