package coop.tidewater.node.runtime;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Notices working threads that are stuck, by giving each an empty task. It counts ticks and not time, so a node that was paused blames
 * no thread when it wakes.
 */
public final class Watchdog {
    public static final Duration TICK = Duration.ofSeconds(1);

    /** For threads whose tasks take milliseconds. */
    public static final Duration BRIEF = Duration.ofSeconds(30);

    /** For those that may have the whole state to go through. Whoever restarts an unhealthy node must let them finish. */
    public static final Duration LONG = Duration.ofMinutes(5);

    private static final System.Logger LOG = System.getLogger(Watchdog.class.getName());

    private static final class Watched {
        final String name;
        final Executor thread;
        final long patienceTicks;
        volatile boolean hasAnswered = true;
        long waitedTicks;

        Watched(String name, Executor thread, Duration patience) {
            this.name = name;
            this.thread = thread;
            this.patienceTicks = patience.dividedBy(TICK);
        }

        void ask() {
            if (!hasAnswered) {
                waitedTicks++;
                return;
            }
            waitedTicks = 0;
            hasAnswered = false;
            try {
                thread.execute(() -> hasAnswered = true);
            } catch (RejectedExecutionException | OutOfMemoryError closedOrShortOfThreads) {
                hasAnswered = true;
            }
        }
    }

    private final List<Watched> watched = new CopyOnWriteArrayList<>();
    private volatile List<String> stuck = List.of();

    public void watch(String name, Executor thread, Duration patience) {
        watched.add(new Watched(name, thread, patience));
    }

    /** Always by the same thread, which does nothing else that could hang. */
    public void tick() {
        watched.forEach(Watched::ask);
        List<String> now = watched.stream()
                .filter(thread -> thread.waitedTicks >= thread.patienceTicks)
                .map(thread -> thread.name)
                .toList();
        if (!now.equals(stuck)) {
            stuck = now;
            LOG.log(now.isEmpty() ? INFO : WARNING, now.isEmpty() ? "no thread is stuck any more" : describe(now));
        }
    }

    public List<String> stuck() {
        return stuck;
    }

    public static String describe(List<String> stuck) {
        return "these threads are stuck: " + String.join(", ", stuck);
    }
}
