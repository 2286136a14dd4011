package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.EVENTS_PER_SWEEP;
import static coop.tidewater.replica.Tuning.EVENT_PATIENCE_MILLIS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MISSING_EVENTS;
import static coop.tidewater.replica.Tuning.PULLS_PER_PEER;
import static coop.tidewater.replica.Tuning.QUEUED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Knows which events are missing and who holds them, and has them fetched. One lost packet holds up a TCP connection for a round
 * trip or more, and nearly everything that follows descends from what it carried. So a missing parent is asked for almost at once.
 *
 * <p>Whoever honestly holds an event holds its ancestors. So holders are passed down, through the buffer, to what is really
 * missing, and a liar that was first to send an event cannot hide who else has its parents. They are not passed through a
 * forker's slot: the event in the buffer may be a decoy, and an honest peer would be asked for ancestors that do not exist.
 */
final class MissingEvents {
    private final Roster roster;
    private final Tips tips;
    private final BufferedEvents buffered;
    private final Predicate<EventRef> needsAPermit;
    private final PullRation ration;
    private final Peers peers;
    private final Clock clock;
    private final Counters counters;
    private final Fetcher<EventRequest> fetcher;
    private final ChainPulls chains;
    private final int delayMillis;
    private final SlotTable<MissingEvent> bySlot;
    private final Map<EventRef, MissingEvent> byName = new HashMap<>();

    /** The same as those, for the floor to find. */
    private final NavigableMap<Long, Set<MissingEvent>> namedByRound = new TreeMap<>();

    private final Rota<MissingEvent> rota = new Rota<>();

    /** Those with holders that were not yet passed on to what they wait for. */
    private final SequencedSet<MissingEvent> withNews = new LinkedHashSet<>();

    private final SenderSums countByOpener = new SenderSums();
    private final SortedMap<Integer, List<EventRequest>> unsent = new TreeMap<>();

    /** The forks that are not pulled, since they would be refused. */
    private final Set<MissingEvent> barred = new LinkedHashSet<>();

    /** By creator, when another event may be pulled that would prove a fork. */
    private final long[] proofMillis;

    private int knownForkers;
    private boolean wasAwaited;

    /** @param needsAPermit whether an event would be a second in its slot, and no honest node is known to back it */
    MissingEvents(
            Roster roster,
            Pace pace,
            Tips tips,
            BufferedEvents buffered,
            Predicate<EventRef> needsAPermit,
            PullRation ration,
            PullBudget budget,
            Peers peers,
            Clock clock,
            Counters counters) {
        this.roster = roster;
        this.tips = tips;
        this.buffered = buffered;
        this.needsAPermit = needsAPermit;
        this.bySlot = new SlotTable<>(roster.size());
        this.proofMillis = new long[roster.size()];
        Arrays.fill(proofMillis, clock.nowMillis());
        this.ration = ration;
        this.peers = peers;
        this.clock = clock;
        this.counters = counters;
        this.delayMillis = pace.pullDelayMillis();
        // A peer is at first asked for as many events at once as it makes in a second.
        int window = 1 + 1000 / pace.eventMillis();
        this.fetcher = new Fetcher<>(
                new Fetcher.Policy(EVENT_PATIENCE_MILLIS, 1, window, Math.max(window, PULLS_PER_PEER)),
                this::holdersOf,
                this::ask,
                peers,
                clock);
        fetcher.keepTo(budget);
        // While the others go on, a peer that makes no events is as good a source as any.
        Predicate<Peer> isGone =
                peer -> (peers.quorum().isAwaited() || peers.quorum().arePeersStuck())
                        && peers.quorum().isGone(roster.creatorOf(peer.id));
        fetcher.askLast(isGone);
        this.chains =
                new ChainPulls(peers, clock, peer -> buffered.hasAnyBy(roster.creatorOf(peer.id)), isGone, this::ask);
    }

