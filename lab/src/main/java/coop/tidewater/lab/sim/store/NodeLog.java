package coop.tidewater.lab.sim.store;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Note;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's event log, which outlives its process. */
public interface NodeLog {
    /** All that it holds, in the order written. */
    List<Event> open();

    /** The notes that it held when it was opened. */
    List<Note> notes();

    List<ForkProof> proofs();

    /** The highest event that the node has signed, of those that an open log holds. */
    @Nullable
    Event ownNewest();

    /** Appends the entries and syncs. */
    void write(List<Entry> entries);

    /** The process dies somewhere in the middle of a {@link #write}. */
    void interrupt(List<Entry> entries);

    /** True if anything was unsynced. */
    boolean losePower();

    /** Allows the events of earlier epochs, and those below this round, to be forgotten. */
    void trim(long epoch, long round);

    /** Another disk, which holds what is synced on this one now. */
    NodeLog copy();

    sealed interface Entry {}

    record Admitted(Event event, boolean isOwn) implements Entry {}

    record Noted(Note note) implements Entry {}

    record Proved(ForkProof proof) implements Entry {}
}
