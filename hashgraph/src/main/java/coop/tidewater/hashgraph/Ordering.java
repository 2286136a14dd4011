package coop.tidewater.hashgraph;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which events one decided round orders, in what sequence, and at what time. */
final class Ordering {
    /** Enough for the events that a judge has left out to have been ordered through others. */
    private static final int CLOCK_ROUNDS = 4;

    /** The rank follows from the slot, so there is nothing that a creator or a judge could vary to move an event up. */
    private record Ranked(Hash rank, Event event) {
        static final Comparator<Ranked> SEQUENCE =
                Comparator.comparing(Ranked::rank).thenComparing(ranked -> ranked.event.hash());

        Ranked(Event event) {
            this(Hash.of(new Encoder(2 * Long.BYTES).varint(event.round()).varint(event.creator())), event);
        }
    }

    private final Rounds rounds;
    private final Vertex judge;
    private final long round;
    private final long cut;
    private final Map<Long, BitSet> newAncestors;

    /** Events of rounds below {@code cut} are left out. The rounds from there to the judge's must have been ordered. */
    Ordering(Rounds rounds, Vertex judge, long cut) {
        this.rounds = rounds;
        this.judge = judge;
        this.round = judge.event().round();
        this.cut = cut;
        this.newAncestors = findNewAncestors();
    }

    /**
     * Orders the judge's ancestors, round by round, so parents come first. The judge itself waits for a later one, like the rest of its
     * round: whoever holds a low ticket gains no place by it. Of the forks in a slot only the first is put out.
     */
    OrderedRound result() {
        var events = new ArrayList<Event>();
        newAncestors.forEach((earlier, cells) -> {
            Round held = rounds.get(earlier);
            var creators = new HashSet<Integer>();
            cells.stream()
                    .mapToObj(cell -> new Ranked(held.at(cell).event()))
                    .sorted(Ranked.SEQUENCE)
                    .map(Ranked::event)
                    .filter(event -> held.placedOf(event.creator()) == null && creators.add(event.creator()))
                    .forEachOrdered(events::add);
        });
        return new OrderedRound(round, timeMillisWith(events), judge.event().timeMillis(), List.copyOf(events));
    }

    /** The same, and later rounds then leave those events out. */
    OrderedRound apply() {
        OrderedRound result = result();
        newAncestors.forEach(
                (earlier, cells) -> rounds.get(earlier).orderedCells().or(cells));
        result.events().forEach(event -> rounds.get(event.round()).place(event));
        return result;
    }

    /** Their cells, by round. It may stop at an ordered event: the ancestors of that were ordered with it, or were below a lower cut. */
    private Map<Long, BitSet> findNewAncestors() {
        var reached = new TreeMap<Long, BitSet>();
        reachParentsOf(judge, reached);
        for (Long earlier = reached.lowerKey(round); earlier != null; earlier = reached.lowerKey(earlier)) {
            Round held = rounds.get(earlier);
            BitSet cells = cellsIn(earlier, reached);
            cells.andNot(held.orderedCells());
            cells.stream().forEach(cell -> reachParentsOf(held.at(cell), reached));
        }
        return reached;
    }

    private void reachParentsOf(Vertex child, NavigableMap<Long, BitSet> reached) {
        if (child.event().round() > cut) {
            child.ancestry().addSourcesTo(cellsIn(child.event().round() - 1, reached));
        }
        for (EventRef parent : child.ancestry().olderParents()) {
            if (parent.round() >= cut) {
                cellsIn(parent.round(), reached)
                        .set(Invariant.H2.require(rounds.find(parent), parent).cell());
            }
        }
    }

    private static BitSet cellsIn(long round, Map<Long, BitSet> reached) {
        return reached.computeIfAbsent(round, _ -> new BitSet());
    }

    /**
     * The lower median of the creators' clocks, each read from its newest ordered event of the last few rounds. They include the
     * judge's sources, so most are honest. And the judge cannot pick them, since its honest sources name all whom they have heard.
     */
    private long timeMillisWith(List<Event> newlyOrdered) {
        var newest = new Event[rounds.rosterSize()];
        newlyOrdered.forEach(event -> newest[event.creator()] = event);
        var clocks = new long[rounds.rosterSize()];
        int count = 0;
        for (int creator = 0; creator < clocks.length; creator++) {
            for (long earlier = round - 1; earlier >= Math.max(cut, round - CLOCK_ROUNDS); earlier--) {
                Event ordered = newest[creator] != null && newest[creator].round() == earlier
                        ? newest[creator]
                        : rounds.get(earlier).placedOf(creator);
                if (ordered != null) {
                    clocks[count++] = ordered.timeMillis();
                    break;
                }
            }
        }
        Arrays.sort(clocks, 0, count);
        return count == 0 ? 0 : clocks[(count - 1) / 2];
    }
}