    void need(EventRequest request, BufferedEvent dependent, boolean isOnItsWay) {
        // A node that is short of processor most likely has it among its inputs, and a pull would only add to those.
        long waitMillis =
                Math.max(isOnItsWay ? SWEEP_MILLIS : delayMillis, peers.link().unreadMillis());
        MissingEvent missing = open(request, dependent.sender, request.isExact() ? 0 : waitMillis);
        missing.dependents.add(dependent);
        dependent.awaited.add(missing);
        dependent.missing++;
        counters.add(Mark.PARENTS_AWAITED);
        if (Slot.creatorOf(request.packedSlot()) == dependent.ref().creator()
                && peers.quorum().isAwaited()
                && !tips.isWithinReach(request.round())
                && !tips.isForker(dependent.ref().creator())
                && copyOf(missing) == null) {
            chains.askDownFrom(missing);
            if (chains.shouldBring(request)) {
                fetcher.cancel(request);
            }
        }
        if (request.isExact()) {
            // It may have been waiting already, and those who hold it have then been passed down before.
            withNews.addAll(metBy(dependent.ref()));
        }
    }

    /** The peer lists as its tip an event that this node lacks. Most likely it is on its way, so there is no hurry. */
    void heardOf(long packedSlot, int holder) {
        open(EventRequest.any(packedSlot), holder, SWEEP_MILLIS);
    }

    /** Whether one more dependent would change nothing: it is in the buffer, or an honest holder is known. A forker's may be the wrong one. */
    boolean isSeenTo(long packedSlot, @Nullable EventRef name) {
        if (tips.isForker(Slot.creatorOf(packedSlot))) {
            return false;
        }
        return name == null
                ? !buffered.at(packedSlot).isEmpty() || hasAnHonestHolder(bySlot.get(packedSlot))
                : buffered.find(name) != null || hasAnHonestHolder(byName.get(name));
    }

    private boolean hasAnHonestHolder(@Nullable MissingEvent missing) {
        return missing != null && missing.holders.cardinality() > roster.tolerated();
    }

    private @Nullable MissingEvent find(EventRequest request) {
        return switch (request.kind()) {
            case ANY -> bySlot.get(request.packedSlot());
            case EXACTLY -> byName.get(request.ref());
            default -> null;
        };
    }

    /** Whether the time that it takes to keep track of what is missing holds up this node, or its peers. */
    boolean isPressed() {
        return peers.quorum().isAwaited() || peers.link().isOnlyShortOfProcessor();
    }

    boolean hasRoomFor(int peer) {
        return peer == BufferedEvent.FROM_LOG || countByOpener.of(peer) < MISSING_EVENTS / roster.size();
    }

    private MissingEvent open(EventRequest request, int holder, long delayMillis) {
        MissingEvent missing = find(request);
        boolean isNew = missing == null;
        if (missing == null) {
            missing = new MissingEvent(request, holder, clock.nowMillis());
            if (request.isExact()) {
                byName.put(request.ref(), missing);
                namedByRound
                        .computeIfAbsent(request.round(), _ -> new LinkedHashSet<>())
                        .add(missing);
            } else {
                bySlot.set(request.packedSlot(), missing);
            }
            rota.add(missing);
            countByOpener.add(holder, 1);
        }
        if ((isNew || request.isExact()) && copyOf(missing) == null) {
            pull(missing, delayMillis);
        }
        if (holder != BufferedEvent.FROM_LOG && addHolder(holder, missing)) {
            fetcher.hurry(request);
        }
        return missing;
    }

    /** One fork is enough to prove that its creator lies. The others are left to {@link ForkSync} and {@link Polls}. */
    private void pull(MissingEvent missing, long delayMillis) {
        EventRequest request = missing.request;
        int creator = Slot.creatorOf(request.packedSlot());
        long now = clock.nowMillis();
        if (!request.isExact() || buffered.find(request) != null || !needsAPermit.test(request.ref())) {
            barred.remove(missing);
            // Chains come bare, which will not do for an event that is here in that form.
            if (!fetcher.wants(request)
                    && (!chains.shouldBring(request) || buffered.find(request) != null)
                    && ration.allows(missing)) {
                fetcher.want(request, delayMillis);
            }
        } else if (tips.isForker(creator)) {
            barred.add(missing);
            fetcher.cancel(request);
        } else if (!fetcher.wants(request)
                && (now >= proofMillis[creator] || now - missing.openedMillis > SLOW_MILLIS)) {
            proofMillis[creator] = now + SWEEP_MILLIS;
            fetcher.want(request, 0);
        }
    }

