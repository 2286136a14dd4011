package coop.tidewater.node.api.fair;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.api.request.DoorClock;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest implements IoThread {
    private static final long SECOND_NANOS = 1_000_000_000;

    private record Task(long dueNanos, long number, Runnable work) {}

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long nowNanos;
    private long posted;
    private long longestWaitNanos;

    @ParameterizedTest
    @CsvSource({"1000, 128, 1, 0", "5000, 128, 40, 8", "50000, 128, 128, 8", "5000, 1, 1, 0"})
    void onlyABusyDoorThatChecksInBatchesLetsActionsGather(int perSecond, int goodSize, int size, int maxWaitMillis) {
        var scheduler = new FairScheduler(this, Runnable::run, 1_000).inBatchesOf(() -> goodSize);
        var source = new Source(new Source.Home(InetAddress.getLoopbackAddress(), clock()));
        var begunByMoment = new TreeMap<Long, Integer>();
        for (long arrival = 0; arrival < 3 * SECOND_NANOS; arrival += SECOND_NANOS / perSecond) {
            long arrivalNanos = arrival;
            Runnable begun = () -> {
                begunByMoment.merge(nowNanos, 1, Integer::sum);
                longestWaitNanos = Math.max(longestWaitNanos, nowNanos - arrivalNanos);
            };
            postAfter(
                    arrival,
                    () -> scheduler.schedule(
                            source, source.path(), () -> 1, false, () -> CompletableFuture.completedFuture(0L), begun));
        }

        for (Task next = tasks.poll(); next != null; next = tasks.poll()) {
            nowNanos = next.dueNanos;
            next.work.run();
        }

        assertThat(begunByMoment.floorEntry(5 * SECOND_NANOS / 2).getValue()).isBetween(size, size + size / 20);
        assertThat(longestWaitNanos).isLessThanOrEqualTo(maxWaitMillis * 1_000_000L);
    }

    @Override
    public void post(Runnable task) {
        postAfter(0, task);
    }

    @Override
    public void postAfter(long delayNanos, Runnable task) {
        tasks.add(new Task(nowNanos + delayNanos, posted++, task));
    }

    @Override
    public boolean isCurrent() {
        return true;
    }

    @Override
    public DoorClock clock() {
        return () -> nowNanos;
    }
}
