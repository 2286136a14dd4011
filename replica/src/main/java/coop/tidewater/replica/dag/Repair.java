package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which events are missing, and pulls them. One lost packet holds up a TCP connection for a round trip or
 * more, and with wide events nearly everything that follows descends from what it carried. So a missing parent is
 * asked for almost at once, from a near peer that has shown that it holds it.
 */
final class Repair {
    private static final int RETRY_SLACK_MILLIS = 60;
    /**
     * A whole event holds a hash for each parent, so among many nodes answers queue. Asking again too soon would lengthen
     * the queue, and so on.
     */
    private static final double WHOLE_SLACK_MILLIS_PER_SEAT = 1.2;

    private static final int MAX_RETRY_MILLIS = 2_000;
    private static final int MAX_FANOUT = 8;
    private static final int CANDIDATES = 8;
    private static final int MAX_GAPS_SEARCHED = 32;

    /**
     * Each peer is asked for its part of this, or for as many events as it makes. Without a limit a node that has much
     * to fetch fills its own link, takes the delay for loss, and asks again.
     */
    private static final int ALL_PULLS_PER_SECOND = 2_000;

    private static final int THROTTLED_MILLIS = 200;

    /** How long an orphan in a wanted slot is believed to be the event that is wanted there. */
    private static final int ORPHAN_PATIENCE_MILLIS = 500;

    /** A gap that no orphan waits on is forgotten after this many pulls. The next status finds it again. */
    private static final int MAX_UNCLAIMED_PULLS = 3;

    /** Once a peer has opened its part of this many, its tips open no more, and each event that it brings only one. */
    private static final int ALL_PEERS_GAPS = 32_768;

    /** A gap that would wait longer than this is opened afresh for a new holder: a liar may have worn its pulls out. */
    private static final int MAX_HOLDER_WAIT_MILLIS = 600;

    /**
     * Later pulls are long shots, and so are probes for a rival of an orphan. They may use only half of what a peer can be
     * asked, or events that do not exist would crowd out those that do.
     */
    private static final int HOPEFUL_PULLS = 4;

    private static final int MAX_PROBE_DOUBLINGS = 5;

    /** Looking after thousands of gaps must leave the thread time to take in the blocks that would close them. */
    private static final int VISITS_PER_SECOND = 60_000;

    private static final int VISITS_AT_ONCE = 2_000;

    /** A gap that only shunned peers want closed waits this long for each gap that its opener has open. */
    private static final int IDLE_MILLIS_PER_GAP = 10;

    /**
     * A gap's known holders may all be faulty, since the first to bring an event hides that others hold it too. While rounds pass, the
     * floor closes such a gap. Once none has been certified for this long, every other pull goes to anyone.
     */
    private static final int STANDSTILL_MILLIS = 10_000;

    /** A missing event. */
    private static final class Gap {
        final EventRequest want;
        final int opener;
        final List<Orphan> dependents = new ArrayList<>();

        /** Peers that should hold it, having brought a child of it or listed it as a tip. */
        final BitSet holders = new BitSet();

        final BitSet asked = new BitSet(0);

        long dueMillis;
        int pulls;
        int probes;
        boolean wasThrottled;
        boolean isIdle;
        boolean isOpen = true;

        Gap(EventRequest want, int opener, long dueMillis) {
            this.opener = opener;
            this.want = want;
            this.dueMillis = dueMillis;
        }
    }

    private final Context context;
    private final Roster roster;
    private final int delayMillis;
    private final long wholeSlackMillis;
    private final double pullsPerSecond;
    private final int pullsAtOnce;
    private final int maxGapsPerPeer;
    private final Tips tips;
    private final Orphans orphans;
    private final TokenBucket visits = new TokenBucket();
    private final Map<EventRequest, Gap> gaps = new LinkedHashMap<>();
    private final Map<Integer, Integer> gapsByOpener = new HashMap<>();
    private final PriorityQueue<Gap> schedule = new PriorityQueue<>(Comparator.comparingLong(gap -> gap.dueMillis));

    /** When the last round was certified, as this node sees it. */
    private long certifiedMillis;

