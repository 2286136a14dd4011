package coop.tidewater.node.api.session;

import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.fair.Holdings;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.request.ApiMetrics;
import coop.tidewater.node.api.request.DoorClock;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps clients within the {@link ApiBudget}'s memory and connections. When either runs out, room is taken from whoever
 * holds most along its {@link Source}'s path, so a newcomer is never turned away on a hoarder's account. All I/O threads
 * share it, so the connection that must go may be another thread's.
 */
final class ConnectionLimiter {
    /** This part of the connections is kept for those that have had to make room, but are still owed an answer. */
    private static final int PARTS_PER_LEAVING = 8;

    private final long maxBytes;
    private final int maxLeaving;
    private final int maxStaying;
    private final ApiMetrics metrics;
    private final DoorClock clock;
    private final Map<InetAddress, Source.Home> homes = new HashMap<>();
    private final Holdings<Caller> memory = new Holdings<>();
    private final Holdings<Caller> staying = new Holdings<>();
    private final Set<Caller> leaving = new LinkedHashSet<>();
    private volatile boolean isHalfFull;

    ConnectionLimiter(ApiBudget budget, ApiMetrics metrics, DoorClock clock) {
        this.clock = clock;
        this.maxBytes = budget.memoryBytes();
        this.maxLeaving = budget.connections() / PARTS_PER_LEAVING;
        this.maxStaying = budget.connections() - maxLeaving;
        this.metrics = metrics;
    }

    synchronized Source sourceAt(InetAddress address, IoThread thread) {
        Source.Home home = homes.computeIfAbsent(address, _ -> new Source.Home(address, clock));
        home.connections++;
        return new Source(home, thread);
    }

    synchronized void opened(Caller newcomer) {
        stay(newcomer);
        if (staying.total() > maxStaying) {
            Caller oldest = staying.largest();
            staying.remove(oldest);
            leaving.add(oldest);
            metrics.tookRoom("connections");
            oldest.leave();
        }
        if (leaving.size() > maxLeaving) {
            // A read can be asked again at no cost. Whoever waits for a receipt is cut off only as part of a hoard,
            // or while nothing shows that their action is no forgery.
            evict(leaving.stream()
                    .filter(caller -> !caller.awaitsReceipt())
                    .findFirst()
                    .or(() -> oldestLeavingOfHoarderOtherThan(newcomer))
                    .or(() -> leaving.stream()
                            .filter(caller -> !caller.hasCheckedActions())
                            .findFirst())
                    .orElse(newcomer));
        }
    }

    private Optional<Caller> oldestLeavingOfHoarderOtherThan(Caller newcomer) {
        Source hoarder = (staying.total() > 0 ? staying.largest() : newcomer).source();
        return hoarder.sharesPrefixWith(newcomer.source())
                ? Optional.empty()
                : leaving.stream()
                        .filter(caller -> hoarder.sharesPrefixWith(caller.source()))
                        .findFirst();
    }

    /** Of equals, the connection that has been idle longest is the first to go. Use is noted only once half the places are taken. */
    void used(Caller caller) {
        if (isHalfFull) {
            stay(caller);
        }
    }

    private synchronized void stay(Caller caller) {
        // A decoder may pass on one more message after the close.
        if (!caller.isGone() && !leaving.contains(caller)) {
            staying.set(caller, caller.source().path(), 1);
            report();
        }
    }

    synchronized void holds(Caller caller, long bytes) {
        // To resume reading can close a socket on the spot.
        if (!caller.isGone()) {
            memory.set(caller, caller.source().path(), bytes);
        }
        while (memory.total() > maxBytes) {
            metrics.tookRoom("memory");
            evict(memory.largest());
        }
        report();
    }

    /** It counts for nothing from now on, though its own thread may close it only in a moment. */
    private void evict(Caller caller) {
        forget(caller);
        caller.evict();
    }

    private void forget(Caller caller) {
        memory.remove(caller);
        staying.remove(caller);
        leaving.remove(caller);
    }

    synchronized void closed(Caller caller) {
        forget(caller);
        Source.Home home = caller.source().home;
        if (--home.connections == 0) {
            homes.remove(home.address);
        }
        report();
    }

    private void report() {
        isHalfFull = staying.total() >= maxStaying / 2;
        metrics.holding(staying.total() + leaving.size(), memory.total());
    }
}