    /** An honest node has turned out to back the event. */
    void backed(EventRef event) {
        if (byName.get(event) instanceof MissingEvent missing && barred.contains(missing)) {
            pull(missing, 0);
        }
    }

    Set<MissingEvent> barred() {
        return barred;
    }

    /** Tells whether that is news, which it is only until more are known than can be lying. */
    private boolean addHolder(int node, MissingEvent missing) {
        BitSet known = missing.holders;
        boolean isNews = !known.get(node) && known.cardinality() <= roster.tolerated();
        known.set(node);
        missing.namers.set(node);
        if (isNews && !buffered.at(missing.request.packedSlot()).isEmpty()) {
            withNews.add(missing);
        }
        return isNews;
    }

    /** Whether it has long waited for a forker's event by its slot. */
    boolean hasLongAwaitedAForker(BufferedEvent event) {
        return tips.forkerCount() > 0
                && event.isCompact()
                && !event.isWantedInFull
                && event.awaited.stream()
                        .anyMatch(parent -> parent.isOpen
                                && !namesOneEvent(parent)
                                && clock.nowMillis() - parent.openedMillis > LATE_MILLIS);
    }

    /** The event, if it is in the buffer and need not be pulled again. */
    private @Nullable BufferedEvent copyOf(MissingEvent missing) {
        BufferedEvent copy = buffered.find(missing.request);
        return copy == null || (copy.isWantedInFull && missing.request.isExact()) ? null : copy;
    }

    /** The event is in the buffer and has begun to wait, for the first time or for other parents than before. */
    void arrived(BufferedEvent event) {
        chains.sawAnEventArrive();
        counters.add(Mark.EVENTS_BUFFERED);
        for (MissingEvent missing : metBy(event.ref())) {
            if (copyOf(missing) != null) {
                barred.remove(missing);
                fetcher.received(missing.request, event.sender);
                passDown(missing, event);
                if (event.sender != BufferedEvent.FROM_LOG
                        && missing.asked.get(event.sender)
                        && isWantedByTheHeeded(missing)) {
                    askForItsChain(event);
                }
            }
        }
    }

    private boolean isWantedByTheHeeded(MissingEvent missing) {
        return missing.holders.stream().map(roster::creatorOf).anyMatch(holder -> holder >= 0 && tips.isHeeded(holder));
    }

    /**
     * If nothing else has needed the self-parent of an event that was pulled, its creator has hoarded a chain, which would take a
     * round trip for each event. A forker's chains are left slow: the sooner a fork bomb is in, the more harm it does.
     */
    private void askForItsChain(BufferedEvent pulled) {
        for (MissingEvent parent : pulled.awaited) {
            if (Slot.creatorOf(parent.request.packedSlot()) == pulled.ref().creator()
                    && parent.request.packedSlot() < pulled.ref().packedSlot()
                    && parent.dependents.size() == 1
                    && copyOf(parent) == null
                    && tips.isWithinReach(pulled.round())
                    && !tips.isForker(pulled.ref().creator())) {
                ask(peers.get(pulled.sender), EventRequest.before(pulled.ref()));
            }
        }
    }

    /** Closes what the event was missing as, and gives {@code ready} each event that now waits for nothing. */
    void admitted(BufferedEvent event, Consumer<BufferedEvent> ready) {
        for (MissingEvent missing : metBy(event.ref())) {
            if (fetcher.wants(missing.request)) {
                fetcher.received(missing.request, event.sender);
            }
            close(missing, ready);
        }
    }

    /** Nobody waits for a parent below the floor. */
    void closeBelow(long floor, Consumer<BufferedEvent> ready) {
        bySlot.dropBelow(floor, missing -> close(missing, ready));
        SortedMap<Long, Set<MissingEvent>> passed = namedByRound.headMap(floor);
        passed.values().forEach(named -> List.copyOf(named).forEach(missing -> close(missing, ready)));
        passed.clear();
    }

