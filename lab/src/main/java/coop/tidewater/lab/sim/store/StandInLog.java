package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.event.Event;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the events themselves, which all the nodes of a large simulation share. */
public final class StandInLog implements NodeLog {
    private final Deque<Event> events = new ArrayDeque<>();
    private @Nullable Event ownNewest;

    @Override
    public List<Event> open() {
        if (ownNewest != null && !events.contains(ownNewest)) {
            events.addFirst(ownNewest);
        }
        return List.copyOf(events);
    }

    @Override
    public @Nullable Event ownNewest() {
        return ownNewest;
    }

    @Override
    public void write(List<Entry> entries) {
        for (Entry entry : entries) {
            events.addLast(entry.event());
            ownNewest = entry.isOwn() ? entry.event() : ownNewest;
        }
    }

    @Override
    public void interrupt(List<Entry> entries) {}

    @Override
    public NodeLog copy() {
        var copy = new StandInLog();
        copy.events.addAll(events);
        copy.ownNewest = ownNewest;
        return copy;
    }

    @Override
    public boolean losePower() {
        return false;
    }

    @Override
    public void trim(long epoch, long round) {
        while (!events.isEmpty()
                && (events.getFirst().epoch() < epoch
                        || (events.getFirst().epoch() == epoch
                                && events.getFirst().round() < round))) {
            events.removeFirst();
        }
    }
}
