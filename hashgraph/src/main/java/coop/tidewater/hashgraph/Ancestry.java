package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An event's parents as one node holds them. Those of the round before are its <em>sources</em>, and are known by their cells
 * there. Nothing points at a parent, so pruned events can be collected.
 */
final class Ancestry {
    private static final int[] NO_CELLS = {};

    /** The sources that were the first to come in their slots, whose cells are few enough for a bitmap. */
    private final BitSet firstSources;

    /** From the parents' names, so the same at every node and floor. Cells are not: they depend on which fork came first. */
    private final BitSet sourceCreators;

    private int[] forkSources = NO_CELLS;
    private List<EventRef> olderParents = List.of();
    private int firstChoice = Round.NO_CELL;
    private long drawnLot = Long.MAX_VALUE;

    private Ancestry(int rosterSize) {
        firstSources = new BitSet(rosterSize);
        sourceCreators = new BitSet(rosterSize);
    }

    /**
     * An event is its creator's only one of its round, and has at most one parent by each creator, all of earlier rounds. Above round 0 its
     * sources are a supermajority. The parents' names show that, so the answer is the same at every floor.
     */
    static boolean earnsItsRound(Event event, int rosterSize) {
        var creators = new BitSet(rosterSize);
        long round = event.round();
        int sources = 0;
        for (EventRef parent : event.parents()) {
            if (parent.round() >= round) {
                return false;
            }
            creators.set(parent.creator());
            sources += parent.round() == round - 1 ? 1 : 0;
        }
        return event.slot().isWitness()
                && creators.cardinality() == event.parents().size()
                && (round == 0 || sources >= Rules.supermajorityOf(rosterSize));
    }

    /** Null if a parent at or above the floor is not held. Those below it are left out: no election or order to come reads them. */
    static @Nullable Ancestry of(Event event, Rounds rounds) {
        var ancestry = new Ancestry(rounds.rosterSize());
        long sourceRound = event.round() - 1;
        for (EventRef parent : event.parents()) {
            if (parent.round() == sourceRound) {
                ancestry.sourceCreators.set(parent.creator());
            }
        }
        if (sourceRound < rounds.floor()) {
            return ancestry;
        }
        Round below = rounds.find(sourceRound);
        if (below == null) {
            return null;
        }
        var forks = new ArrayList<Integer>(0);
        var older = new ArrayList<EventRef>(0);
        for (EventRef parent : event.parents()) {
            if (parent.round() == sourceRound) {
                int cell = below.cellOf(parent);
                if (cell == Round.NO_CELL) {
                    return null;
                } else if (cell == parent.creator()) {
                    ancestry.firstSources.set(cell);
                } else {
                    forks.add(cell);
                }
                ancestry.consider(cell, below);
            } else if (rounds.holds(parent)) {
                older.add(parent);
            } else if (parent.round() >= rounds.floor()) {
                return null;
            }
        }
        ancestry.olderParents = List.copyOf(older);
        if (!forks.isEmpty()) {
            ancestry.forkSources = forks.stream().mapToInt(Integer::intValue).toArray();
        }
        return ancestry;
    }

    private void consider(int source, Round below) {
        long lot = below.lotAt(source);
        if (lot < drawnLot
                || firstChoice == Round.NO_CELL
                || (lot == drawnLot && below.creatorAt(source) < below.creatorAt(firstChoice))) {
            firstChoice = source;
            drawnLot = lot;
        }
    }

    /** The cell of the source with the lowest lot. A tie goes to the lower creator. */
    int firstChoice() {
        return firstChoice;
    }

    /** The lot of that source. */
    long drawnLot() {
        return drawnLot;
    }

    BitSet sourceCreators() {
        return sourceCreators;
    }

    int[] sources() {
        int[] cells = Arrays.copyOf(forkSources, forkSources.length + firstSources.cardinality());
        long[] words = firstSources.toLongArray();
        for (int word = 0, next = forkSources.length; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                cells[next++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return cells;
    }

    HeldParents named(IntFunction<EventRef> sourceAt) {
        List<EventRef> forks = forkSources.length == 0
                ? List.of()
                : Arrays.stream(forkSources).mapToObj(sourceAt).toList();
        return new HeldParents(firstSources, forks, olderParents);
    }

    void addSourcesTo(BitSet cells) {
        cells.or(firstSources);
        for (int cell : forkSources) {
            cells.set(cell);
        }
    }

    /** Those that came too late to be sources. They cast no vote here, and are named only to be ordered. */
    List<EventRef> olderParents() {
        return olderParents;
    }
}