    private void close(MissingEvent missing, Consumer<BufferedEvent> ready) {
        if (missing.request.isExact()) {
            byName.remove(missing.request.ref());
            Objects.requireNonNull(namedByRound.get(missing.request.round())).remove(missing);
        } else {
            bySlot.set(missing.request.packedSlot(), null);
        }
        rota.remove(missing);
        withNews.remove(missing);
        barred.remove(missing);
        missing.isOpen = false;
        countByOpener.add(missing.opener, -1);
        fetcher.cancel(missing.request);
        for (BufferedEvent dependent : missing.dependents) {
            if (--dependent.missing == 0 && dependent.isWaiting) {
                ready.accept(dependent);
            }
        }
        missing.dependents.clear();
    }

    private List<MissingEvent> metBy(EventRef event) {
        MissingEvent named = byName.isEmpty() ? null : byName.get(event);
        MissingEvent any = bySlot.get(event.packedSlot());
        if (named == null) {
            return any == null ? List.of() : List.of(any);
        }
        return any == null ? List.of(named) : List.of(named, any);
    }

    private boolean namesOneEvent(MissingEvent missing) {
        return missing.request.isExact() || !tips.isForker(Slot.creatorOf(missing.request.packedSlot()));
    }

    boolean isAwaited(BufferedEvent event) {
        return metBy(event.ref()).stream()
                .flatMap(MissingEvent::waitingDependents)
                .anyMatch(dependent -> !dependent.equals(event));
    }

    boolean hasAsked(int peer, EventRef event) {
        List<MissingEvent> met = metBy(event);
        return !met.isEmpty() && met.stream().anyMatch(missing -> missing.asked.get(peer));
    }

    /** One step down. It stops at what more peers hold than can be lying, which is nearly everything. */
    private void passDown(MissingEvent above, BufferedEvent copy) {
        withNews.remove(above);
        if (!namesOneEvent(above)) {
            return;
        }
        for (MissingEvent below : copy.awaited) {
            if (below.isOpen && addUpToAnHonestOne(above.holders, below.holders)) {
                withNews.add(below);
                fetcher.hurry(below.request);
            }
        }
    }

    /** Holders may have gone through a forker's slots before the fork was proved. So all are passed down anew, from the top. */
    private void takeHoldersBack() {
        knownForkers = tips.forkerCount();
        withNews.clear();
        rota.all()
                .sorted(Comparator.comparingLong(missing -> -missing.request.round()))
                .forEachOrdered(missing -> {
                    missing.holders.and(missing.namers);
                    withNews.add(missing);
                });
    }

    private boolean addUpToAnHonestOne(BitSet news, BitSet known) {
        int before = known.cardinality();
        if (before <= roster.tolerated()) {
            known.or(news);
        }
        return known.cardinality() > before;
    }

    /**
     * Forgets what nothing needs any more, and looks after what is stuck in the buffer.
     *
     * @param dueRound the highest that could be admitted now. It is no wonder that an event above it waits
     */
    void sweep(boolean mayPull, long dueRound) {
        if (knownForkers < tips.forkerCount()) {
            takeHoldersBack();
        }
        if (peers.quorum().isAwaited() && !wasAwaited) {
            fetcher.reviewLastResorts();
        }
        wasAwaited = peers.quorum().isAwaited();
        for (MissingEvent missing : rota.next()) {
            counters.add(Mark.WAITS_REVIEWED);
            BufferedEvent copy = copyOf(missing);
            if (missing.hasLostADependent) {
                missing.hasLostADependent = false;
                missing.dependents.removeIf(dependent -> !dependent.isWaiting);
            }
            if (missing.dependents.isEmpty() && clock.nowMillis() - missing.openedMillis > SLOW_MILLIS) {
                // If it is a tip, the next status finds it again.
                close(missing, _ -> {});
            } else if (copy == null) {
                pull(missing, 0);
                if (mayPull && isAwaitedFromAfar(missing, dueRound)) {
                    chains.askDownFrom(missing);
                }
            } else if (mayPull && copy.round() <= dueRound) {
                probeIfDue(missing, copy);
            }
        }
        for (int left = EVENTS_PER_SWEEP; mayPull && left > 0 && !withNews.isEmpty(); left--) {
            MissingEvent above = withNews.removeFirst();
            if (copyOf(above) instanceof BufferedEvent copy) {
                passDown(above, copy);
            }
        }
    }

