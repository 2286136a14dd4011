package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which events enter the graph, and when: checked, with all their parents, and forks only if needed. */
final class EventBuffer {
    /**
     * An orphan that has waited this long is dropped, unless another waits for it: a long walk back through missing
     * parents must not lose its path. If it was sound after all, it will be pulled again.
     */
    private static final int MAX_WAIT_MILLIS = 30_000;

    private static final int SWEEP_MILLIS = 1_000;
    private static final int RECONSIDER_MILLIS = 50;
    /** How long a bare sketch may wait for a forker's event to come by itself. */
    private static final int HOPE_MILLIS = 400;

    private static final int FORKERS_GRACE_MILLIS = 3_000;

    /** Events further than this above everything held are dropped unread. Blocks or pulls will bring the node closer. */
    private static final int HORIZON_ROUNDS = 100;

    /** What the rest of the replica does with the intake's findings. */
    interface Listener {
        void arrived(int bringer, EventRef event);

        void admitted(Event event, boolean isLogged);

        void caughtForking(ForkProof proof);
    }

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final Listener listener;
    private final Orphans orphans;
    private final Repair repair;
    private final Budgets budgets;
    private final Pushes pushes;
    private final Mismatches mismatches;
    private final Queue<Orphan> ready = new ArrayDeque<>();

    /** Names of events just below the floor, by slot, kept while catching up: bare sketches above still need them. */
    private final TreeMap<Long, EventRef> pruned = new TreeMap<>();

    private long sweptMillis;
    private boolean lackedSponsor;
    private long reconsiderMillis = Long.MAX_VALUE;
    private long reconsideredMillis;

    EventBuffer(
            Context context,
            Roster roster,
            Pace pace,
            Hashgraph graph,
            Tips tips,
            Slowdown slowdown,
            Listener listener) {
        this.context = context;
        this.roster = roster;
        this.graph = graph;
        this.tips = tips;
        this.listener = listener;
        this.budgets = new Budgets(context, roster, pace, tips, slowdown);
        this.orphans = new Orphans(roster.size());
        this.pushes = new Pushes(roster.size(), pace, graph, orphans);
        this.mismatches = new Mismatches(context, roster, graph, tips);
        this.repair = new Repair(context, roster, pace, tips, orphans);
    }

    int eventsWaiting() {
        return orphans.size();
    }

    private long horizon() {
        return Math.max(graph.highestRound(), graph.floor() + graph.depth()) + HORIZON_ROUNDS;
    }

    void receive(int peer, CompactEvent sketch) {
        EventRef ref = sketch.ref();
        if (ref.round() < graph.floor() || ref.round() > horizon()) {
            return;
        }
        Orphan copy = orphans.find(ref);
        Peer bringer = context.peers().get(peer);
        if (graph.find(ref) != null || (copy != null && !tellsMore(sketch, copy))) {
            context.counters().add(Mark.EVENTS_DUPLICATE);
            if (isPushed(bringer, ref) && pushes.add(sketch, false, context.nowMillis())) {
                cameInTurnAfterAll(ref, copy);
            }
        } else if (!bringer.isCredible(context.nowMillis()) || !EventLimits.allow(sketch, roster.size())) {
            context.counters().add(Mark.EVENTS_REJECTED);
        } else if (copy == null) {
            consider(bringer, sketch);
        } else if (isSigned(bringer, sketch)) {
            orphans.remove(copy);
            take(new Orphan(sketch, peer, copy.sponsor, copy.arrivedMillis, copy.isOutOfTurn));
        }
    }

    private boolean isPushed(Peer bringer, EventRef ref) {
        return roster.creatorOf(bringer.id) == ref.creator()
                && pushes.couldBeNext(ref)
                && !repair.hasAsked(bringer, ref);
    }

    /** Or liars could keep a creator unnamed, by passing on its events faster than it pushes them. */
    private void cameInTurnAfterAll(EventRef ref, @Nullable Orphan waiting) {
        if (waiting == null) {
            budgets.forgive(ref.creator());
        } else {
            waiting.isOutOfTurn = false;
        }
    }

