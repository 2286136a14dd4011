package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.AWAITED_AT_ONCE;
import static coop.tidewater.replica.Tuning.BUFFER_MILLIS;
import static coop.tidewater.replica.Tuning.SCOUTS_PER_ROUND;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds an event's parents in the graph, or sets it to wait: for those that are missing, or for their hashes if its bare form will not do. */
final class ParentResolver {
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final BufferedEvents buffered;
    private final MissingEvents missing;
    private final ForkPermits permits;
    private final Clock clock;
    private final Counters counters;

    /** The names of events just below the floor. Bare events above it still need them. */
    private final SlotTable<EventRef> pruned;

    /** Those of them that this node never held, and for which it has asked an event's parents in full. One such event tells the name to all. */
    private final SlotTable<Boolean> namesAskedFor;

    /** The creators whose compact events have lately failed to match the parents held here, and when the last began to. */
    private final BitSet mismatched = new BitSet();

    private long mismatchedMillis;

    ParentResolver(
            Roster roster,
            Hashgraph graph,
            Tips tips,
            BufferedEvents buffered,
            MissingEvents missing,
            ForkPermits permits,
            Clock clock,
            Counters counters) {
        this.roster = roster;
        this.graph = graph;
        this.tips = tips;
        this.buffered = buffered;
        this.missing = missing;
        this.permits = permits;
        this.clock = clock;
        this.counters = counters;
        this.pruned = new SlotTable<>(roster.size());
        this.namesAskedFor = new SlotTable<>(roster.size());
    }

    /** The event, if its parents are all here. If not, it is set to wait for them. */
    @Nullable
    Event complete(BufferedEvent child) {
        child.awaited.clear();
        child.isWantedInFull = false;
        if (child.event.wholeEvent() instanceof Event whole) {
            return completeWhole(child, whole);
        }
        if (awaitsOnlyItsSelfParent(child)) {
            awaitAbsent(child, new long[] {selfParentOf(child)}, List.of(), true);
            return null;
        }
        Optional<Event> usual = child.event.completedFrom(graph);
        if (usual.isPresent()) {
            return usual.get();
        }
        long[] absent = child.event.slotsAbsentFrom(graph);
        if (absent.length > 0) {
            awaitAbsent(child, absent, List.of(), areManyUnheardOf(absent));
            return null;
        }
        return completeOneByOne(child);
    }

    private @Nullable Event completeWhole(BufferedEvent child, Event whole) {
        var parents = new EventRef[whole.parents().size()];
        counters.add(Mark.PARENTS_LOOKED_UP, parents.length);
        var absent = new ArrayList<EventRef>(0);
        int place = 0;
        for (EventRef named : whole.parents()) {
            Event held = graph.find(named);
            parents[place++] = held == null ? named : held.ref();
            if (held == null && named.round() >= graph.floor()) {
                absent.add(named);
            } else if (held == null && !tips.isForker(named.creator())) {
                keepName(named);
            }
        }
        if (absent.isEmpty()) {
            return withNames(whole, parents);
        }
        long[] slots = Event.slotsOf(absent);
        awaitAbsent(child, slots, absent, areManyUnheardOf(slots));
        return null;
    }

    /** For a bare event that lacks nothing above the floor, but has a parent below it, or in a slot that is forked. */
    private @Nullable Event completeOneByOne(BufferedEvent child) {
        var parents = new EventRef[child.event.parentCount()];
        counters.add(Mark.PARENTS_LOOKED_UP, parents.length);
        boolean areAllKnown = true;
        for (int i = 0; i < parents.length; i++) {
            long slot = child.event.parentSlot(i);
            parents[i] = Slot.roundOf(slot) < graph.floor() ? pruned.get(slot) : graph.firstRef(slot);
            areAllKnown &= parents[i] != null;
        }
        Event event = areAllKnown ? child.event.complete(parents) : null;
        if (event == null && areAllKnown && completeFromClaims(child, parents)) {
            return complete(child);
        }
        if (event == null && areAllKnown && !mismatched.get(child.ref().creator())) {
            mismatched.set(child.ref().creator());
            mismatchedMillis = clock.nowMillis();
        }
        wantInFullIf(event == null, child);
        return event;
    }

