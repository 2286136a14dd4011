package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An event as one node holds it. It finds its parents by name, not by reference, so pruned events can be collected. */
final class Vertex {
    final Event event;
    final View view;
    boolean ordered;

    /** The judges that descend from it; used only while a round is being ordered. */
    @Nullable
    BitSet reachedBy;

    Vertex(Event event, View view) {
        this.event = event;
        this.view = view;
    }

    @Override
    public String toString() {
        return event.toString();
    }
}