    private static boolean tellsMore(CompactEvent sketch, Orphan copy) {
        return sketch.wholeEvent() != null && copy.sketch.wholeEvent() == null;
    }

    /**
     * The signature is checked after the budget, so that a flood costs little, and before the payment, so that nobody can
     * spend another's. Dropping is never final: as long as something depends on the event, it is pulled again.
     */
    private void consider(Peer bringer, CompactEvent sketch) {
        EventRef ref = sketch.ref();
        int creator = ref.creator();
        SignedHeader rival = rivalOf(ref);
        if (rival != null && !tips.isForker(creator) && isSigned(bringer, sketch)) {
            caught(new ForkProof(rival, sketch.signed()));
        }
        boolean isPushed = isPushed(bringer, ref);
        boolean paysItself = (!tips.isForker(creator) || (isInGrace(creator) && (isPushed || rival == null)))
                && budgets.canPayOwn(creator);
        int sponsor = paysItself && isPushed ? -1 : sponsorOf(ref);
        if (!paysItself && sponsor < 0) {
            lackedSponsor = true;
            context.counters().add(Mark.EVENTS_OVER_LIMIT);
        } else if (isSigned(bringer, sketch)) {
            charge(sketch, paysItself, sponsor);
            listener.arrived(bringer.id, ref);
            boolean isInTurn = isPushed && pushes.add(sketch, rival != null, context.nowMillis());
            take(new Orphan(sketch, bringer.id, sponsor < 0 ? creator : sponsor, context.nowMillis(), !isInTurn));
        }
    }

    private void charge(CompactEvent sketch, boolean paysItself, int sponsor) {
        if (!paysItself) {
            budgets.sponsor(sponsor, sketch);
            context.counters().add(Mark.EVENTS_SPONSORED);
            return;
        }
        budgets.payOwn(sketch, graph.highestRound());
        if (sponsor >= 0) {
            budgets.troubledBy(sponsor);
        }
    }

    /** A creator that needs the event and can pay for it, or -1. */
    private int sponsorOf(EventRef ref) {
        return repair.dependentsOf(ref)
                .map(orphan -> orphan.sponsor)
                .filter(creator -> creator != ref.creator())
                .max(Comparator.comparingDouble(budgets::sponsorsBalance))
                .filter(richest -> budgets.sponsorsBalance(richest) > 0)
                .orElse(-1);
    }

    private boolean isSigned(Peer bringer, CompactEvent sketch) {
        Seat creator = roster.seat(sketch.ref().creator());
        return sketch.isKnownToBeSignedBy(creator.nodeKey())
                || isSigned(bringer, creator, sketch.signed(), sketch.ref().hash());
    }

    private boolean isSigned(Peer bringer, Seat signer, SignedHeader signed, Hash hash) {
        boolean isSigned = context.signer().isEventSignedBy(signer, hash, signed.signature());
        if (!isSigned) {
            bringer.offended(1);
            context.counters().add(Mark.EVENTS_REJECTED);
        }
        return isSigned;
    }

    void warned(int peer, ForkProof proof) {
        Peer bringer = context.peers().get(peer);
        if (proof.conflictsIn(roster)
                && !tips.isForker(proof.creator())
                && bringer.isCredible(context.nowMillis())
                && proof.holds(
                        roster,
                        (accused, signed) -> isSigned(
                                bringer, accused, signed, signed.header().hash(context.network())))) {
            caught(proof);
        }
    }

    /**
     * Until all have heard of a fork, some go on naming the forker. Its events are taken meanwhile, one for each slot, since
     * pulling them afterwards would hold up those nodes' events for a round trip each.
     */
    private boolean isInGrace(int forker) {
        return context.nowMillis() - tips.caughtMillis(forker) < FORKERS_GRACE_MILLIS;
    }

    private @Nullable SignedHeader rivalOf(EventRef ref) {
        Event held = graph.first(ref.packedSlot());
        if (held != null) {
            return held.signedHeader();
        }
        List<Orphan> waiting = orphans.at(ref.packedSlot());
        return waiting.isEmpty() ? null : waiting.getFirst().sketch.signed();
    }