    /** To find that out only when its other parents are in would take a round trip for each round above the floor. */
    private boolean isFirstToLackAName(BufferedEvent child) {
        boolean isFirst = false;
        for (int i = 0;
                child.isCompact() && child.oldestParentRound < graph.floor() && i < child.event.parentCount();
                i++) {
            long slot = child.event.parentSlot(i);
            if (Slot.roundOf(slot) < graph.floor()
                    && pruned.get(slot) == null
                    && isNameKept(slot)
                    && namesAskedFor.get(slot) == null) {
                namesAskedFor.set(slot, true);
                isFirst = true;
            }
        }
        return isFirst;
    }

    /**
     * @param slots in the parents' order
     * @param names those of a whole event's, and otherwise none
     * @param areUnread whether they are likely to stand in this node's links, if the child came in turn
     */
    private void awaitAbsent(BufferedEvent child, long[] slots, List<EventRef> names, boolean areUnread) {
        counters.add(Mark.PARENTS_LOOKED_UP, 2L * slots.length);
        // The self-parent, and then from a place of its own, so that every event has children that wait for it.
        int firstOther = Slot.creatorOf(slots[0]) == child.event.parentsCreator(0) ? 1 : 0;
        int next = firstOther;
        if (slots.length > 1) {
            int others = child.event.parentCount() - 1;
            int fromCreator = child.event.parentsCreator(1 + (1 + child.ref().creator()) % others);
            while (next < slots.length && Slot.creatorOf(slots[next]) < fromCreator) {
                next++;
            }
        }
        int seenTo = 0;
        for (int step = 0; step < slots.length; step++) {
            next = next == slots.length ? firstOther : next;
            int i = step < firstOther ? 0 : next++;
            EventRef named = names.isEmpty() ? null : names.get(i);
            if (named != null && permits.isBacked(child.ref())) {
                permits.backed(named);
            }
            if (missing.isSeenTo(slots[i], named) && ++seenTo > AWAITED_AT_ONCE) {
                continue;
            }
            EventRequest request = named == null ? EventRequest.any(slots[i]) : EventRequest.exactly(named);
            if (!await(request, child, areUnread && !child.isOutOfTurn) || !missing.hasRoomFor(child.sender)) {
                return;
            }
        }
        wantInFullIf(
                isAcrossAFork(child)
                        || isAncient(child.oldestParentRound, child)
                        || hasLostAParent(child)
                        || isFirstToLackAName(child),
                child);
    }

    /**
     * Far above the graph, a round's events all lack the same parents, and to note that for each would cost more than to admit it. So a
     * few look for all, and the others only once their self-parents are in.
     */
    private boolean awaitsOnlyItsSelfParent(BufferedEvent child) {
        int creator = child.ref().creator();
        return !tips.isWithinReach(child.round())
                && missing.isPressed()
                && child.event.selfParentRound() >= graph.floor()
                && graph.firstRef(selfParentOf(child)) == null
                && !tips.isForker(creator)
                && (creator + child.round()) % Math.max(1, roster.size() / SCOUTS_PER_ROUND) != 0;
    }

    private static long selfParentOf(BufferedEvent child) {
        return Slot.pack(child.ref().creator(), child.event.selfParentRound(), 0);
    }

    /** If they are more than liars can have kept back, this node has yet to read them from its links. */
    private boolean areManyUnheardOf(long[] absent) {
        int left = roster.tolerated() + 1;
        for (int i = 0; left > 0 && left <= absent.length - i; i++) {
            left -= buffered.at(absent[i]).isEmpty() ? 1 : 0;
        }
        return left == 0;
    }

    /** Tells whether it names the forks that its sender claims, where others were first here. It is whole then. */
    private boolean completeFromClaims(BufferedEvent child, EventRef[] firsts) {
        if (!permits.claimsOf(child.sender).isEmpty()) {
            List<Hash> hashes = Arrays.stream(firsts)
                    .map(first -> tips.isForker(first.creator())
                                    && permits.claimOf(child.sender, first.packedSlot()) instanceof EventRef claim
                            ? claim
                            : first)
                    .map(EventRef::hash)
                    .toList();
            child.event = child.event.with(hashes).orElse(child.event);
        }
        return !child.isCompact();
    }

    /** Its own copies of its parents' names would take five times the memory of all the rest. */
    @SuppressWarnings("ReferenceEquality") // It is the instances that count.
    private Event withNames(Event whole, EventRef[] parents) {
        if (whole.round() == graph.floor() && parents.length > 0) {
            return new Event(whole.ref(), whole.header(), whole.signature(), new PackedNames(parents), whole.payload());
        }
        return IntStream.range(0, parents.length).allMatch(i -> whole.parents().get(i) == parents[i])
                ? whole
                : new Event(whole.ref(), whole.header(), whole.signature(), List.of(parents), whole.payload());
    }

