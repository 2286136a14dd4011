package coop.tidewater.node.signatures;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.node.runtime.RoundOf;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the signatures in an event while the graph is still ordering it. This is only ever a head start: a verdict
 * depends on the bytes alone, and whatever has not been checked by the time it is applied is checked then.
 */
public final class SignaturePool {
    /** Work gathers for 9 ms at most among 300 nodes. A small network's rounds are shorter. */
    private static final long GATHERING_NANOS_PER_SEAT = 30_000;

    /** The events of a small network's round come within so long of each other. */
    private static final long LEAST_GATHERING_NANOS = 1_000_000;

    /** A batch has a fixed cost of some sixty signatures, and no block needs it before the next round. So it gathers for so many turns. */
    private static final int TURNS_PER_BATCH = 5;

    /** At the peak so many come within those turns, and a third more would save only 2%. */
    private static final int GOOD_SIZES_PER_BATCH = 12;

    /** Forwarded actions come a few at a time, and alone cost five times as much. So after a screening the next ones gather for a while. */
    private static final long SCREENING_GAP_NANOS = 5_000_000;

    private record Repute(boolean isTrusted, boolean isDoubted) {
        Repute with(Repute other) {
            return new Repute(isTrusted || other.isTrusted, isDoubted || other.isDoubted);
        }
    }

    /** A turn for every check would pile up behind busy threads, since the applier finishes checks without one. */
    private record Crew(Executor threads, Semaphore turns) {}

    private record Screening(List<Item> items, Predicate<Action> mayCarry, Consumer<List<Item>> wellSigned) {}

    private static final Comparator<EventCheck> BY_RANK = Comparator.comparingLong(check -> check.rank);

    private final ActionVerifier verifier;
    private final SpotChecker spotChecker;
    private final Crew prompt;
    private final Crew humble;
    /** Only events that the replica holds, so its limits are this map's. */
    private final Map<EventRef, EventCheck> checks = new ConcurrentHashMap<>();

    private final AtomicLong decodedRoomBytes;

    /** Kept for as long as the graph keeps the event, since an alarm may come after it was applied. */
    private final NavigableMap<RoundOf, Map<EventRef, Repute>> reputes = new ConcurrentSkipListMap<>(RoundOf.ORDER);

    private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
    private final Queue<Screening> screenings = new ConcurrentLinkedQueue<>();
    private final Queue<EventCheck> trusted = new ConcurrentLinkedQueue<>();
    private final Queue<EventCheck> ranked = new PriorityBlockingQueue<>(1, BY_RANK);

    /** Those that no thread has begun and that are not trusted, with the sum of their items. */
    private final Set<EventCheck> waiting = ConcurrentHashMap.newKeySet();

    private final AtomicInteger waitingItems = new AtomicInteger();
    private final AtomicInteger turnsWithoutBatch = new AtomicInteger();
    private final Consumer<CheckedEvent> whenChecked;
    private final AtomicReference<@Nullable Thread> gatherer = new AtomicReference<>();
    private volatile long gatheringNanos;
    private volatile long lastTurnNanos = System.nanoTime();
    private volatile long screenedNanos = System.nanoTime() - SCREENING_GAP_NANOS;

    /**
     * @param promptThread is as urgent as the node's others, since every peer must check what is not vouched for in time
     * @param humbleThreads help with a backlog, which liars can cause
     * @param decodedBytes beyond so much of the heap, as in an election that stays open, only verdicts are kept
     */
    public SignaturePool(
            ActionVerifier verifier,
            SpotChecker spotChecker,
            Executor promptThread,
            Executor humbleThreads,
            int humbleCount,
            long decodedBytes,
            Consumer<CheckedEvent> whenChecked) {
        this.whenChecked = whenChecked;
        this.decodedRoomBytes = new AtomicLong(decodedBytes);
        this.verifier = verifier;
        this.spotChecker = spotChecker;
        this.prompt = new Crew(promptThread, new Semaphore(1));
        this.humble = new Crew(humbleThreads, new Semaphore(humbleCount));
    }

    public void check(Event event, Committee committee, long rank, Runnable ifGood) {
        gatheringNanos = Math.max(
                LEAST_GATHERING_NANOS,
                GATHERING_NANOS_PER_SEAT * committee.roster().size());
        var check = newCheck(event, committee, rank, ifGood);
        waitingItems.addAndGet(event.payload().count());
        waiting.add(check);
        if (checks.putIfAbsent(event.ref(), check) == null) {
            offer(ranked, check);
        } else {
            letGo(check);
        }
    }

    private EventCheck newCheck(Event event, Committee committee, long rank, Runnable ifGood) {
        return new EventCheck(event, committee, rank, decodedRoomBytes, ifGood, whenChecked);
    }

    private void letGo(EventCheck check) {
        check.giveBackRoom();
        stopWaiting(check);
    }