    /** Takes an event that this node logged: one of its own just now, or any before it last stopped. */
    void recover(Event event) {
        if (event.round() >= graph.floor() && graph.find(event.ref()) == null && orphans.find(event.ref()) == null) {
            SignedHeader rival = tips.isForker(event.creator()) ? null : rivalOf(event.ref());
            if (rival != null) {
                caught(new ForkProof(rival, event.signedHeader()));
            }
            take(new Orphan(CompactEvent.whole(event), Orphan.FROM_LOG, event.creator(), context.nowMillis(), false));
        }
    }

    /** Looks for events that the peer holds and this node lacks. */
    void compare(int peer, long[] theirTips) {
        for (long slot : theirTips) {
            int creator = Slot.creatorOf(slot);
            long round = Slot.roundOf(slot);
            if (creator >= roster.size()
                    || !tips.isWorthSeeking(creator, context.nowMillis())
                    || slot <= tips.slotOf(creator)
                    || round < graph.floor()) {
                continue;
            }
            // From beyond the horizon, walk towards the tip instead. That fails only if there are blocks to fetch.
            long wanted = round <= horizon() ? slot : Slot.pack(creator, horizon() - HORIZON_ROUNDS / 2, 0);
            if (graph.first(wanted) == null) {
                repair.heardOf(wanted, peer);
            }
        }
    }

    private void take(Orphan orphan) {
        ready.add(orphan);
        admitReady();
    }

    private void admitReady() {
        for (Orphan orphan = ready.poll(); orphan != null; orphan = ready.poll()) {
            Event event = complete(orphan);
            if (event != null) {
                admit(orphan, event);
            }
        }
    }

    /** The event, if its parents are all here. If not, the orphan is set to wait for them. */
    private @Nullable Event complete(Orphan orphan) {
        CompactEvent sketch = orphan.sketch;
        Event whole = sketch.wholeEvent();
        var parents = new EventRef[sketch.parentCount()];
        boolean isNamed = true;
        orphan.awaited.clear();
        for (int i = 0; i < parents.length; i++) {
            long slot = sketch.parentSlot(i);
            if (Slot.roundOf(slot) < graph.floor()) {
                parents[i] = pruned.get(slot);
                isNamed &= parents[i] != null;
                continue;
            }
            Event parent = whole != null ? graph.find(whole.parents().get(i)) : likeliestIn(slot);
            if (parent != null) {
                parents[i] = parent.ref();
            } else if (!await(wantFor(orphan, i), orphan) || !repair.hasRoomFor(orphan.bringer)) {
                return null;
            }
        }
        if (orphan.gaps > 0) {
            if (whole == null && mismatches.isLikely(orphan)) {
                await(EventRequest.exactly(sketch.ref()), orphan);
            }
            return null;
        }
        Event event = whole != null ? whole : isNamed ? sketch.complete(parents) : null;
        if (event == null) {
            if (mismatches.showADivision(sketch.ref().creator())) {
                reconsiderWithin(0);
            }
            await(EventRequest.exactly(sketch.ref()), orphan);
        }
        return event;
    }

    private @Nullable Event likeliestIn(long slot) {
        EventRef pushed = tips.isForker(Slot.creatorOf(slot)) ? pushes.contestedAt(slot) : null;
        return pushed == null ? graph.first(slot) : graph.find(pushed);
    }

    /** Orphans that began to wait before a fork was known have asked for too little. */
    private void reconsider() {
        reconsiderMillis = Long.MAX_VALUE;
        reconsideredMillis = context.nowMillis();
        for (Orphan old : orphans.where(this::hasAskedTooLittle)) {
            orphans.remove(old);
            ready.add(new Orphan(old.sketch, old.bringer, old.sponsor, old.arrivedMillis, old.isOutOfTurn));
        }
        admitReady();
    }