    /** Only the full form tells the hash of a parent that was dropped, or of one in a slot that is forked. */
    private void wantInFullIf(boolean isNeeded, BufferedEvent event) {
        if (isNeeded && event.isCompact() && !event.isWantedInFull) {
            event.isWantedInFull = true;
            await(EventRequest.exactly(event.ref()), event, false);
        }
    }

    /**
     * Once honest creators' events fail to match, a fork has divided the network, and others that build on a forker will fail too.
     * If all hold the same branch they go on matching, and to ask for the hashes of every event would fill the links.
     */
    private boolean isAcrossAFork(BufferedEvent child) {
        return child.isCompact()
                && !child.isWantedInFull
                && mismatched.cardinality() > roster.tolerated()
                && !tips.isForker(child.ref().creator())
                && namesAForker(child);
    }

    private boolean namesAForker(BufferedEvent child) {
        if (!child.namesAForker && child.knownForkers < tips.forkerCount()) {
            child.knownForkers = tips.forkerCount();
            child.namesAForker = IntStream.range(0, child.event.parentCount())
                    .anyMatch(parent -> tips.isForker(Slot.creatorOf(child.event.parentSlot(parent))));
        }
        return child.namesAForker;
    }

    /** Older than any parent that an honest creator chooses, its own aside. */
    boolean isAncient(long parentRound, BufferedEvent child) {
        return parentRound < child.round() - 1 - tips.oldestParentRounds();
    }

    /** Not counted at the floor, or while the graph is behind: there it is usual, and the next blocks settle it. */
    private boolean hasLostAParent(BufferedEvent event) {
        return event.oldestParentRound < graph.floor() && event.round() > graph.floor() && !isBehindTheBlocks();
    }

    boolean isBehindTheBlocks() {
        return graph.highestRound() < graph.floor() + graph.depth();
    }

    private boolean await(EventRequest request, BufferedEvent child, boolean isOnItsWay) {
        if (!buffered.add(child)) {
            counters.add(Mark.EVENTS_OVER_LIMIT);
            return false;
        }
        missing.need(request, child, isOnItsWay);
        return true;
    }

    /** The event is below the floor, or about to be. */
    void keepName(EventRef event) {
        if (isNameKept(event.packedSlot()) && pruned.get(event.packedSlot()) == null) {
            pruned.set(event.packedSlot(), event);
        }
    }

    private boolean isNameKept(long slot) {
        return Slot.roundOf(slot) >= graph.floor() - tips.oldestParentRounds();
    }

    /** To be called before the graph is pruned to that floor. */
    void keepNamesBelow(long floor) {
        long lowest = Math.max(graph.floor(), floor - tips.oldestParentRounds());
        for (long round = lowest; round < floor && round <= graph.highestRound(); round++) {
            for (int creator = 0; creator < roster.size(); creator++) {
                if (graph.firstRef(Slot.pack(creator, round, 0)) instanceof EventRef event) {
                    keepName(event);
                }
            }
        }
    }

    void forgetOldNames() {
        pruned.dropBelow(graph.floor() - tips.oldestParentRounds(), _ -> {});
        namesAskedFor.dropBelow(graph.floor() - tips.oldestParentRounds(), _ -> {});
    }

    /**
     * Finding out only when its parents are in that an event is needed in full would take a round trip for each layer. A long
     * walk back through missing parents must not lose its path, so only what nothing waits for is dropped.
     */
    void reviewSome() {
        for (BufferedEvent event : buffered.next()) {
            counters.add(Mark.WAITS_REVIEWED);
            if (event.sender == BufferedEvent.FROM_LOG) {
                continue;
            }
            // A forker's event is of use only as an ancestor.
            int patienceMillis = tips.isForker(event.ref().creator()) ? STUCK_MILLIS : BUFFER_MILLIS;
            if (clock.nowMillis() - event.arrivedMillis > patienceMillis
                    && !event.isReady
                    && !missing.isAwaited(event)) {
                buffered.remove(event);
            } else if (event.missing > 0) {
                wantInFullIf(hasLostAParent(event) || isAcrossAFork(event), event);
                wantInFullIf(missing.hasLongAwaitedAForker(event), event);
            }
        }
        if (clock.nowMillis() - mismatchedMillis > SLOW_MILLIS) {
            mismatched.clear();
        }
    }
}
