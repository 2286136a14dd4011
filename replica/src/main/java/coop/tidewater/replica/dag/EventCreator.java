package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Draft;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.mempool.Mempool;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.wire.EventLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes this node's events: it decides when, and on which parents. */
final class EventCreator {
    /** How often to look whether the stragglers have come, or a step can be taken. */
    private static final int LOOK_MILLIS = 8;

    /**
     * A round takes two steps: endorsing a supermajority, and seeing that a supermajority has. With no node to spare
     * (or one in this many seats) each step waits for the slowest, so steps then go out without waiting for their time.
     */
    private static final int SEATS_PER_SPARE = 30;

    /** After new payload or a new peer, the full pace is kept for this many decided rounds. */
    private static final int BUSY_ROUNDS = 4;

    /** The pace while rounds are decided but not certified: more of them would only fill memory. */
    private static final int CRAWL_MILLIS = 5_000;

    /** A round that lasts longer gets only the events that help it. */
    private static final int FREE_MILLIS = 1_000;

    /** In round trips to the far end of a supermajority. A round that has lasted this long has had its stragglers. */
    private static final double AMPLE_ROUND_TRIPS = 1.8;

    /** A round that too few have reached by then, or that lasts twice as long, needs those who sit out. They then stay for a while. */
    private static final int NEEDED_AFTER_MILLIS = 1_000;

    private static final int NEEDED_FOR_MILLIS = 10_000;

    private static final int MAX_UNCERTIFIED_ROUNDS = 25;

    private final Context context;
    private final Roster roster;
    private final Pace pace;
    private final Hashgraph graph;
    private final Tips tips;
    private final DoubleSignGuard guard;
    private final Slowdown slowdown;
    private final Certifier certifier;
    private final Mempool mempool;
    private final Consumer<Event> publish;
    private final int self;
    private final int freeEvents;

    /** For each creator, the newest slot that an own event has named. */
    private final long[] namedSlots;

    private @Nullable EventRef newest;
    private @Nullable Event unsynced;
    private long syncMark;
    private long createdMillis = Long.MIN_VALUE / 2;
    private long lookMillis;
    private long busyUntilRound;
    private long highestRound;
    private long highestRoundMillis;
    private long neededUntilMillis;
    private long witnessMillis;
    private boolean hasNoneToSpare;
    private int endorsed;
    private long awaitedRound;
    private long awaitedUntilMillis;

    EventCreator(
            Epoch.Parts parts,
            DoubleSignGuard guard,
            Slowdown slowdown,
            @Nullable EventRef newest,
            Consumer<Event> publish) {
        this.context = parts.context();
        this.roster = parts.roster();
        this.pace = parts.pace();
        this.graph = parts.graph();
        this.tips = parts.tips();
        this.certifier = parts.certifier();
        this.mempool = parts.mempool();
        this.guard = guard;
        this.slowdown = slowdown;
        this.newest = newest;
        this.publish = publish;
        this.self = roster.creatorOf(context.self());
        this.freeEvents = Math.clamp(FREE_MILLIS / pace.eventMillis(), 2, EventLimits.FREE_EVENTS_PER_ROUND);
        this.namedSlots = new long[roster.size()];
        Arrays.fill(namedSlots, -1);
    }

    /** Older tips are not named, so that every receiver still holds what it needs to complete a bare sketch. */
    static int oldestParentRounds(int depth) {
        return Math.max(2, depth / 2);
    }

    /** The round of this node's newest event, or -1. */
    long round() {
        return newest == null ? -1 : newest.round();
    }

    void hurryThrough(long round) {
        busyUntilRound = Math.max(busyUntilRound, round + BUSY_ROUNDS);
    }

    /** An event under this node's key has been admitted, which the node did not just make or read from its log. */
    void sawOwn(EventRef own) {
        if (!guard.isPassed()) {
            guard.sawOwn(own);
            newest = newest == null || own.packedSlot() > newest.packedSlot() ? own : newest;
        } else if (guard.wasPassedBy(own.round())
                && (newest == null || own.packedSlot() > newest.packedSlot() || graph.isForked(own.packedSlot()))) {
            context.effects().halt("another copy of this node has signed " + own + ", or this disk is an old one");
        }
    }