    private boolean hasAskedTooLittle(Orphan orphan) {
        boolean isBare = orphan.sketch.wholeEvent() == null;
        if (isBare && orphan.awaited.contains(EventRequest.exactly(orphan.sketch.ref()))) {
            return false;
        }
        return (isBare && mismatches.isAcrossTheDivision(orphan.sketch))
                || orphan.awaited.stream()
                        .anyMatch(want ->
                                (isBare || !want.isExact()) && tips.isForker(Slot.creatorOf(want.packedSlot())));
    }

    private void caught(ForkProof proof) {
        listener.caughtForking(proof);
        reconsiderWithin(0);
    }

    private void reconsiderWithin(long millis) {
        reconsiderMillis = Math.min(reconsiderMillis, context.nowMillis() + millis);
    }

    /** Only a whole sketch tells a parent's hash. A bare one that needs it has to be pulled whole first. */
    private EventRequest wantFor(Orphan child, int parent) {
        long slot = child.sketch.parentSlot(parent);
        Event whole = child.sketch.wholeEvent();
        if (graph.first(slot) == null && !tips.isForker(Slot.creatorOf(slot))) {
            return EventRequest.any(slot);
        }
        EventRef pushed = pushes.contestedAt(slot);
        boolean isExpected = pushed == null ? graph.first(slot) == null : orphans.find(pushed) != null;
        if (whole == null && isExpected && isProbablyOnItsWay(slot)) {
            // A guess may be wrong, and nothing sponsors a forker's event by its slot, so this wait must not be the
            // last.
            reconsiderWithin(HOPE_MILLIS);
            return pushed == null ? EventRequest.any(slot) : EventRequest.exactly(pushed);
        }
        return EventRequest.exactly(
                whole == null ? child.sketch.ref() : whole.parents().get(parent));
    }

    private boolean isProbablyOnItsWay(long forkersSlot) {
        return !mismatches.isDivided()
                && context.nowMillis() - tips.caughtMillis(Slot.creatorOf(forkersSlot)) < FORKERS_GRACE_MILLIS / 2;
    }

    private boolean await(EventRequest want, Orphan orphan) {
        if (!orphans.add(orphan)) {
            context.counters().add(Mark.EVENTS_OVER_LIMIT);
            return false;
        }
        boolean isFarAhead = Slot.indexOf(want.packedSlot()) >= 2 && graph.first(want.packedSlot() - 2) == null;
        if ((want.round() < graph.decidedRound() || isFarAhead)
                && Slot.creatorOf(want.packedSlot()) == orphan.sketch.ref().creator()) {
            pullChainAtOnce(want.packedSlot(), orphan.bringer);
        }
        repair.need(want, orphan);
        return true;
    }

    /**
     * An event of a decided round, or one far beyond its creator's last, is not on its way, and nor are those before it. Found one by one, a round trip each,
     * they could take longer than the orphans above them are kept.
     */
    private void pullChainAtOnce(long newestSlot, int bringer) {
        long witness = Slot.pack(Slot.creatorOf(newestSlot), Slot.roundOf(newestSlot), 0);
        long oldestSlot = Math.max(witness, newestSlot - EventLimits.FREE_EVENTS_PER_ROUND);
        for (long slot = newestSlot;
                slot >= oldestSlot
                        && graph.first(slot) == null
                        && orphans.at(slot).isEmpty();
                slot--) {
            repair.missed(slot, bringer);
        }
    }

    private void admit(Orphan orphan, Event event) {
        switch (graph.add(event)) {
            case ADDED -> {
                orphans.remove(orphan);
                if (orphan.isOutOfTurn || wasOvertaken(orphan)) {
                    budgets.troubledBy(event.creator());
                }
                if (mismatches.namesARelic(orphan)) {
                    tips.shun(event.creator(), context.nowMillis(), Tips.MAX_SHUN_MILLIS);
                }
                budgets.admitted(orphan.sketch);
                tips.admitted(event, context.nowMillis());
                listener.admitted(event, orphan.bringer == Orphan.FROM_LOG);
                repair.admitted(event.ref(), ready::add);
            }
            case DUPLICATE, BELOW_FLOOR -> orphans.remove(orphan);
            case WRONG_ROUND, MISSING_PARENT -> {
                // Not condemned: a node with a higher floor takes it unchecked, and may rightly have built on it.
                context.counters().add(Mark.EVENTS_PARKED);
                orphans.add(orphan);
            }
        }
    }

