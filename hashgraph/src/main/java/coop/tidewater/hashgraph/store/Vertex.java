package coop.tidewater.hashgraph.store;

import coop.tidewater.hashgraph.view.View;
import coop.tidewater.protocol.event.Event;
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

    /** Room for a walk of the graph to leave marks in, which spares it a hash table. The walk must take them back. */
    public BitSet marks() {
        if (marks == null) {
            marks = new BitSet();
        }
        return marks;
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
