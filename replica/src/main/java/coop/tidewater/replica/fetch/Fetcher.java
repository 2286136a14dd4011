package coop.tidewater.replica.fetch;

import static coop.tidewater.replica.Tuning.ANYONE_EVERY_TRIES;
import static coop.tidewater.replica.Tuning.FETCHES_PER_TICK;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.SMOOTHING;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Reputation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Asks peers for what this node lacks, until it has it: events, blocks, chunks or changes of epoch. It asks the quickest holder
 * that has room. Every fourth try also goes to anyone, so no liar can keep an item to itself. Each peer has a window of its
 * own, so items that do not exist crowd out nothing that an honest peer holds.
 *
 * @param <K> names an item
 */
public final class Fetcher<K> {
    /**
     * @param patienceMillis how long a peer may take, beyond twice what it usually takes
     * @param minWindow how many items a peer is asked for at once after many failures
     * @param firstWindow and to begin with
     * @param maxWindow how far that grows, by one with each answer
     */
    public record Policy(int patienceMillis, int minWindow, int firstWindow, int maxWindow) {
        public Policy(int patienceMillis, int minWindow, int maxWindow) {
            this(patienceMillis, minWindow, minWindow, maxWindow);
        }

        /** One failure may be a lost packet. A peer that goes on failing has a full link, and more requests only add to that. */
        int windowAfterAFailure(int window) {
            return Math.clamp(window - 1L, minWindow, firstWindow);
        }
    }

    /** What may be asked for in all, beside each peer's window. */
    public interface Budget {
        Budget UNLIMITED = new Budget() {};

        default boolean mayAsk(int peer) {
            return true;
        }

        default void asked(int peer) {}

        /** How much longer than usual an answer may take, for all else that is on its way. */
        default long queueMillis(int tries) {
            return 0;
        }

        /** Whether a peer may be asked that is not known to hold the item. */
        default boolean takeALongShot() {
            return true;
        }
    }

    /** How a peer has done as a source of this kind of item. */
    private final class Source {
        final Peer peer;
        int window = policy.firstWindow;
        int awaited;

        /** The requests that wait for room in its window. They get it in turn. */
        final NavigableSet<Request> queue = new TreeSet<>(Comparator.comparingLong(request -> request.turn));

        /** Also counts what was given up on: a late answer is still taken, or a thin link would never get one. */
        long unanswered;

        /** What it takes beyond its round trip. The first guess is random, so that liars gain little by being near. */
        double excessMillis = random.nextDouble(policy.patienceMillis);

        Source(Peer peer) {
            this.peer = peer;
        }

        long answerMillis() {
            return peer.roundTripMillis() + (long) excessMillis;
        }
    }

    private final class Request {
        final K item;
        final long number = ++requestsMade;
        final long wantedMillis = clock.nowMillis();
        long dueMillis;
        long hurriedMillis = Long.MIN_VALUE / 2;
        long askedMillis;
        int tries;

        /** Its place in any queue, which it keeps until it is asked for. Zero before it has had to wait. */
        long turn;

        @Nullable
        Source asked;

        @Nullable
        Source queuedFor;

        Request(K item) {
            this.item = item;
        }
    }

    private final Policy policy;
    private final Function<K, Predicate<Peer>> holdersOf;
    private final BiConsumer<Peer, K> ask;
    private final Peers peers;
    private final Supplier<List<Peer>> among;
    private final Reputation reputation;
    private final Clock clock;
    private final RandomGenerator random;
    private final Map<K, Request> requests = new HashMap<>();
    private final Map<Integer, Source> sources = new HashMap<>();
    private final NavigableSet<Request> schedule =
            new TreeSet<>(Comparator.comparingLong((Request request) -> request.dueMillis)
                    .thenComparingLong(request -> request.number));

    /** Those that may have room for the first in their queues. */
    private final SequencedSet<Source> freed = new LinkedHashSet<>();

    private Budget budget = Budget.UNLIMITED;
    private Predicate<Peer> isLastResort = _ -> false;
    private long requestsMade;
    private long turnsGiven;

    /**
     * Among the seated peers.
     *
     * @param ask sends the peer a request for the item
     */
    public Fetcher(
            Policy policy, Function<K, Predicate<Peer>> holdersOf, BiConsumer<Peer, K> ask, Peers peers, Clock clock) {
        this(policy, holdersOf, ask, peers, peers::seated, clock);
    }

    public Fetcher(
            Policy policy,
            Function<K, Predicate<Peer>> holdersOf,
            BiConsumer<Peer, K> ask,
            Peers peers,
            Supplier<List<Peer>> among,
            Clock clock) {
        this.among = among;
        this.policy = policy;
        this.holdersOf = holdersOf;
        this.ask = ask;
        this.peers = peers;
        this.reputation = peers.reputation();
        this.random = peers.random();
        this.clock = clock;
    }