    Repair(Context context, Roster roster, Pace pace, Tips tips, Orphans orphans) {
        this.tips = tips;
        this.context = context;
        this.roster = roster;
        this.delayMillis = pace.pullDelayMillis();
        this.wholeSlackMillis = Math.max(RETRY_SLACK_MILLIS, (long) (WHOLE_SLACK_MILLIS_PER_SEAT * roster.size()));
        this.pullsPerSecond = Math.max(1000.0 / pace.eventMillis(), (double) ALL_PULLS_PER_SECOND / roster.size());
        this.maxGapsPerPeer = ALL_PEERS_GAPS / roster.size();
        this.pullsAtOnce = (int) pullsPerSecond + 1;
        this.orphans = orphans;
        this.certifiedMillis = context.nowMillis();
    }

    void need(EventRequest want, Orphan dependent) {
        boolean mayBeOnItsWay = want.kind() == EventRequest.Kind.ANY || isSelfParent(want, dependent);
        Gap gap = open(want, dependent.bringer, mayBeOnItsWay ? delayMillis : 0);
        gap.dependents.add(dependent);
        dependent.awaited.add(gap.want);
        dependent.gaps++;
        if (dependent.bringer != Orphan.FROM_LOG) {
            gap.holders.set(dependent.bringer);
        }
    }

    private static boolean isSelfParent(EventRequest want, Orphan child) {
        EventRef ref = child.sketch.ref();
        return Slot.creatorOf(want.packedSlot()) == ref.creator() && want.packedSlot() != ref.packedSlot();
    }

    /** Two events of a branch have been pulled and its end is not in sight. The rest would take a round trip each. */
    private boolean isDeepInABranch(Gap gap) {
        return gap.dependents.stream()
                .filter(child -> isSelfParent(gap.want, child))
                .anyMatch(child -> dependentsOf(child.sketch.ref())
                        .anyMatch(next -> next.sketch.ref().creator()
                                == child.sketch.ref().creator()));
    }

    /** The peer lists as its tip an event that this node lacks. Most likely it is on its way, so there is no hurry. */
    void heardOf(long packedSlot, int holder) {
        if (hasRoomFor(holder)) {
            open(EventRequest.any(packedSlot), holder, 4L * delayMillis).holders.set(holder);
        }
    }

    /** The event went by while this node was not listening. */
    void missed(long packedSlot, int holder) {
        if (holder != Orphan.FROM_LOG && hasRoomFor(holder)) {
            open(EventRequest.any(packedSlot), holder, 0).holders.set(holder);
        }
    }

    boolean hasRoomFor(int peer) {
        return peer == Orphan.FROM_LOG || gapsByOpener.getOrDefault(peer, 0) < maxGapsPerPeer;
    }

    private Gap open(EventRequest want, int holder, long waitMillis) {
        long now = context.nowMillis();
        Gap old = gaps.get(want);
        if (old == null) {
            return schedule(want, holder, waitMillis);
        }
        boolean isNewHolder = holder != Orphan.FROM_LOG && !old.holders.get(holder);
        boolean isSlow = old.isIdle || old.dueMillis - now > Math.max(waitMillis, MAX_HOLDER_WAIT_MILLIS);
        return isNewHolder && isSlow ? schedule(want, holder, waitMillis) : old;
    }

    /** Opens the gap afresh, with the dependents and holders that it had. */
    private Gap schedule(EventRequest want, int opener, long waitMillis) {
        long now = context.nowMillis();
        Gap old = remove(want);
        var gap = new Gap(want, opener, now + waitMillis);
        if (old != null) {
            gap.dependents.addAll(old.dependents);
            gap.holders.or(old.holders);
            gap.asked.or(old.asked);
        }
        gaps.put(want, gap);
        gapsByOpener.merge(opener, 1, Integer::sum);
        schedule.add(gap);
        return gap;
    }

    private @Nullable Gap remove(EventRequest want) {
        Gap gap = gaps.remove(want);
        if (gap != null) {
            gap.isOpen = false;
            gapsByOpener.merge(gap.opener, -1, Integer::sum);
        }
        return gap;
    }