    private boolean isAwaitedFromAfar(MissingEvent missing, long dueRound) {
        return missing.request.round() > dueRound
                && peers.quorum().arePeersStuck()
                && peers.link().isLagging()
                && !tips.isForker(Slot.creatorOf(missing.request.packedSlot()));
    }

    /** The slot's creator may have sent this node an event that can never be admitted, and the others a sound one. */
    private void probeIfDue(MissingEvent missing, BufferedEvent copy) {
        long now = clock.nowMillis();
        if (!missing.request.isExact() && now >= missing.probeMillis && ration.allows(missing)) {
            missing.probeMillis = now + Math.min(now - missing.openedMillis, STALL_MILLIS);
            Peer holder =
                    peers.choose(holdersOf(missing.request), _ -> peers.random().nextDouble());
            if (holder != null) {
                ask(holder, EventRequest.otherThan(copy.ref()));
            }
        }
    }

    private Predicate<Peer> holdersOf(EventRequest request) {
        BitSet holders = Objects.requireNonNull(find(request)).holders;
        return peer -> holders.get(peer.id);
    }

    private void ask(Peer peer, EventRequest request) {
        MissingEvent missing = find(request);
        if (missing != null) {
            missing.asked.set(peer.id);
        }
        unsent.computeIfAbsent(peer.id, _ -> new ArrayList<>()).add(asSent(request));
        counters.add(request.isExact() ? Mark.EVENTS_PULLED_WHOLE : Mark.EVENTS_PULLED);
    }

    /** Asks one of the others, by preference one that makes events. If that fails, the holders are asked again. */
    void follow(int referrer, Message.Referral referral) {
        EventRef event = referral.event();
        EventRequest request = referral.isWhole() ? EventRequest.exactly(event) : EventRequest.any(event.packedSlot());
        if (find(request) instanceof MissingEvent missing
                && missing.asked.get(referrer)
                && peers.choose(
                                peer -> referral.peers().contains(peer.id),
                                peer -> (tips.hasReached(roster.creatorOf(peer.id), event.round())
                                                        && tips.isHeeded(roster.creatorOf(peer.id))
                                                ? 0
                                                : 1)
                                        + peers.random().nextDouble())
                        instanceof Peer other
                && fetcher.referred(request, referrer, other.roundTripMillis() + QUEUED_MILLIS)) {
            missing.lead = new MissingEvent.Lead(referrer, event, other.id);
            peers.send(other.id, new Message.ReferredPull(new Message.Pull(roster.epoch(), List.of(asSent(request)))));
        }
    }

    /** The peer on whose word the sender was asked for the event, or else the sender. */
    int answerableFor(EventRef event, int sender) {
        for (MissingEvent missing : metBy(event)) {
            if (missing.lead instanceof MissingEvent.Lead lead
                    && lead.asked() == sender
                    && lead.event().equals(event)) {
                return lead.referrer();
            }
        }
        return sender;
    }

    private EventRequest asSent(EventRequest request) {
        return request.isExact() && buffered.find(request) != null ? EventRequest.parentsOf(request.ref()) : request;
    }

    /** Sends the pulls that are due, and returns when the next may be. */
    long tick() {
        long nextMillis = fetcher.tick();
        unsent.forEach((peer, requests) -> requests.stream()
                .gather(Gatherers.windowFixed(Message.Pull.MAX_WANTS))
                .forEach(some -> peers.send(peer, new Message.Pull(roster.epoch(), some))));
        unsent.clear();
        return nextMillis;
    }
}
