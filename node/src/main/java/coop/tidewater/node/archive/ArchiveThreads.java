package coop.tidewater.node.archive;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The threads of an {@link Archiver}: the follower, and the others, which that can stop. Each repeats its step, whatever fails. */
final class ArchiveThreads {
    private static final System.Logger LOG = System.getLogger(Archiver.class.getName());

    private final List<Thread> others = new CopyOnWriteArrayList<>();
    private volatile Optional<Thread> follower = Optional.empty();
    private volatile boolean isGoingBack;
    private volatile boolean isClosed;

    void follow(Supplier<Duration> step) {
        follower = Optional.of(repeating("archive-follower", step));
    }

    void stopOthers() {
        isGoingBack = true;
        await(others);
        others.clear();
        isGoingBack = false;
    }

    /** @param endWaits fails the requests that they are waiting for */
    void close(Runnable endWaits) {
        isClosed = true;
        endWaits.run();
        await(follower.stream().toList());
        await(others);
    }

    void repeat(String name, Supplier<Duration> step) {
        others.add(repeating(name, step));
    }

    /** @param step gives the pause before the next */
    private Thread repeating(String name, Supplier<Duration> step) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            boolean isFailing = false;
            while (!isStopping()) {
                try {
                    rest(step.get());
                    if (isFailing && !isStopping()) {
                        LOG.log(INFO, name + " goes on");
                    }
                    isFailing = false;
                } catch (RuntimeException e) {
                    if (!isFailing && !isStopping()) {
                        LOG.log(
                                WARNING,
                                name + " is held up, and keeps trying: "
                                        + (e instanceof CompletionException ? e.getCause() : e));
                    }
                    isFailing = true;
                    rest(Archiver.POLL_PERIOD);
                }
            }
        });
    }

    void paced(int restFactor, Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        rest(Duration.ofNanos(
                Math.min(restFactor * (System.nanoTime() - startNanos), Archiver.ATTESTATION_PERIOD.toNanos())));
    }

    Iterable<Long> inTurn(long count) {
        long start = ThreadLocalRandom.current().nextLong(count + 1);
        return LongStream.range(0, count).map(i -> (start + i) % count).takeWhile(_ -> !isStopping())::iterator;
    }

    void rest(Duration duration) {
        if (!isStopping()) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }

    boolean isStopping() {
        return isClosed || isGoingBack;
    }

    private static void await(List<Thread> threads) {
        threads.forEach(LockSupport::unpark);
        for (Thread thread : threads) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
