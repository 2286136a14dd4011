package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Layer;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A well-signed event that is not in the graph yet, for want of a parent. */
final class BufferedEvent {
    /** The {@link #sender} of an event from this node's own log. */
    static final int FROM_LOG = -1;

    /** A bare one is replaced by its whole form, if its sender's claims tell that. */
    CompactEvent event;

    final int sender;
    final long arrivedMillis;

    /** The peer whose room it takes up while it waits. */
    int payer;

    /** Those that sent it again meanwhile. */
    final BitSet otherSenders = new BitSet(0);

    final long oldestParentRound;

    /** Of the parents by other creators. */
    final long oldestOtherParentRound;

    /** What it last had to wait for. */
    final List<MissingEvent> awaited = new ArrayList<>(0);

    /** How many of those are still missing. With none it is ready, or parked until a higher floor admits it. */
    int missing;

    /** Whether a parent is by a forker, as of when so many were known. */
    boolean namesAForker;

    int knownForkers;

    /** It was not pushed by its creator, in order. */
    boolean isOutOfTurn;

    /** It takes up its payer's room. False before it first has to wait, and once admitted or dropped. */
    boolean isWaiting;

    /** It is in the queue of those to be tried again. */
    boolean isReady;

    /** Its compact form will not do, and it is being pulled again with its parents' hashes. */
    boolean isWantedInFull;

    BufferedEvent(CompactEvent event, int sender, long arrivedMillis, boolean isOutOfTurn) {
        this.event = event;
        this.sender = sender;
        this.payer = sender;
        this.arrivedMillis = arrivedMillis;
        this.isOutOfTurn = isOutOfTurn;
        long oldest = event.ref().round();
        long oldestOther = oldest;
        for (Layer parents : event.parentLayers()) {
            oldest = Math.min(oldest, parents.round());
            if (parents.creators().cardinality()
                    > (parents.creators().get(event.ref().creator()) ? 1 : 0)) {
                oldestOther = Math.min(oldestOther, parents.round());
            }
        }
        this.oldestParentRound = oldest;
        this.oldestOtherParentRound = oldestOther;
    }

    EventRef ref() {
        return event.ref();
    }

    long round() {
        return event.ref().round();
    }

    boolean isCompact() {
        return event.wholeEvent() == null;
    }
}
