package coop.tidewater.node;

import coop.tidewater.ledger.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the signatures in an event while the graph is still ordering it. This is only ever a head start: a verdict
 * depends on the bytes alone, and whatever has not been checked by the time it is applied is checked then.
 */
final class SignaturePool {
    /**
     * One event's verdicts. Once the event is trusted, what is left of its signatures is only sampled. A second thread that
     * runs it takes over where the first has got to: the pool's threads are humble, and the applier must not wait for one.
     */
    private final class Check implements Runnable {
        final Event event;
        final Committee committee;
        final long rank;
        final Runnable ifGood;
        volatile boolean isTrusted;
        volatile @Nullable Thread owner;
        volatile @Nullable CheckedEvent verdicts;

        /** So many of its first actions have been checked, and are good. */
        volatile int goodActions;

        Check(Event event, Committee committee, long rank, Runnable ifGood) {
            this.event = event;
            this.committee = committee;
            this.rank = rank;
            this.ifGood = ifGood;
        }

        boolean isOver() {
            return verdicts != null || !equals(checks.get(event.ref()));
        }

        @Override
        public void run() {
            if (owner == null && !isOver()) {
                attempt();
            }
        }

        CheckedEvent complete() {
            CheckedEvent known = verdicts;
            while (known == null) {
                attempt();
                known = verdicts;
            }
            return known;
        }

        private void attempt() {
            owner = Thread.currentThread();
            var attempt = new Attempt(spotChecker.of(event, committee.roster()));
            CheckedEvent checked = CheckedEvent.of(event, committee, attempt);
            if (!attempt.isGivenUp) {
                verdicts = checked;
                // A node vouches only for what it has checked itself, or liars' words would count twice.
                if (!isTrusted && checked.evidence().stream().noneMatch(Evidence.Forgery.class::isInstance)) {
                    ifGood.run();
                }
            }
        }

        private final class Attempt implements Predicate<Action> {
            private final Predicate<Action> onTrust;
            private final boolean isHumble = !Thread.currentThread().equals(applier);
            private int index;
            private boolean isGivenUp;

            Attempt(Predicate<Action> onTrust) {
                this.onTrust = onTrust;
            }

            @Override
            public boolean test(Action action) {
                isGivenUp |= !Thread.currentThread().equals(owner);
                int place = index++;
                if (isGivenUp || place < goodActions) {
                    return true;
                }
                if (isTrusted) {
                    return onTrust.test(action);
                }
                // Niceness alone would let this thread finish its slice, and the applier waits for a core many times a
                // block.
                if (isHumble) {
                    Thread.yield();
                }
                boolean isGood = action.verifies(network);
                if (isGood && place == goodActions) {
                    goodActions = place + 1;
                }
                return isGood;
            }
        }
    }

    private record Repute(long epoch, boolean isTrusted, boolean isDoubted) {
        Repute with(Repute other) {
            return new Repute(epoch, isTrusted || other.isTrusted, isDoubted || other.isDoubted);
        }
    }

    private static final Comparator<Check> BY_RANK = Comparator.comparingLong(check -> check.rank);

    private final Hash network;
    private final SpotChecker spotChecker;
    private final Executor threads;
    /** Only events that the graph holds, so the graph's limits are this map's. */
    private final Map<EventRef, Check> checks = new ConcurrentHashMap<>();

    /** Kept for as long as the graph keeps the event, since an alarm may come after it was applied. */
    private final Map<EventRef, Repute> reputes = new ConcurrentHashMap<>();

    private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
    private final Queue<Check> ranked = new PriorityBlockingQueue<>(1, BY_RANK);

    /** A turn for every check would pile up behind busy threads, since the applier finishes checks without one. */
    private final Semaphore turns;

    private volatile @Nullable Thread applier;

    SignaturePool(Hash network, SpotChecker spotChecker, Executor threads, int threadCount) {
        this.network = network;
        this.spotChecker = spotChecker;
        this.turns = new Semaphore(threadCount);
        this.threads = threads;
    }