    long tick(boolean isCurrent) {
        long now = context.nowMillis();
        if (unsynced != null) {
            if (!context.durability().covers(syncMark)) {
                return Long.MAX_VALUE;
            }
            // Only now may anyone see it, or a crash could make this node sign the slot again.
            publish.accept(unsynced);
            unsynced = null;
        }
        if (sitsOut()) {
            return now + pace.eventMillis();
        }
        boolean isBusy = graph.decidedRound() < busyUntilRound || mempool.hasPayload() || !guard.isPassed();
        boolean isCrawling = certifier.backlogBlocks() > MAX_UNCERTIFIED_ROUNDS;
        int gapMillis = isCrawling ? CRAWL_MILLIS : isBusy ? context.tempo().eventMillis() : pace.heartbeatMillis();
        // Only for memory's sake, but nothing that hurries an event may go round it.
        double stretch = slowdown.ofOwnEvents();
        long slowedMillis = createdMillis + (int) (stretch * pace.eventMillis());
        if (stretch > 1 && now < slowedMillis) {
            return Math.min(slowedMillis, now + pace.heartbeatMillis());
        }
        long dueMillis = Math.max(lookMillis, createdMillis + gapMillis);
        boolean isEager = isBusy && !isCrawling && hasNoneToSpare;
        long earliestMillis = isEager ? Math.max(lookMillis, createdMillis + LOOK_MILLIS) : dueMillis;
        if (now < earliestMillis) {
            return earliestMillis;
        }
        createIfOfUse(now >= dueMillis, isCurrent);
        lookMillis = now + (isEager || now < awaitedUntilMillis ? LOOK_MILLIS : pace.eventMillis() / 4 + 1);
        return lookMillis;
    }

    /**
     * A witness that comes about a round late splits the vote, and makes everyone wait for a longer election. So a
     * lagging node makes no events, and hands its actions on, for as long as the others manage without it.
     */
    boolean sitsOut() {
        long now = context.nowMillis();
        if (graph.highestRound() > highestRound) {
            highestRound = graph.highestRound();
            highestRoundMillis = now;
        } else if (mempool.uplink().isLagging() && isRoundStuck(now - highestRoundMillis)) {
            neededUntilMillis = now + NEEDED_FOR_MILLIS;
        }
        return now >= neededUntilMillis && guard.isPassed() && mempool.uplink().isLagging() && othersAreEnough();
    }

    private boolean othersAreEnough() {
        long lately = highestRound - 2;
        return tips.countFrom(lately, context.nowMillis()) - (round() >= lately ? 1 : 0) >= roster.supermajority();
    }

    private boolean isRoundStuck(long ageMillis) {
        return ageMillis > 2 * NEEDED_AFTER_MILLIS
                || (ageMillis > NEEDED_AFTER_MILLIS
                        && tips.countFrom(highestRound, context.nowMillis()) < roster.supermajority());
    }