    /**
     * The orphans that wait for this event as a parent. A forker can fill a slot any number of times, so for its events
     * only those count that have asked by hash: a sponsor then pays for nothing but its true ancestors.
     */
    Stream<Orphan> dependentsOf(EventRef ref) {
        return gapsOf(ref)
                .filter(gap -> gap.want.isExact() || !tips.isForker(ref.creator()))
                .flatMap(gap -> gap.dependents.stream())
                .filter(orphan -> orphan.isWaiting && !orphan.sketch.ref().equals(ref));
    }

    boolean hasAsked(Peer peer, EventRef ref) {
        return !gaps.isEmpty() && gapsOf(ref).anyMatch(gap -> gap.asked.get(peer.id));
    }

    private Stream<Gap> gapsOf(EventRef ref) {
        return Stream.of(gaps.get(EventRequest.exactly(ref)), gaps.get(EventRequest.any(ref.packedSlot())))
                .filter(Objects::nonNull);
    }

    /** Closes the event's gaps, and gives {@code ready} each orphan that now waits for nothing. */
    void admitted(EventRef ref, Consumer<Orphan> ready) {
        if (!gaps.isEmpty()) {
            close(EventRequest.any(ref.packedSlot()), ready);
            close(EventRequest.exactly(ref), ready);
        }
    }

    /** Nobody waits for a parent below the floor. */
    void closeBelow(long floor, Consumer<Orphan> ready) {
        certifiedMillis = context.nowMillis();
        gaps.keySet().stream().filter(want -> want.round() < floor).toList().forEach(want -> close(want, ready));
    }

    private void close(EventRequest want, Consumer<Orphan> ready) {
        Gap gap = remove(want);
        if (gap != null) {
            for (Orphan orphan : gap.dependents) {
                if (--orphan.gaps == 0 && orphan.isWaiting) {
                    ready.accept(orphan);
                }
            }
            gap.dependents.clear();
        }
    }

    /** Sends the pulls that are due, and returns when the next may be. */
    long tick(boolean mayPull) {
        long now = context.nowMillis();
        var pulls = new TreeMap<Integer, List<EventRequest>>();
        while (!schedule.isEmpty() && (!schedule.peek().isOpen || schedule.peek().dueMillis <= now)) {
            if (schedule.peek().isOpen && visits.refill(now, VISITS_PER_SECOND, VISITS_AT_ONCE) <= 0) {
                break;
            }
            Gap gap = schedule.remove();
            visits.spend(gap.isOpen ? 1 : 0);
            if (gap.isOpen && isStillWanted(gap)) {
                gap.dueMillis = now + (mayPull ? visit(gap, pulls) : ORPHAN_PATIENCE_MILLIS);
                schedule.add(gap);
            } else if (gap.isOpen) {
                remove(gap.want);
            }
        }
        pulls.forEach(this::send);
        return schedule.isEmpty() ? Long.MAX_VALUE : Math.max(now + 1, schedule.peek().dueMillis);
    }

    private static boolean isStillWanted(Gap gap) {
        if (gap.dependents.isEmpty()) {
            return gap.pulls < MAX_UNCLAIMED_PULLS;
        }
        if (!gap.dependents.getFirst().isWaiting) {
            gap.dependents.removeIf(orphan -> !orphan.isWaiting);
        }
        return !gap.dependents.isEmpty();
    }

    /**
     * Liars can keep thousands of gaps open that no event worth naming depends on. Those are pulled too, but slowly and
     * cheaply, so that the rest do not queue behind them.
     */
    private long visit(Gap gap, Map<Integer, List<EventRequest>> pulls) {
        gap.isIdle = isOnlyWantedByTheShunned(gap);
        if (gap.isIdle) {
            long idleMillis = (long) IDLE_MILLIS_PER_GAP * gapsByOpener.getOrDefault(gap.opener, 0);
            return Math.max(Math.min(idleMillis, MAX_RETRY_MILLIS), pull(gap, pulls));
        }
        wakeBelow(gap);
        return pull(gap, pulls);
    }

    private boolean isOnlyWantedByTheShunned(Gap gap) {
        return !gap.holders.isEmpty() && gap.holders.stream().noneMatch(this::isHeeded);
    }