    private void stopWaiting(EventCheck check) {
        if (waiting.remove(check)) {
            waitingItems.addAndGet(-check.event.payload().count());
        }
    }

    /** Only reads the actions, and checks a few. */
    public void trust(Event event, Committee committee) {
        EventCheck check = checks.computeIfAbsent(event.ref(), _ -> newCheck(event, committee, 0, () -> {}));
        check.isTrusted = true;
        stopWaiting(check);
        note(event, committee, new Repute(true, false));
        if (check.owner == null) {
            offer(trusted, check);
        }
    }

    /** A forgery in an event that is not trusted only convicts its creator, so no liar can halt a node by this. */
    public void doubt(Event event, Committee committee) {
        note(event, committee, new Repute(false, true));
    }

    private void note(Event event, Committee committee, Repute news) {
        Repute now = reputes.computeIfAbsent(new RoundOf(event.epoch(), event.round()), _ -> new ConcurrentHashMap<>())
                .merge(event.ref(), news, Repute::with);
        if (now.isTrusted && now.isDoubted) {
            offer(urgent, () -> spotChecker.checkAll(event, committee));
        }
    }

    private <T> void offer(Queue<T> queue, T work) {
        queue.add(work);
        askForTurn();
    }

    private boolean isPressing() {
        return !urgent.isEmpty() || isScreeningDue() || waitingItems.get() >= fullBatch();
    }

    private boolean isScreeningDue() {
        return !screenings.isEmpty()
                && (verifier.goodBatchSize() == 1 || System.nanoTime() - screenedNanos >= SCREENING_GAP_NANOS);
    }

    private int fullBatch() {
        return verifier.goodBatchSize() == 1 ? 1 : GOOD_SIZES_PER_BATCH * verifier.goodBatchSize();
    }

    /** While there is less than a batch to do, one thread is enough. */
    private void askForTurn() {
        boolean isPressing = isPressing();
        Thread resting = isPressing ? gatherer.getAndSet(null) : null;
        if (resting != null) {
            LockSupport.unpark(resting);
        } else if (!isIdle() && !beginTurn(prompt) && isPressing) {
            beginTurn(humble);
        }
    }

    private boolean isIdle() {
        return urgent.isEmpty() && screenings.isEmpty() && trusted.isEmpty() && ranked.isEmpty();
    }

    private boolean beginTurn(Crew crew) {
        boolean isFree = crew.turns.tryAcquire();
        if (isFree) {
            crew.threads.execute(() -> takeTurn(crew));
        }
        return isFree;
    }

    /** Work that finds no turn free is not forgotten, since every turn looks again after it has ended. */
    private void takeTurn(Crew crew) {
        try {
            gather();
            Runnable first = urgent.poll();
            if (first != null) {
                first.run();
                return;
            }
            if (isScreeningDue()) {
                screenSome();
                return;
            }
            lastTurnNanos = System.nanoTime();
            for (EventCheck next; (next = trusted.poll()) != null; ) {
                runIfFree(next);
            }
            if (isPressing() || waiting.isEmpty() || turnsWithoutBatch.incrementAndGet() >= TURNS_PER_BATCH) {
                turnsWithoutBatch.set(0);
                runNextBatch();
            }
        } finally {
            crew.turns.release();
            askForTurn();
        }
    }

    /** Nothing waits for this: the applier does at once what it needs. */
    private void gather() {
        if (verifier.goodBatchSize() > 1 && gatherer.compareAndSet(null, Thread.currentThread())) {
            if (!isPressing()) {
                LockSupport.parkNanos(lastTurnNanos + gatheringNanos - System.nanoTime());
            }
            gatherer.compareAndSet(Thread.currentThread(), null);
        }
    }

    /** False if the queue was empty. */
    private boolean runNextBatch() {
        var batch = new ArrayList<EventCheck>();
        int items = 0;
        for (EventCheck next; items < fullBatch() && (next = ranked.poll()) != null; ) {
            if (isFree(next)) {
                batch.add(claim(next));
                items += next.isTrusted ? 0 : next.event.payload().count();
            }
        }
        if (isPressing()) {
            askForTurn();
        }
        run(batch);
        return !batch.isEmpty();
    }

    private boolean isOver(EventCheck check) {
        return check.verdicts != null || !check.equals(checks.get(check.event.ref()));
    }

    private boolean isFree(EventCheck check) {
        return check.owner == null && !isOver(check);
    }

    private EventCheck claim(EventCheck check) {
        check.owner = Thread.currentThread();
        stopWaiting(check);
        return check;
    }

    private void runIfFree(EventCheck check) {
        if (isFree(check)) {
            run(List.of(claim(check)));
        }
    }

