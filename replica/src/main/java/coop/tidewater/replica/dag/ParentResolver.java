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
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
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
        Optional<Event> usual = child.isCompact() ? child.event.completedFrom(graph) : Optional.empty();
        return usual.isPresent() ? usual.get() : completeOneByOne(child);
    }

    /** For an event that is whole, or has a parent that is missing, pruned or forked. */
    private @Nullable Event completeOneByOne(BufferedEvent child) {
        CompactEvent compact = child.event;
        Event whole = compact.wholeEvent();
        var parents = new EventRef[compact.parentCount()];
        counters.add(Mark.PARENTS_LOOKED_UP, parents.length);
        long floor = graph.floor();
        boolean areAllKnown = true;
        int absent = 0;
        for (int i = 0; i < parents.length; i++) {
            long slot = compact.parentSlot(i);
            if (Slot.roundOf(slot) < floor) {
                parents[i] = whole == null ? pruned.get(slot) : whole.parents().get(i);
                areAllKnown &= parents[i] != null;
                if (whole != null && !tips.isForker(Slot.creatorOf(slot))) {
                    keepName(whole.parents().get(i));
                }
            } else {
                parents[i] = whole == null
                        ? graph.firstRef(slot)
                        : heldName(whole.parents().get(i));
                absent += parents[i] == null ? 1 : 0;
            }
        }
        if (absent > 0) {
            if (awaitAbsent(child, parents)) {
                wantInFullIf(
                        isAcrossAFork(child)
                                || isAncient(child.oldestParentRound, child)
                                || hasLostAParent(child)
                                || (!areAllKnown && isFirstToLackAName(child, parents)),
                        child);
            }
            return null;
        }
        Event event = whole != null ? withNames(whole, parents) : areAllKnown ? compact.complete(parents) : null;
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
    private boolean isFirstToLackAName(BufferedEvent child, @Nullable EventRef[] known) {
        boolean isFirst = false;
        for (int i = 0; i < known.length; i++) {
            long slot = child.event.parentSlot(i);
            if (known[i] == null
                    && Slot.roundOf(slot) < graph.floor()
                    && isNameKept(slot)
                    && namesAskedFor.get(slot) == null) {
                namesAskedFor.set(slot, true);
                isFirst = true;
            }
        }
        return isFirst;
    }

    /** False if its sender has run out of room. */
    private boolean awaitAbsent(BufferedEvent child, @Nullable EventRef[] held) {
        Event whole = child.event.wholeEvent();
        int looks = awaitsOnlyItsSelfParent(child, held) ? 1 : held.length;
        boolean areOnTheirWay = !child.isOutOfTurn && (looks < held.length || areManyUnheardOf(child, held));
        counters.add(Mark.PARENTS_LOOKED_UP, 2L * looks);
        int seenTo = 0;
        // The self-parent, and then from a place of its own, so that every event has children that wait for it.
        int others = held.length - 1;
        int turn = (1 + child.ref().creator()) % Math.max(1, others);
        for (int step = 0; step < looks; step++) {
            int i = step == 0 ? 0 : step + turn - (step + turn > others ? others : 0);
            long slot = child.event.parentSlot(i);
            if (held[i] != null || Slot.roundOf(slot) < graph.floor()) {
                continue;
            }
            EventRef named = whole == null ? null : whole.parents().get(i);
            if (named != null && permits.isBacked(child.ref())) {
                permits.backed(named);
            }
            if (missing.isSeenTo(slot, named) && ++seenTo > AWAITED_AT_ONCE) {
                continue;
            }
            EventRequest request = named == null ? EventRequest.any(slot) : EventRequest.exactly(named);
            if (!await(request, child, areOnTheirWay) || !missing.hasRoomFor(child.sender)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Far above the graph, a round's events all lack the same parents, and to note that for each would cost more than to admit it. So a
     * few look for all, and the others only once their self-parents are in.
     */
    private boolean awaitsOnlyItsSelfParent(BufferedEvent child, @Nullable EventRef[] held) {
        long selfParent = child.event.parentSlot(0);
        int creator = child.ref().creator();
        return child.isCompact()
                && !tips.isWithinReach(child.round())
                && missing.isPressed()
                && held[0] == null
                && Slot.creatorOf(selfParent) == creator
                && Slot.roundOf(selfParent) >= graph.floor()
                && !tips.isForker(creator)
                && (creator + child.round()) % Math.max(1, roster.size() / SCOUTS_PER_ROUND) != 0;
    }

    /** If they are more than liars can have kept back, this node has yet to read them from its links. */
    private boolean areManyUnheardOf(BufferedEvent child, @Nullable EventRef[] held) {
        int left = roster.tolerated() + 1;
        for (int i = 0; left > 0 && left <= held.length - i; i++) {
            left -= held[i] == null && buffered.at(child.event.parentSlot(i)).isEmpty() ? 1 : 0;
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

    private @Nullable EventRef heldName(EventRef named) {
        Event held = graph.find(named);
        return held == null ? null : held.ref();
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
