package coop.tidewater.node;

import coop.tidewater.ledger.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks the signatures in an event while the graph is still ordering it. This is only ever a head start: a verdict
 * depends on the bytes alone, and whatever has not been checked by the time it is applied is checked then.
 */
final class SignaturePool {
    /** One event's verdicts. Once the event is trusted, what is left of its signatures is only sampled. */
    private final class Check implements Runnable {
        final long epoch;
        final int rank;
        final FutureTask<CheckedEvent> task;
        volatile boolean isTrusted;

        Check(Event event, Roster roster, int rank, Runnable ifGood) {
            this.rank = rank;
            epoch = event.epoch();
            task = new FutureTask<>(() -> {
                Predicate<Action> onTrust = spotChecker.of(event, roster);
                CheckedEvent checked = CheckedEvent.of(
                        event, network, roster, action -> isTrusted ? onTrust.test(action) : action.verifies(network));
                // A node vouches only for what it has checked itself, or liars' words would count twice.
                if (!isTrusted && checked.evidence().stream().noneMatch(Evidence.Forgery.class::isInstance)) {
                    ifGood.run();
                }
                return checked;
            });
        }

        @Override
        public void run() {
            task.run();
        }
    }

    private static final Comparator<Check> BY_RANK = Comparator.comparingInt(check -> check.rank);

    private final Hash network;
    private final SpotChecker spotChecker;
    private final Executor threads;
    /** Only events that the graph holds, so the graph's limits are this map's. */
    private final Map<EventRef, Check> checks = new ConcurrentHashMap<>();

    private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
    private final Queue<Check> ranked = new PriorityBlockingQueue<>(1, BY_RANK);

    /** A turn for every check would pile up behind busy threads, since the applier finishes checks without one. */
    private final Semaphore turns;

    SignaturePool(Hash network, SpotChecker spotChecker, Executor threads, int threadCount) {
        this.network = network;
        this.spotChecker = spotChecker;
        this.turns = new Semaphore(threadCount);
        this.threads = threads;
    }

    void check(Event event, Roster roster, int rank, Runnable ifGood) {
        Check check = checks.computeIfAbsent(event.ref(), _ -> new Check(event, roster, rank, ifGood));
        offer(ranked, check);
    }

    /** Only reads the actions, and checks a few. */
    void trust(Event event, Roster roster) {
        Check check = checks.computeIfAbsent(event.ref(), _ -> new Check(event, roster, 0, () -> {}));
        check.isTrusted = true;
        if (!check.task.isDone()) {
            offer(urgent, check);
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

    /** Waits for the events' verdicts, and lends a hand with those that no thread has begun. */
    List<CheckedEvent> finish(List<Event> events, Roster roster) {
        for (Event event : events) {
            if (!event.payload().isEmpty() && !checks.containsKey(event.ref())) {
                check(event, roster, 0, () -> {});
            }
        }
        events.stream()
                .map(event -> checks.get(event.ref()))
                .filter(Objects::nonNull)
                .sorted(BY_RANK)
                .forEach(Check::run);
        return events.stream().map(event -> take(event, roster)).toList();
    }

    private CheckedEvent take(Event event, Roster roster) {
        Check check = checks.remove(event.ref());
        if (check == null) {
            return CheckedEvent.of(event, network, roster);
        }
        try {
            check.task.run();
            return check.task.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException("the signatures in " + event + " could not be checked", e);
        }
    }

    /** Gives up on events of earlier epochs, and on those below this round. For the thread that calls finish. */
    void forgetBelow(long epoch, long round) {
        checks.forEach((ref, check) -> {
            if (check.epoch < epoch || (check.epoch == epoch && ref.round() < round)) {
                checks.remove(ref);
                check.task.cancel(false);
            }
        });
        // Threads that stay busy never reach the last ranks, where a finished task would keep its actions.
        ranked.removeIf(check -> check.task.isDone());
        urgent.removeIf(work -> work instanceof Check check && check.task.isDone());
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