    private void createIfOfUse(boolean isDue, boolean isCurrent) {
        Event selfParent = newest == null ? null : graph.find(newest);
        boolean isFree = newest == null || newest.index() + 1 < freeEvents;
        // The tips take turns only as events are signed, so behind the guard a stale one would be chosen every time.
        List<EventRef> parents =
                parents(selfParent, isFree && guard.isPassed() ? pace.maxOtherParents() : roster.size());
        Draft draft = graph.draft(self, parents);
        boolean advances = draft.round() > round();
        int index = advances || newest == null ? 0 : newest.index() + 1;
        // Without its self-parent an event could endorse differently, unless their rounds are two apart.
        boolean isSound = selfParent != null || newest == null || draft.round() >= round() + 2;
        boolean isValid = index <= EventLimits.maxIndex(roster.size()) && draft.round() >= graph.floor();
        // A graph also stands still while its node is catching up, which must not be taken for the network's
        // standstill.
        boolean mayBegin = isCurrent || guard.isPassed();
        // A stall must stop the graph, but no event that would help the round may be held back.
        boolean isOfUse = advances ? !awaitsStragglers(draft.round()) : isFree || draft.endorsesMore();
        boolean isStep = advances || (draft.endorsed() >= roster.supermajority() && endorsed < roster.supermajority());
        if (isSound && isValid && isOfUse && (isDue || isStep) && mayBegin && guard.admits(draft.round())) {
            endorsed = draft.endorsed();
            if (advances) {
                hasNoneToSpare = tips.countFrom(draft.round() - 2, context.nowMillis())
                        <= roster.supermajority() + roster.size() / SEATS_PER_SPARE;
                witnessMillis = context.nowMillis();
            }
            boolean mayCarry = isCurrent
                    && slowdown.ofOwnEvents() <= 1
                    && index < EventLimits.FREE_EVENTS_PER_ROUND
                    && draft.round() >= certifier.certifiedRound();
            create(new Slot(self, draft.round(), index), parents, mayCarry);
        }
    }

    /**
     * A witness that only some of the next round's witnesses have heard of splits their vote, and the election takes a
     * round longer. So a new witness waits a little for creators that have been keeping up until now.
     */
    private boolean awaitsStragglers(long round) {
        if (round > awaitedRound) {
            awaitedRound = round;

            long ampleMillis = (long) (AMPLE_ROUND_TRIPS * context.peers().supermajorityRoundTripMillis());
            awaitedUntilMillis = Math.min(context.nowMillis() + pace.stragglerMillis(), witnessMillis + ampleMillis);
        }
        for (int creator = 0; creator < roster.size() && context.nowMillis() < awaitedUntilMillis; creator++) {
            Event tip = tips.of(creator);
            if (tip != null
                    && tip.round() == round - 2
                    && creator != self
                    && tips.mayName(creator, context.nowMillis())) {
                return true;
            }
        }
        return false;
    }

    /** The self-parent, then every tip that is news since the last own event. */
    private List<EventRef> parents(@Nullable Event selfParent, int maxOthers) {
        long oldestRound = Math.max(graph.floor(), graph.highestRound() - oldestParentRounds(graph.depth()));
        List<EventRef> parents = new ArrayList<>();
        for (int creator = 0; creator < roster.size(); creator++) {
            Event tip = tips.of(creator);
            boolean isNews = tip != null && tip.ref().packedSlot() > namedSlots[creator] && tip.round() >= oldestRound;
            if (tip != null && isNews && creator != self && tips.mayName(creator, context.nowMillis())) {
                parents.add(tip.ref());
            }
        }
        if (parents.size() > maxOthers) {
            parents.sort(Comparator.comparingLong(tip -> namedSlots[tip.creator()]));
            parents = new ArrayList<>(parents.subList(0, maxOthers));
            parents.sort(Comparator.comparingInt(EventRef::creator));
        }
        if (selfParent != null) {
            parents.addFirst(selfParent.ref());
        }
        return parents;
    }

    private void create(Slot slot, List<EventRef> parents, boolean mayCarry) {
        Payload payload =
                mayCarry ? mempool.take(EventLimits.maxPayloadBytes(roster.size()), slot.round()) : Payload.EMPTY;
        long timeMillis = Math.max(0, context.clock().wallMillis());
        var ticket = new DrawTickets(context.network(), roster, context.signer(), context.counters())
                .forOwnEvent(slot, graph);
        Event event = Event.create(
                context.network(),
                roster.epoch(),
                slot,
                parents,
                timeMillis,
                ticket,
                payload,
                context.signer()::signEvent);
        parents.forEach(parent -> namedSlots[parent.creator()] = parent.packedSlot());
        newest = event.ref();
        createdMillis = context.nowMillis();
        context.effects().log(event);
        unsynced = event;
        syncMark = context.durability().sync();
        context.counters().add(Mark.EVENTS_CREATED);
    }
}