    public void keepTo(Budget limit) {
        budget = limit;
    }

    /** Those are asked only for what nobody else holds. */
    public void askLast(Predicate<Peer> unlikely) {
        isLastResort = unlikely;
    }

    /** What was asked of a peer that has since become a last resort is asked again. */
    public void reviewLastResorts() {
        schedule.stream()
                .filter(request -> request.asked != null && isLastResort.test(request.asked.peer))
                .toList()
                .forEach(request -> {
                    release(request);
                    reschedule(request, 0);
                });
    }

    /** Begins to ask after this delay, unless the item is wanted already. */
    public void want(K item, long delayMillis) {
        if (!requests.containsKey(item)) {
            var request = new Request(item);
            requests.put(item, request);
            reschedule(request, delayMillis);
        }
    }

    /** The item has a new holder, who should not have to wait for long behind a slow one. A hundred may turn up at once. */
    public void hurry(K item) {
        Request request = requests.get(item);
        if (request != null && request.dueMillis - clock.nowMillis() > LATE_MILLIS) {
            release(request);
            reschedule(request, Math.max(0, request.hurriedMillis + SWEEP_MILLIS - clock.nowMillis()));
            request.hurriedMillis = request.dueMillis;
        }
    }

    public void cancel(K item) {
        Request request = requests.remove(item);
        if (request != null) {
            schedule.remove(request);
            release(request);
        }
    }

    public void cancelIf(Predicate<K> isNeedless) {
        schedule.stream()
                .map(request -> request.item)
                .filter(isNeedless)
                .toList()
                .forEach(this::cancel);
    }

    public boolean wants(K item) {
        return requests.containsKey(item);
    }

    public int size() {
        return requests.size();
    }

    /** Whether the item would be asked for at once, and overtake none. */
    public boolean hasRoomFor(K item) {
        Predicate<Peer> holders = holdersOf.apply(item);
        return sources.values().stream().allMatch(source -> source.queue.isEmpty())
                && among.get().stream().anyMatch(holders.and(peer -> hasRoom(peer) && !isSuspect(peer)));
    }

    /** Whether the peer has been asked for something, and is not overdue. */
    public boolean awaits(int peer) {
        return sourceOf(peers.get(peer)).awaited > 0;
    }

    public boolean isOwedAnAnswerBy(int peer) {
        return sourceOf(peers.get(peer)).unanswered > 0;
    }

    /** The peer has sent the item, asked or not. If it proves to be forged, it must be wanted anew. */
    public void received(K item, int peer) {
        Request request = answered(item, peer);
        if (request != null) {
            Source source = sourceOf(peers.get(peer));
            long excessMillis = Math.max(0, clock.nowMillis() - request.askedMillis - source.peer.roundTripMillis());
            source.excessMillis += (excessMillis - source.excessMillis) / SMOOTHING;
            source.window = Math.min(policy.maxWindow, source.window + 1);
        }
        cancel(item);
    }

    /** The peer has named another, which is given this long before the item is asked for again. False if the peer was not asked. */
    public boolean referred(K item, int peer, long waitMillis) {
        Request request = answered(item, peer);
        if (request != null) {
            Source source = sourceOf(peers.get(peer));
            source.window = Math.min(policy.maxWindow, source.window + 1);
            release(request);
            reschedule(request, waitMillis);
        }
        return request != null;
    }

    /** The peer says that it does not hold the item. */
    public void refused(K item, int peer) {
        Request request = answered(item, peer);
        if (request != null) {
            giveUpOn(request);
            reschedule(request, SWEEP_MILLIS);
        }
    }

    /** The peer says that it does not hold something that it was asked for, but not what. */
    public void refusedAll(int peer) {
        schedule.stream()
                .filter(request -> sourceOf(peers.get(peer)).equals(request.asked))
                .toList()
                .forEach(request -> refused(request.item, peer));
    }

    public void disconnected(int peer) {
        refusedAll(peer);
        sourceOf(peers.get(peer)).unanswered = 0;
    }

    /** The request that this answers in time, if any. */
    private @Nullable Request answered(K item, int peer) {
        Source source = sources.get(peer);
        if (source == null) {
            return null;
        }
        source.unanswered = Math.max(0, source.unanswered - 1);
        Request request = requests.get(item);
        return request != null && source.equals(request.asked) ? request : null;
    }

    /** Asks for what is due, and returns when the next item will be. */
    public long tick() {
        for (int left = FETCHES_PER_TICK; left > 0 && takeNext() instanceof Request request; left--) {
            release(request);
            reschedule(request, Math.max(1, tryAgain(request)));
        }
        if (!freed.isEmpty()) {
            return clock.nowMillis();
        }
        return schedule.isEmpty() ? Long.MAX_VALUE : schedule.first().dueMillis;
    }