    /** The round went on without it while it waited, so what it lacked was not something that everybody names. */
    private boolean wasOvertaken(Orphan orphan) {
        return orphan.round() < graph.highestRound() && context.nowMillis() - orphan.arrivedMillis > HOPE_MILLIS;
    }

    /** Raises the floor, which may be all that some orphans were waiting for. */
    void certifiedThrough(long round) {
        long floor = Math.max(0, round - graph.depth());
        orphans.holdTheGraph(graph.highestRound() < round - graph.depth() / 2);
        List<Orphan> low =
                orphans.where(orphan -> orphan.round() <= floor + EventCreator.oldestParentRounds(graph.depth()));
        for (long dropped = graph.floor();
                dropped < floor && dropped <= graph.highestRound() && !low.isEmpty();
                dropped++) {
            graph.eventsOf(dropped).forEach(event -> pruned.put(event.ref().packedSlot(), event.ref()));
        }
        pushes.forgetBelow(floor);
        int held = graph.size();
        graph.certifiedThrough(round);
        context.counters().add(Mark.EVENTS_PRUNED, held - graph.size());
        for (Orphan orphan : low) {
            if (orphan.round() < floor) {
                pruned.putIfAbsent(orphan.sketch.ref().packedSlot(), orphan.sketch.ref());
                orphans.remove(orphan);
            } else if (orphan.round() == floor && orphan.gaps == 0) {
                ready.add(orphan);
            }
        }
        pruned.headMap(Slot.pack(0, Math.max(0, floor - EventCreator.oldestParentRounds(graph.depth())), 0))
                .clear();
        repair.closeBelow(floor, ready::add);
        admitReady();
        pullWhatLostAParent();
    }

    /** Or liars could send their sketches early, and hold back the lowest until the floor had passed the parents. */
    private void pullWhatLostAParent() {
        for (Orphan orphan : orphans.where(mismatches::hasLostAParent)) {
            EventRequest whole = EventRequest.exactly(orphan.sketch.ref());
            if (orphan.sketch.wholeEvent() == null && orphan.gaps > 0 && !orphan.awaited.contains(whole)) {
                await(whole, orphan);
            }
        }
    }

    /** An orphan's sponsor may be a liar that keeps its budget empty, while an honest creator waits further up. */
    private void findRicherSponsors() {
        lackedSponsor = false;
        var roots = new ArrayList<>(
                orphans.where(orphan -> !tips.isForker(orphan.sketch.ref().creator())));
        Collections.shuffle(roots, context.random());
        roots.sort(Comparator.comparingDouble(
                orphan -> -budgets.sponsorsBalance(orphan.sketch.ref().creator())));
        orphans.responsor(roots);
    }

    /** A forker's event is of use only as an ancestor, so there is no point in keeping one that nothing waits for. */
    private int maxWaitMillis(Orphan orphan) {
        return tips.isForker(orphan.sketch.ref().creator()) ? FORKERS_GRACE_MILLIS : MAX_WAIT_MILLIS;
    }

    long tick(boolean mayPull) {
        long now = context.nowMillis();
        if (now - sweptMillis >= SWEEP_MILLIS) {
            sweptMillis = now;
            mismatches.forget();
            orphans.where(orphan -> orphan.bringer != Orphan.FROM_LOG
                            && now - orphan.arrivedMillis > maxWaitMillis(orphan)
                            && repair.dependentsOf(orphan.sketch.ref())
                                    .findAny()
                                    .isEmpty())
                    .forEach(orphans::remove);
            if (lackedSponsor) {
                findRicherSponsors();
            }
        }
        if (now >= reconsiderMillis && now - reconsideredMillis >= RECONSIDER_MILLIS) {
            reconsider();
        }
        return repair.tick(mayPull);
    }
}