    private boolean isHeeded(int peer) {
        int creator = roster.creatorOf(peer);
        return creator < 0 || tips.isHeeded(creator, context.nowMillis());
    }

    /** If the event is here, but waits behind idle gaps, then those are wanted by this gap's holders too. */
    private void wakeBelow(Gap wanted) {
        var queue = new ArrayDeque<>(List.of(wanted));
        while (!queue.isEmpty()) {
            EventRequest want = queue.remove().want;
            for (Orphan orphan : orphans.at(want.packedSlot())) {
                if (want.isMetBy(orphan.sketch.ref()) && !isHeeded(orphan.bringer)) {
                    visits.spend((double) orphan.awaited.size() / CANDIDATES);
                    for (EventRequest parent : orphan.awaited) {
                        Gap below = gaps.get(parent);
                        if (below != null && isOnlyWantedByTheShunned(below) && !wanted.holders.isEmpty()) {
                            below.holders.or(wanted.holders);
                            queue.add(schedule(parent, below.opener, 0));
                        }
                    }
                }
            }
        }
    }

    /** Adds the gap to the pulls, and returns how long to wait for an answer. */
    private long pull(Gap gap, Map<Integer, List<EventRequest>> pulls) {
        EventRequest want = gap.want;
        List<Orphan> inSlot = orphans.at(want.packedSlot());
        if (want.kind() == EventRequest.Kind.ANY && !inSlot.isEmpty()) {
            long patienceLeft = inSlot.getFirst().arrivedMillis + ORPHAN_PATIENCE_MILLIS - context.nowMillis();
            if (patienceLeft > 0) {
                return patienceLeft;
            }
            // Its creator may have sent us an event that can never be admitted, and others a sound one.
            want = EventRequest.otherThan(inSlot.getFirst().sketch.ref());
        }
        Orphan copy = want.kind() == EventRequest.Kind.EXACTLY ? orphans.find(want.ref()) : null;
        if (copy != null && copy.sketch.wholeEvent() != null) {
            return ORPHAN_PATIENCE_MILLIS;
        }
        boolean isProbe = want.kind() == EventRequest.Kind.OTHER_THAN;
        boolean asksAnyone = isStranded(gap) && context.random().nextBoolean();
        BitSet holders = asksAnyone ? new BitSet() : likelyHolders(gap, isProbe);
        int fanout = isProbe ? 1 : Math.clamp(gap.pulls - 1, 1, MAX_FANOUT);
        long roundTripMillis = 0;
        boolean isLongShot = isProbe || asksAnyone || gap.pulls >= HOPEFUL_PULLS;
        List<Peer> chosen = choose(holders, fanout, gap.pulls < 2, reserveFor(gap, isLongShot));
        visits.spend((double) holders.cardinality() / CANDIDATES);
        gap.wasThrottled = chosen.isEmpty();
        if (chosen.isEmpty()) {
            return (isLongShot ? ORPHAN_PATIENCE_MILLIS : 0)
                    + context.random().nextLong(THROTTLED_MILLIS / 4, THROTTLED_MILLIS);
        }
        boolean asksForBranch =
                want.kind() == EventRequest.Kind.EXACTLY && copy == null && fanout == 1 && isDeepInABranch(gap);
        for (Peer peer : chosen) {
            peer.pulls.spend(1);
            gap.asked.set(peer.id);
            if (!isLongShot) {
                peer.pulled(context.nowMillis());
            }
            pulls.computeIfAbsent(peer.id, _ -> new ArrayList<>()).add(asksForBranch ? want.withItsBranch() : want);
            roundTripMillis = Math.max(roundTripMillis, peer.roundTripMillis());
            context.counters()
                    .add(want.kind() == EventRequest.Kind.EXACTLY ? Mark.EVENTS_PULLED_WHOLE : Mark.EVENTS_PULLED);
        }
        gap.pulls++;
        long slackMillis = copy != null ? wholeSlackMillis : RETRY_SLACK_MILLIS;
        return isProbe
                ? (long) ORPHAN_PATIENCE_MILLIS << Math.min(gap.probes++, MAX_PROBE_DOUBLINGS)
                : Math.min(MAX_RETRY_MILLIS, roundTripMillis + slackMillis * gap.pulls);
    }

