package coop.tidewater.migrate.v1.hashgraph.store;

import coop.tidewater.migrate.v1.hashgraph.view.View;
import coop.tidewater.migrate.v1.protocol.event.Event;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An event as one node holds it. It finds its parents by name, not by reference, so pruned events can be collected. */
public final class Vertex {
    private final Event event;
    private final View view;
    private boolean ordered;
    private @Nullable BitSet marks;

    Vertex(Event event, View view) {
        this.event = event;
        this.view = view;
    }

    public Event event() {
        return event;
    }

    public View view() {
        return view;
    }

    public boolean isOrdered() {
        return ordered;
    }

    public void setOrdered() {
        ordered = true;
    }

    /**
     * A walk of the graph leaves its marks here, which spares it a hash table, and must take them back. Sets of marks are
     * shared, and never changed.
     */
    @SuppressWarnings("ReferenceEquality") // Only a short cut: usually all have the same set.
    public void mark(BitSet more) {
        if (marks == null) {
            marks = more;
        } else if (marks != more) {
            marks = (BitSet) marks.clone();
            marks.or(more);
        }
    }

    public @Nullable BitSet takeMarks() {
        BitSet taken = marks;
        marks = null;
        return taken;
    }

    @Override
    public String toString() {
        return event.toString();
    }
}
