package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * An event's parents as one node holds them. Those of the round before are its <em>sources</em>, and are known by their cells
 * there. Nothing points at a parent, so pruned events can be collected.
 */
final class Ancestry {
    private static final int[] NO_CELLS = {};

    private final HeldParents parents;

    /** The sources that were the first to come in their slots, whose cells are few enough for a bitmap. */
    private final BitSet firstSources;

    private final int[] forkSources;

    /** From the parents' names, so the same at every node and floor. Cells are not: they depend on which fork came first. */
    private final BitSet sourceCreators;

    private final boolean earnsItsRound;
    private boolean lacksAParent;
    private int firstChoice = Round.NO_CELL;
    private long drawnLot = Long.MAX_VALUE;

    /** Parents below the floor are left out: no election or order to come reads them. */
    Ancestry(Event event, Rounds rounds) {
        long sourceRound = event.round() - 1;
        var others = new ArrayList<EventRef>(0);
        List<Layer> firsts = event.parents() instanceof LayeredParents layered && layered.isAViewOf(rounds)
                ? layered.layers()
                : firstsAmong(event.parents(), rounds, others);
        parents = new HeldParents(firsts, heldAmong(others, rounds));
        firstSources = parents.firstsIn(sourceRound);
        sourceCreators = (BitSet) firstSources.clone();
        if (!firstSources.isEmpty()) {
            consider(rounds.get(sourceRound).luckiestOf(firstSources), rounds.get(sourceRound));
        }
        var forks = new ArrayList<Integer>(0);
        for (EventRef parent : others) {
            int cell = rounds.cellOf(parent);
            lacksAParent |= cell == Round.NO_CELL && parent.round() >= rounds.floor();
            if (parent.round() == sourceRound) {
                sourceCreators.set(parent.creator());
            }
            if (parent.round() == sourceRound && cell != Round.NO_CELL) {
                forks.add(cell);
                consider(cell, rounds.get(sourceRound));
            }
        }
        forkSources = forks.isEmpty()
                ? NO_CELLS
                : forks.stream().mapToInt(Integer::intValue).toArray();
        earnsItsRound = earnsItsRound(event, others, rounds.rosterSize());
    }

    /**
     * An event is its creator's only one of its round, and has at most one parent by each creator, all of earlier rounds. Above round 0 its
     * sources are a supermajority. The parents' names show that, so the answer is the same at every floor.
     */
    private boolean earnsItsRound(Event event, List<EventRef> others, int rosterSize) {
        var creators = new BitSet(rosterSize);
        long highestRound = -1;
        for (Layer some : parents.firsts()) {
            creators.or(some.creators());
            highestRound = Math.max(highestRound, some.round());
        }
        for (EventRef parent : others) {
            creators.set(parent.creator());
            highestRound = Math.max(highestRound, parent.round());
        }
        long round = event.round();
        int sources = sourceCreators.cardinality();
        return event.slot().isWitness()
                && highestRound < round
                && creators.cardinality() == event.parents().size()
                && (round == 0 || sources >= Rules.supermajorityOf(rosterSize));
    }

    boolean earnsItsRound() {
        return earnsItsRound;
    }

    /** Whether one at or above the floor is not held. */
    boolean lacksAParent() {
        return lacksAParent;
    }

    private static List<EventRef> heldAmong(List<EventRef> names, Rounds rounds) {
        return names.isEmpty()
                ? List.of()
                : names.stream().filter(rounds::holds).toList();
    }

    /** Those that are held as the first in their slots, as nearly all are. The rest are added to {@code others}. */
    private static List<Layer> firstsAmong(List<EventRef> parents, Rounds rounds, List<EventRef> others) {
        long floor = rounds.floor();
        var byRound = new long[(int) (rounds.end() - floor)][];
        for (int i = 0; i < parents.size(); i++) {
            EventRef parent = parents.get(i);
            if (rounds.find(parent.round()) instanceof Round held && parent.equals(held.firstRef(parent.creator()))) {
                int index = (int) (parent.round() - floor);
                if (byRound[index] == null) {
                    byRound[index] = new long[Math.ceilDiv(rounds.rosterSize(), Long.SIZE)];
                }
                byRound[index][parent.creator() / Long.SIZE] |= 1L << parent.creator();
            } else {
                others.add(parent);
            }
        }
        var firsts = new ArrayList<Layer>();
        for (int index = byRound.length - 1; index >= 0; index--) {
            if (byRound[index] != null) {
                firsts.add(new Layer(floor + index, BitSet.valueOf(byRound[index])));
            }
        }
        return List.copyOf(firsts);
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

    /** Their cells, in a set that is the caller's. */
    BitSet sources() {
        var cells = (BitSet) firstSources.clone();
        for (int cell : forkSources) {
            cells.set(cell);
        }
        return cells;
    }

    /** With those that came too late to be sources. They cast no vote here, and are named only to be ordered. */
    HeldParents parents() {
        return parents;
    }
}