    private boolean isStranded(Gap gap) {
        return !gap.isIdle && context.nowMillis() - certifiedMillis >= STANDSTILL_MILLIS;
    }

    private BitSet likelyHolders(Gap gap, boolean isProbe) {
        // Behind one missing event there may be thousands that wait, and a first probe for each must be cheap.
        if (isProbe && gap.probes == 0) {
            return oneOf(gap.holders);
        }
        boolean hasAskedInVain = gap.pulls >= Math.clamp(gap.holders.cardinality(), 1, 2);
        boolean needsMore =
                !gap.isIdle && (hasAskedInVain || gap.wasThrottled) && gap.holders.cardinality() <= roster.tolerated();
        return needsMore ? holdersOfDescendants(gap) : gap.holders;
    }

    /**
     * How many pulls a peer must have left to be asked. A long shot nearly always finds nothing, and a liar can claim any number of
     * events that no orphan waits for, so both get only what other pulls leave over.
     */
    private int reserveFor(Gap gap, boolean isLongShot) {
        if (isLongShot) {
            return pullsAtOnce / 2;
        }
        return gap.dependents.isEmpty() ? 1 + pullsAtOnce / 4 : 1;
    }

    private BitSet oneOf(BitSet holders) {
        var one = new BitSet();
        if (!holders.isEmpty()) {
            one.set(holders.nextSetBit(context.random().nextInt(holders.length())));
        }
        return one;
    }

    /** A liar may have brought the child. Whoever honestly brought any descendant holds the event as well. */
    private BitSet holdersOfDescendants(Gap missing) {
        var holders = new BitSet();
        var seen = new HashSet<EventRequest>();
        var queue = new ArrayDeque<>(List.of(missing));
        while (!queue.isEmpty()) {
            Gap gap = queue.remove();
            visits.spend(1);
            holders.or(gap.holders);
            for (int i = Math.min(CANDIDATES, gap.dependents.size()); i > 0 && seen.size() < MAX_GAPS_SEARCHED; i--) {
                EventRef child = gap.dependents
                        .get(context.random().nextInt(gap.dependents.size()))
                        .sketch
                        .ref();
                for (EventRequest want : List.of(EventRequest.any(child.packedSlot()), EventRequest.exactly(child))) {
                    Gap next = gaps.get(want);
                    if (next != null && seen.add(want)) {
                        queue.add(next);
                    }
                }
            }
        }
        return holders;
    }

    /**
     * At first the promptest of a few; later any, so that a near liar cannot hold the event back for ever. If no holder is connected,
     * any seat will do.
     */
    private List<Peer> choose(BitSet holders, int count, boolean preferNear, int reserve) {
        var candidates = new ArrayList<Peer>();
        holders.stream()
                .mapToObj(context.peers()::get)
                .filter(peer -> peer.isConnected())
                .forEach(candidates::add);
        if (candidates.isEmpty()) {
            candidates.addAll(context.peers().seated());
        }
        candidates.removeIf(peer -> peer.pulls.refill(context.nowMillis(), pullsPerSecond, pullsAtOnce) < reserve);
        int drawn = Math.min(candidates.size(), preferNear ? CANDIDATES : count);
        for (int i = 0; i < drawn; i++) {
            candidates.set(i, candidates.set(context.random().nextInt(i, candidates.size()), candidates.get(i)));
        }
        return candidates.subList(0, drawn).stream()
                .sorted(Comparator.comparingLong(peer -> peer.answerMillis(context.nowMillis())))
                .limit(count)
                .toList();
    }

    private void send(int peer, List<EventRequest> wants) {
        for (int from = 0; from < wants.size(); from += Message.Pull.MAX_WANTS) {
            List<EventRequest> part = wants.subList(from, Math.min(wants.size(), from + Message.Pull.MAX_WANTS));
            context.effects().send(peer, new Message.Pull(roster.epoch(), part));
        }
    }
}
