package coop.tidewater.migrate.v1.hashgraph.store;

import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import coop.tidewater.protocol.crypto.Hash;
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
    private @Nullable EventRef[] firstRefs = {};
    private @Nullable Vertex[] firstVertices = {};
    private final BitSet forkedCells = new BitSet(0);
    private final Map<EventRef, Vertex> forks = new HashMap<>();
    private final Map<ForkName, Vertex> forksByNumber = new HashMap<>();

    private record ForkName(int cell, int forkNumber) {}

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
        if (cell >= firstRefs.length) {
            int cells = Math.max(2 * firstRefs.length, (event.slot().index() + 2) * rosterSize);
            firstRefs = Arrays.copyOf(firstRefs, cells);
            firstVertices = Arrays.copyOf(firstVertices, cells);
        }
        if (firstRefs[cell] == null) {
            firstRefs[cell] = event.ref();
            firstVertices[cell] = vertex;
        } else {
            forkedCells.set(cell);
            forks.put(event.ref(), vertex);
            forksByNumber.put(new ForkName(cell, vertex.view().forkNumber()), vertex);
        }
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

    public void decide(List<Vertex> judges, Hash verdict) {
        this.judges = judges;
        this.verdict = verdict;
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
        return find(Slot.pack(creator, 0, 0), forkNumber);
    }

    public @Nullable Vertex find(long packedSlot, int forkNumber) {
        Vertex first = first(packedSlot);
        return first == null || first.view().forkNumber() == forkNumber
                ? first
                : forksByNumber.get(new ForkName(cellOf(packedSlot), forkNumber));
    }

    public @Nullable Vertex first(long packedSlot) {
        int cell = cellOf(packedSlot);
        return cell < firstVertices.length ? firstVertices[cell] : null;
    }

    public @Nullable EventRef firstRef(long packedSlot) {
        int cell = cellOf(packedSlot);
        return cell < firstRefs.length ? firstRefs[cell] : null;
    }

    @Nullable
    Vertex find(EventRef ref) {
        return ref.equals(firstRef(ref.packedSlot())) ? first(ref.packedSlot()) : forks.get(ref);
    }

    /** Touches one table only: with a shared memo this is most of what a node does for an event. */
    boolean holds(EventRef ref) {
        return ref.equals(firstRef(ref.packedSlot())) || forks.containsKey(ref);
    }

    private int cellOf(long packedSlot) {
        int creator = Slot.creatorOf(packedSlot);
        return creator < rosterSize ? Slot.indexOf(packedSlot) * rosterSize + creator : Integer.MAX_VALUE;
    }
}