    void check(Event event, Committee committee, long rank, Runnable ifGood) {
        Check check = checks.computeIfAbsent(event.ref(), _ -> new Check(event, committee, rank, ifGood));
        offer(ranked, check);
    }

    /** Only reads the actions, and checks a few. */
    void trust(Event event, Committee committee) {
        Check check = checks.computeIfAbsent(event.ref(), _ -> new Check(event, committee, 0, () -> {}));
        check.isTrusted = true;
        note(event, committee, new Repute(event.epoch(), true, false));
        if (check.owner == null) {
            offer(urgent, check);
        }
    }

    /** A forgery in an event that is not trusted only convicts its creator, so no liar can halt a node by this. */
    void doubt(Event event, Committee committee) {
        note(event, committee, new Repute(event.epoch(), false, true));
    }

    private void note(Event event, Committee committee, Repute news) {
        Repute now = reputes.merge(event.ref(), news, Repute::with);
        if (now.isTrusted && now.isDoubted) {
            offer(urgent, () -> spotChecker.checkAll(event, committee));
        }
    }

    private <T extends Runnable> void offer(Queue<T> queue, T work) {
        queue.add(work);
        askForTurn();
    }

    private void askForTurn() {
        if (!(urgent.isEmpty() && ranked.isEmpty()) && turns.tryAcquire()) {
            threads.execute(this::takeTurn);
        }
    }

    /** Work that finds no turn free is not forgotten, since every turn looks again after it has ended. */
    private void takeTurn() {
        try {
            Runnable next = urgent.poll();
            Optional.ofNullable(next != null ? next : ranked.poll()).ifPresent(Runnable::run);
        } finally {
            turns.release();
            askForTurn();
        }
    }

    /**
     * Waits for the events' verdicts. While one is still in the queue it lends a hand, but with whatever is first there:
     * if every node that is short of time turned to the same oldest events, each of those would be checked by all.
     */
    List<CheckedEvent> finish(List<Event> events, Committee committee) {
        applier = Thread.currentThread();
        for (Event event : events) {
            if (!event.payload().isEmpty() && !checks.containsKey(event.ref())) {
                check(event, committee, 0, () -> {});
            }
        }
        for (Event event : events) {
            Check own = checks.get(event.ref());
            for (Check next; own != null && own.owner == null && !own.isTrusted && (next = ranked.poll()) != null; ) {
                next.run();
            }
        }
        events.stream()
                .map(event -> checks.get(event.ref()))
                .filter(Objects::nonNull)
                .forEach(Check::run);
        return events.stream().map(event -> take(event, committee)).toList();
    }

    private CheckedEvent take(Event event, Committee committee) {
        Check check = checks.remove(event.ref());
        return check == null ? CheckedEvent.of(event, committee) : check.complete();
    }

    /** Gives up on events of earlier epochs, and on those below this round. For the thread that calls finish. */
    void forgetBelow(long epoch, long round) {
        checks.values()
                .removeIf(check ->
                        check.event.epoch() < epoch || (check.event.epoch() == epoch && check.event.round() < round));
        reputes.entrySet()
                .removeIf(entry -> entry.getValue().epoch < epoch
                        || (entry.getValue().epoch == epoch && entry.getKey().round() < round));
        // Threads that stay busy never reach the last ranks, where a finished task would keep its actions.
        ranked.removeIf(Check::isOver);
        urgent.removeIf(work -> work instanceof Check check && check.isOver());
    }

    /** Finds the items that are well-signed actions. */
    void screen(List<Item> items, Consumer<List<Item>> wellSigned) {
        offer(
                urgent,
                () -> wellSigned.accept(
                        items.stream().filter(this::isWellSigned).toList()));
    }

    private boolean isWellSigned(Item item) {
        try {
            return Action.of(item.bytes()).verifies(network);
        } catch (MalformedException notAnAction) {
            return false;
        }
    }

    int eventsHeld() {
        return checks.size();
    }

    int checksQueued() {
        return urgent.size() + ranked.size();
    }
}