    /** A long event is checked in parts, since it may be trusted meanwhile, or taken over. */
    private void run(List<EventCheck> claimed) {
        var attempts = new ArrayList<EventCheck.Attempt>(claimed.size());
        for (EventCheck check : claimed) {
            // Each holds its event decoded, and a batch may have any number of trusted ones.
            EventCheck.Attempt attempt = check.new Attempt(spotChecker.of(check.event, check.committee.roster()));
            if (!attempt.endIfDone()) {
                attempts.add(attempt);
            }
        }
        while (!attempts.isEmpty()) {
            judgeSome(attempts, fullBatch() + verifier.goodBatchSize());
            attempts.removeIf(EventCheck.Attempt::endIfDone);
        }
    }

    private void judgeSome(List<EventCheck.Attempt> attempts, int most) {
        var actions = new ArrayList<Action>(most);
        var owners = new ArrayList<EventCheck.Attempt>(most);
        for (EventCheck.Attempt attempt : attempts) {
            while (actions.size() < most && attempt.hasMore()) {
                actions.add(attempt.takeNext());
                owners.add(attempt);
            }
        }
        boolean[] verdicts = verifier.verifyAll(actions);
        for (int index = 0; index < verdicts.length; index++) {
            owners.get(index).judge(verdicts[index]);
        }
    }

    /**
     * Waits for the events' verdicts. While one is still in the queue it lends a hand, but with whatever is first there:
     * if every node that is short of time turned to the same oldest events, each of those would be checked by all.
     */
    public List<CheckedEvent> finish(List<Event> events, Committee committee) {
        for (Event event : events) {
            if (!event.payload().isEmpty() && !checks.containsKey(event.ref())) {
                check(event, committee, 0, () -> {});
            }
        }
        List<EventCheck> needed = events.stream()
                .map(event -> checks.get(event.ref()))
                .filter(Objects::nonNull)
                .toList();
        for (EventCheck check : needed) {
            while (check.owner == null && !check.isTrusted && runNextBatch()) {
                // The batch may have held it.
            }
        }
        needed.forEach(this::runIfFree);
        while (needed.stream().anyMatch(check -> check.verdicts == null)) {
            run(needed.stream()
                    .filter(check -> check.verdicts == null)
                    .map(this::claim)
                    .toList());
        }
        return events.stream().map(event -> take(event, committee)).toList();
    }

    private CheckedEvent take(Event event, Committee committee) {
        EventCheck check = checks.remove(event.ref());
        if (check != null) {
            letGo(check);
        }
        // It may have been forgotten meanwhile.
        Supplier<CheckedEvent> verdicts = check == null ? null : check.verdicts;
        return verdicts == null ? CheckedEvent.of(event, committee) : verdicts.get();
    }

    /** Gives up on events of earlier epochs, and on those below this round. Any thread may call this. */
    public void forgetBelow(long epoch, long round) {
        for (EventCheck check : checks.values()) {
            if (check.event.epoch() < epoch || (check.event.epoch() == epoch && check.event.round() < round)) {
                checks.remove(check.event.ref());
                letGo(check);
            }
        }
        reputes.headMap(new RoundOf(epoch, round)).clear();
        // Threads that stay busy never reach the last ranks, where a finished task would keep its actions.
        ranked.removeIf(this::isOver);
        trusted.removeIf(this::isOver);
    }

    /** Finds the items that are well-signed actions, of a form that may be carried. */
    public void screen(List<Item> items, Predicate<Action> mayCarry, Consumer<List<Item>> wellSigned) {
        offer(screenings, new Screening(items, mayCarry, wellSigned));
    }

    private void screenSome() {
        var taken = new ArrayList<Screening>();
        var readable = new ArrayList<List<Action>>();
        var all = new ArrayList<Action>();
        for (Screening next; all.size() < fullBatch() && (next = screenings.poll()) != null; ) {
            taken.add(next);
            readable.add(actionsAmong(next.items));
            all.addAll(readable.getLast());
        }
        if (screenings.isEmpty()) {
            screenedNanos = System.nanoTime();
        }
        boolean[] verdicts = verifier.verifyAll(all);
        for (int index = 0, judged = 0; index < taken.size(); index++) {
            var wellSigned = new ArrayList<Item>();
            for (Action action : readable.get(index)) {
                if (verdicts[judged++] && taken.get(index).mayCarry.test(action)) {
                    wellSigned.add(action.toItem());
                }
            }
            taken.get(index).wellSigned.accept(wellSigned);
        }
    }

    private static List<Action> actionsAmong(List<Item> items) {
        var actions = new ArrayList<Action>(items.size());
        for (Item item : items) {
            try {
                actions.add(Action.of(item.bytes()));
            } catch (MalformedException notAnAction) {
                // It is left out.
            }
        }
        return actions;
    }

    public int eventsHeld() {
        return checks.size();
    }

    public int checksQueued() {
        return urgent.size() + screenings.size() + trusted.size() + ranked.size();
    }
}
