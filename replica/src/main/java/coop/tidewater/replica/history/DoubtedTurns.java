package coop.tidewater.replica.history;

import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.roster.Roster;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Chooses the doubted periods that this seat tries to code anew. Each has an open edition, and any number of them may be hopeless.
 *
 * <p>So every reason for hope has a queue with places of its own: a backup on this seat's disk, and the claims of each other seat. The
 * first seat that can code a period thus draws all others to it, and a liar wastes only its own place. One more queue has all of them.
 */
final class DoubtedTurns {
    private static final int PLACES = 8;

    /** Time for the other seats to join in, and for a first pause or two. */
    private static final int TURN_MILLIS = 15_000;

    private final class Queue {
        final BitSet periods = new BitSet();

        /** They go first, and get one try. */
        final BitSet untried = new BitSet();

        /** By period, when its time is up. */
        final Map<Long, Long> placed = new TreeMap<>();

        final int places;
        int last = -1;

        Queue(int places) {
            this.places = places;
        }

        void set(long number, boolean belongs) {
            if (belongs != periods.get((int) number)) {
                periods.set((int) number, belongs);
                untried.set((int) number, belongs);
            }
        }

        void rotate(LongFunction<PeriodTask> tasks, long nowMillis) {
            for (Map.Entry<Long, Long> turn : new TreeMap<>(placed).entrySet()) {
                long number = turn.getKey();
                if (!doubted.periods.get((int) number)
                        || isOver(number, tasks.apply(number), nowMillis >= turn.getValue())) {
                    placed.remove(number);
                }
            }
            while (placed.size() < places && isAnyWaiting()) {
                BitSet among = untried.isEmpty() ? periods : untried;
                last = among.nextSetBit(last + 1) >= 0 ? among.nextSetBit(last + 1) : among.nextSetBit(0);
                untried.clear(last);
                placed.putIfAbsent((long) last, nowMillis + TURN_MILLIS);
            }
        }

        /** While none waits, it keeps its place, and so its pauses grow. */
        private boolean isOver(long number, PeriodTask task, boolean isTimeUp) {
            if (task.isBusy()) {
                return false;
            }
            return (!untried.isEmpty() && task.hasFoundNothing())
                    || (isTimeUp && task.hasHadItsSay() && (isAnyWaiting() || !periods.get((int) number)));
        }

        private boolean isAnyWaiting() {
            return periods.stream().anyMatch(number -> !placed.containsKey((long) number));
        }
    }

    private final int self;
    private final Queue doubted = new Queue(PLACES);
    private final Queue backedUp = new Queue(PLACES);
    private final SortedMap<Integer, Queue> claimedBy = new TreeMap<>();
    private Set<Long> placed = Set.of();

    DoubtedTurns(int self) {
        this.self = self;
    }

    /**
     * @param edition the period's open one, if it is doubted
     * @param hasBackup whether this seat has any other edition of it than the sealed one
     */
    void notice(long number, Optional<Period.Edition> edition, boolean hasBackup, Roster roster) {
        if (edition.isEmpty() && !doubted.periods.get((int) number)) {
            return;
        }
        Optional<Hold.Claim> own = edition.flatMap(open -> open.claimOf(self));
        var claimers = new HashSet<Integer>();
        edition.stream()
                .flatMap(open -> open.tallies().stream())
                .filter(tally -> !own.equals(Optional.of(tally.claim())))
                .forEach(tally -> tally.seats().stream().forEach(seat -> claimers.add((int) seat)));
        claimers.removeIf(seat -> roster.creatorOf(seat) < 0);
        claimers.forEach(seat -> claimedBy.computeIfAbsent(seat, _ -> new Queue(1)));
        claimedBy.forEach((seat, queue) -> queue.set(number, claimers.contains(seat)));
        backedUp.set(number, edition.isPresent() && hasBackup && own.isEmpty());
        doubted.set(number, edition.isPresent());
    }

    /** Gives the periods whose turn has just ended. */
    Collection<Long> rotate(LongFunction<PeriodTask> tasks, long nowMillis) {
        var ended = new TreeSet<>(placed);
        placed = new TreeSet<>();
        Stream.concat(Stream.of(backedUp, doubted), claimedBy.values().stream()).forEach(queue -> {
            queue.rotate(tasks, nowMillis);
            placed.addAll(queue.placed.keySet());
        });
        ended.removeAll(placed);
        return ended;
    }

    Set<Long> placed() {
        return placed;
    }
}
