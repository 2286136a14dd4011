package coop.tidewater.hashgraph;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The events that a node holds of one round, in flat tables. The first of each creator is in the <em>cell</em> with the creator's
 * number, and forks follow as they come. So cells differ between nodes, and are only ever compared for equality.
 */
final class Round {
    static final int NO_CELL = -1;

    private final @Nullable EventRef[] firstRefs;
    private final BitSet firstCreators;

    /** Side by side, as a child's fingerprint takes them. */
    private final byte[] firstHashes;

    private int luckiestFirst = NO_CELL;

    /** Of the events with no source to spare, the cells by their sources' creators. */
    private final Map<BitSet, BitSet> cellsBySourceCreators = new HashMap<>();

    private final Map<EventRef, Integer> forkCells = new HashMap<>();
    private final BitSet forkers = new BitSet(0);
    private final List<Vertex> arrivals = new ArrayList<>();
    private @Nullable Vertex[] vertices;
    private long[] lots;

    private final BitSet orderedCells = new BitSet();

    /** By creator, the one event that has taken its slot's place in the order. */
    private final @Nullable Event[] placed;

    private Optional<Election.Verdict> verdict = Optional.empty();

    Round(int rosterSize) {
        firstRefs = new EventRef[rosterSize];
        firstCreators = new BitSet(rosterSize);
        firstHashes = new byte[rosterSize * Hash.BYTES];
        vertices = new Vertex[rosterSize];
        lots = new long[rosterSize];
        placed = new Event[rosterSize];
    }

    Vertex add(Event event, Ancestry ancestry) {
        int cell = event.creator();
        if (firstRefs[cell] == null) {
            firstRefs[cell] = event.ref();
            firstCreators.set(cell);
            event.hash().copyTo(firstHashes, cell * Hash.BYTES);
        } else {
            forkers.set(cell);
            cell = firstRefs.length + forkCells.size();
            forkCells.put(event.ref(), cell);
        }
        if (cell == vertices.length) {
            vertices = Arrays.copyOf(vertices, 2 * cell);
            lots = Arrays.copyOf(lots, 2 * cell);
        }
        var vertex = new Vertex(event, cell, ancestry);
        vertices[cell] = vertex;
        lots[cell] = Lottery.lotOf(event.header());
        arrivals.add(vertex);
        if (cell < firstRefs.length && (luckiestFirst == NO_CELL || isLuckier(cell, luckiestFirst))) {
            luckiestFirst = cell;
        }
        if (ancestry.sourceCreators().cardinality() == Rules.supermajorityOf(firstRefs.length)) {
            cellsBySourceCreators
                    .computeIfAbsent(ancestry.sourceCreators(), _ -> new BitSet())
                    .set(cell);
        }
        return vertex;
    }

    /** In order of arrival. */
    List<Vertex> vertices() {
        return arrivals;
    }

    int creatorCount() {
        return arrivals.size() - forkCells.size();
    }

    int cellOf(EventRef ref) {
        return ref.equals(firstRef(ref.creator())) ? ref.creator() : forkCells.getOrDefault(ref, NO_CELL);
    }

    @Nullable
    EventRef firstRef(int creator) {
        return creator < firstRefs.length ? firstRefs[creator] : null;
    }

    /** By creator. Neither this nor the next may be changed. */
    @Nullable
    EventRef[] firstRefs() {
        return firstRefs;
    }

    byte[] firstHashes() {
        return firstHashes;
    }

    BitSet withoutEventsAmong(BitSet creators) {
        return without(creators, firstCreators);
    }

    /** Whether the sources of each of these events are by just that bare supermajority. */
    boolean allHaveSourcesBy(BitSet cells, BitSet creators) {
        return cellsBySourceCreators.get(creators) instanceof BitSet alike
                && without(cells, alike).isEmpty();
    }

    private static BitSet without(BitSet some, BitSet leftOut) {
        var others = (BitSet) some.clone();
        others.andNot(leftOut);
        return others;
    }

    boolean isForkedBy(int creator) {
        return forkers.get(creator);
    }

    Vertex at(int cell) {
        return Invariant.H2.require(vertices[cell], cell);
    }

    int creatorAt(int cell) {
        return at(cell).event().creator();
    }

    long lotAt(int cell) {
        return lots[cell];
    }

    /** The one with the lowest lot of these first events. A tie goes to the lower creator. */
    int luckiestOf(BitSet creators) {
        if (creators.get(luckiestFirst)) {
            return luckiestFirst;
        }
        int luckiest = creators.nextSetBit(0);
        long[] words = creators.toLongArray();
        for (int word = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                int creator = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                luckiest = lots[creator] < lots[luckiest] ? creator : luckiest;
            }
        }
        return luckiest;
    }

    private boolean isLuckier(int creator, int other) {
        return lots[creator] < lots[other] || (lots[creator] == lots[other] && creator < other);
    }

    /** Those that a judge descends from. */
    BitSet orderedCells() {
        return orderedCells;
    }

    /** Gives the event its slot's place in the order. */
    void place(Event event) {
        placed[event.creator()] = event;
    }

    @Nullable
    Event placedOf(int creator) {
        return placed[creator];
    }

    Optional<Election.Verdict> verdict() {
        return verdict;
    }

    void decide(Election.Verdict reached) {
        verdict = Optional.of(reached);
    }
}
