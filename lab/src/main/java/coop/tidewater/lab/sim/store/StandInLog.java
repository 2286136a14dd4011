package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Note;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the events themselves, which all the nodes of a large simulation share. */
public final class StandInLog implements NodeLog {
    private final Deque<Event> events = new ArrayDeque<>();
    private final List<Note> notes = new ArrayList<>();
    private final Set<ForkProof> proofs = new LinkedHashSet<>();
    private @Nullable Event ownNewest;

    @Override
    public List<Event> open() {
        if (ownNewest != null && !events.contains(ownNewest)) {
            events.addFirst(ownNewest);
        }
        return List.copyOf(events);
    }

    @Override
    public List<Note> notes() {
        return List.copyOf(notes);
    }

    @Override
    public List<ForkProof> proofs() {
        return List.copyOf(proofs);
    }

    @Override
    public @Nullable Event ownNewest() {
        return ownNewest;
    }

    @Override
    public void write(List<Entry> entries) {
        for (Entry entry : entries) {
            switch (entry) {
                case Admitted(Event event, boolean isOwn) -> {
                    events.addLast(event);
                    ownNewest = isOwn ? event : ownNewest;
                }
                case Noted(Note note) -> notes.add(note);
                case Proved(ForkProof proof) -> proofs.add(proof);
            }
        }
    }

    @Override
    public void interrupt(List<Entry> entries) {}

    @Override
    public NodeLog copy() {
        var copy = new StandInLog();
        copy.events.addAll(events);
        copy.notes.addAll(notes);
        copy.proofs.addAll(proofs);
        copy.ownNewest = ownNewest;
        return copy;
    }

    @Override
    public boolean losePower() {
        return false;
    }

    @Override
    public void trim(long epoch, long round) {
        proofs.removeIf(proof -> proof.epoch() < epoch - 1);
        notes.removeIf(note ->
                note.epoch() < epoch || (note.epoch() == epoch && note.event().round() < round));
        while (!events.isEmpty()
                && (events.getFirst().epoch() < epoch
                        || (events.getFirst().epoch() == epoch
                                && events.getFirst().round() < round))) {
            events.removeFirst();
        }
    }
}
