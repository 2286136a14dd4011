package coop.tidewater.hashgraph.store;

import coop.tidewater.hashgraph.view.Witnesses;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events that a node holds of one round. Its lists are in order of arrival, so parents come first. */
public final class Round {
    private final int rosterSize;
    private final Memo.Page page;
    private final List<Vertex> vertices = new ArrayList<>();
    private final List<Vertex> witnesses = new ArrayList<>();
    private final List<Vertex> unordered = new ArrayList<>();
    private final Witnesses stronglySeen;
    private final Endorsements endorsements;

    // Once the round is decided: its judges, and their digest.
    private List<Vertex> judges = List.of();
    private Hash verdict = Hash.ZERO;
    private boolean wasDecidedLate;

    // The first event of each slot is in flat tables, by cell. Only forks need a hash table.
    private @Nullable Event[] firstEvents = {};
    private @Nullable Vertex[] firstVertices = {};
    private final BitSet forkedCells = new BitSet(0);
    private final Map<EventRef, Vertex> forks = new HashMap<>();
    private final Map<WitnessName, Vertex> forkedWitnesses = new HashMap<>();

    private record WitnessName(int creator, int forkNumber) {}

    Round(int rosterSize, Memo.Page page) {
        this.rosterSize = rosterSize;
        this.page = page;
        this.stronglySeen = new Witnesses(rosterSize);
        this.endorsements = new Endorsements(rosterSize);
    }

    void add(Vertex vertex) {
        Event event = vertex.event();
        vertices.add(vertex);
        unordered.add(vertex);
        if (event.slot().isWitness()) {
            witnesses.add(vertex);
        }
        int cell = cellOf(event.ref().packedSlot());
        if (cell >= firstEvents.length) {
            int cells = Math.max(2 * firstEvents.length, (event.slot().index() + 2) * rosterSize);
            firstEvents = Arrays.copyOf(firstEvents, cells);
            firstVertices = Arrays.copyOf(firstVertices, cells);
        }
        if (firstEvents[cell] == null) {
            firstEvents[cell] = event;
            firstVertices[cell] = vertex;
        } else {
            forkedCells.set(cell);
            forks.put(event.ref(), vertex);
            if (event.slot().isWitness()) {
                forkedWitnesses.put(
                        new WitnessName(event.creator(), vertex.view().forkNumber()), vertex);
            }
        }
    }

    public List<Vertex> vertices() {
        return vertices;
    }

    public List<Vertex> witnesses() {
        return witnesses;
    }

    public List<Vertex> unordered() {
        return unordered;
    }

    /** The witnesses that any held event strongly sees, or that were counted early. A supermajority endorses each. */
    public Witnesses stronglySeen() {
        return stronglySeen;
    }

    public Endorsements endorsements() {
        return endorsements;
    }

    public List<Vertex> judges() {
        return judges;
    }

    public void decide(List<Vertex> judges, Hash verdict) {
        this.judges = judges;
        this.verdict = verdict;
    }

    public boolean wasDecidedLate() {
        return wasDecidedLate;
    }

    public void setDecidedLate(boolean late) {
        wasDecidedLate = late;
    }

    Hash verdict() {
        return verdict;
    }

    Memo.Page page() {
        return page;
    }

    public @Nullable Vertex witness(int creator, int forkNumber) {
        Vertex first = firstVertices[creator];
        return first == null || first.view().forkNumber() == forkNumber
                ? first
                : forkedWitnesses.get(new WitnessName(creator, forkNumber));
    }

    public @Nullable Event first(long packedSlot) {
        int cell = cellOf(packedSlot);
        return cell < firstEvents.length ? firstEvents[cell] : null;
    }

    public boolean isForked(long packedSlot) {
        return first(packedSlot) != null && forkedCells.get(cellOf(packedSlot));
    }

    @Nullable
    Vertex find(EventRef ref) {
        Event first = first(ref.packedSlot());
        if (first == null) {
            return null;
        }
        return ref.equals(first.ref()) ? firstVertices[cellOf(ref.packedSlot())] : forks.get(ref);
    }

    /** Touches one table only: with a shared memo this is most of what a node does for an event. */
    boolean holds(EventRef ref) {
        Event first = first(ref.packedSlot());
        return first != null && (ref.equals(first.ref()) || forks.containsKey(ref));
    }

    private int cellOf(long packedSlot) {
        int creator = Slot.creatorOf(packedSlot);
        return creator < rosterSize ? Slot.indexOf(packedSlot) * rosterSize + creator : Integer.MAX_VALUE;
    }
}
