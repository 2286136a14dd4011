package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An event that is needed and is not in the graph. It may be in the buffer, waiting for parents of its own. */
final class MissingEvent {
    /** The referrer has said that this event is the one, and the other peer was asked for it. */
    record Lead(int referrer, EventRef event, int asked) {}

    final EventRequest request;

    /** The peer whose room it takes up. */
    final int opener;

    final long openedMillis;
    final List<BufferedEvent> dependents = new ArrayList<>();

    /** The peers that should hold it, having sent a descendant or listed one as a tip. */
    final BitSet holders = new BitSet();

    /** Those of them that have named it themselves. The others were passed down from what waits for it. */
    final BitSet namers = new BitSet(0);

    final BitSet asked = new BitSet(0);

    /** Whether a dependent has left the buffer. Its memory counts against nobody now, so it must be let go. */
    boolean hasLostADependent;

    @Nullable
    Lead lead;

    boolean isOpen = true;

    /** When to ask next whether its slot holds another event elsewhere. */
    long probeMillis;

    MissingEvent(EventRequest request, int opener, long nowMillis) {
        this.request = request;
        this.opener = opener;
        this.openedMillis = nowMillis;
        this.probeMillis = nowMillis + LATE_MILLIS;
    }

    Stream<BufferedEvent> waitingDependents() {
        return dependents.stream().filter(dependent -> dependent.isWaiting);
    }
}