    /** Room goes to the request that has waited longest for it, and not back to the one that has just failed. */
    private @Nullable Request takeNext() {
        Request due = schedule.isEmpty() || schedule.first().dueMillis > clock.nowMillis() ? null : schedule.first();
        if (due != null && due.asked != null) {
            giveUpOn(due);
        } else if (due != null && due.queuedFor != null) {
            freed.add(due.queuedFor);
        }
        for (; !freed.isEmpty(); freed.removeFirst()) {
            Source source = freed.getFirst();
            if (!source.queue.isEmpty() && hasRoom(source.peer)) {
                return source.queue.first();
            }
        }
        return due;
    }

    private void giveUpOn(Request request) {
        Source late = request.asked;
        if (late != null) {
            late.window = policy.windowAfterAFailure(late.window);
            long waitedMillis = Math.max(policy.patienceMillis, clock.nowMillis() - request.askedMillis);
            late.excessMillis = Math.max(late.excessMillis, (double) Math.min(waitedMillis, maxExcessMillis()));
            if (!isSuspect(late.peer)) {
                reputation.report(late.peer.id, Offence.UNANSWERED);
            }
        }
        release(request);
    }

    private long maxExcessMillis() {
        return Math.max(LATE_MILLIS, 2 * policy.patienceMillis);
    }

    /** Returns how long to wait. Suspects are asked only for what nobody else holds, and anyone for what nobody does. */
    private long tryAgain(Request request) {
        Predicate<Peer> holders = holdersOf.apply(request.item);
        Predicate<Peer> likely = holders.and(isLastResort.negate());
        for (Predicate<Peer> isFit : List.of(likely.and(peer -> !isSuspect(peer)), likely, holders)) {
            Peer free = peers.choose(among.get(), isFit.and(this::hasRoom), this::cost);
            if (free != null) {
                return ask(free, request);
            }
            Peer busy = peers.choose(among.get(), isFit, this::cost);
            if (busy != null) {
                return queue(sourceOf(busy), request);
            }
        }
        askAnyone(request.item, _ -> true);
        return Math.clamp(clock.nowMillis() - request.wantedMillis, SWEEP_MILLIS, STALL_MILLIS);
    }

    /** However many wait for a peer, together they look for another only about as often as it has room. */
    private long queue(Source busy, Request request) {
        request.queuedFor = busy;
        request.turn = request.turn == 0 ? ++turnsGiven : request.turn;
        busy.queue.add(request);
        if (isSuspect(busy.peer)) {
            tried(request, busy.peer);
        }
        // Room in a window is handed on, but a budget that has refilled is found only by looking.
        int looks = busy.awaited < busy.window ? 2 * busy.window : busy.window;
        return random.nextLong(1 + busy.answerMillis() * Math.ceilDiv(busy.queue.size(), looks));
    }

    private long ask(Peer peer, Request request) {
        Source source = sourceOf(peer);
        request.asked = source;
        request.turn = 0;
        request.askedMillis = clock.nowMillis();
        source.awaited++;
        budget.asked(peer.id);
        send(peer, request.item);
        tried(request, peer);
        return 2 * source.answerMillis() + policy.patienceMillis + budget.queueMillis(request.tries);
    }

    /** To find a suspect busy is a try too, or a liar could keep an item to itself by filling its window with junk. */
    private void tried(Request request, Peer holder) {
        if (++request.tries % ANYONE_EVERY_TRIES == 0) {
            askAnyone(request.item, other -> other.id != holder.id);
        }
    }

    /** A long shot. It takes no room and is held against nobody, since the item may not exist. */
    private void askAnyone(K item, Predicate<Peer> isFit) {
        Peer anyone = peers.choose(among.get(), isFit, _ -> random.nextDouble());
        if (anyone != null && budget.takeALongShot()) {
            send(anyone, item);
        }
    }

    private void send(Peer peer, K item) {
        sourceOf(peer).unanswered++;
        ask.accept(peer, item);
    }

    private boolean isSuspect(Peer peer) {
        return reputation.isSuspect(peer.id, Role.SOURCE);
    }

    private boolean hasRoom(Peer peer) {
        Source source = sourceOf(peer);
        return source.awaited < source.window && budget.mayAsk(peer.id);
    }

    private double cost(Peer peer) {
        Source source = sourceOf(peer);
        return (source.answerMillis() + 1) * (1 + (double) (source.awaited + source.queue.size()) / source.window);
    }

    private void release(Request request) {
        if (request.asked != null) {
            request.asked.awaited--;
            freed.add(request.asked);
            request.asked = null;
        }
        if (request.queuedFor != null) {
            request.queuedFor.queue.remove(request);
            request.queuedFor = null;
        }
    }

    private void reschedule(Request request, long delayMillis) {
        schedule.remove(request);
        request.dueMillis = clock.nowMillis() + delayMillis;
        schedule.add(request);
    }

    private Source sourceOf(Peer peer) {
        return sources.computeIfAbsent(peer.id, _ -> new Source(peer));
    }
}
