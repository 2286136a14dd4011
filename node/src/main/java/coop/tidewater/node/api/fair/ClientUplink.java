package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.request.ApiMetrics;
import coop.tidewater.node.api.request.DoorClock;
import java.util.concurrent.atomic.LongAdder;

/** The part of the uplink that peers leave, divided among clients' answers. All I/O threads share it. */
public final class ClientUplink {
    /** A link that is fuller than this makes events queue. */
    private static final double FULLEST_SHARE = 0.7;

    private static final double LEAST_SHARE = 0.1;

    private final ApiBudget budget;
    private final ApiMetrics metrics;
    private final FairScheduler link;
    private final DoorClock clock;
    private volatile boolean isCongested;
    private final LongAdder prepaidBytes = new LongAdder();
    private long reviewedBytes;
    private long reviewedNanos;

    public ClientUplink(ApiBudget budget, DoorClock clock, ApiMetrics metrics) {
        this.budget = budget;
        this.metrics = metrics;
        this.clock = clock;
        this.reviewedNanos = clock.nowNanos();
        this.link = new FairScheduler(clock).rationedTo(FULLEST_SHARE);
    }

    /** Has so many bytes sent, on the source's thread: at once if the link has room and nobody waits for it. */
    public void schedule(Source source, int bytes, Runnable send) {
        if (link.takesAtOnce(nanosFor(bytes))) {
            metrics.sent(bytes);
            send.run();
            return;
        }
        link.schedule(
                source,
                source.path(),
                () -> {
                    long startNanos = clock.nowNanos();
                    metrics.sent(bytes);
                    source.thread.run(send);
                    // The thread's time is not the link's, and on a busy machine it would be most of the charge.
                    return nanosFor(bytes) - (clock.nowNanos() - startNanos);
                },
                () -> {});
    }

    /** If so, even what is prepaid must wait: the whole network may be waiting for this node's events. */
    public boolean isCongested() {
        return isCongested;
    }

    /** These went out without waiting for a turn. */
    public void sentPrepaid(int bytes) {
        prepaidBytes.add(bytes);
        metrics.sent(bytes);
    }

    /** A few times a second, by one thread. */
    public void review() {
        long nowNanos = clock.nowNanos();
        long bytes = budget.peerBytesSent().getAsLong() + prepaidBytes.sum();
        double usedShare = (double) nanosFor(bytes - reviewedBytes) / Math.max(1, nowNanos - reviewedNanos);
        isCongested = budget.isCongested().getAsBoolean();
        link.rationedTo(isCongested ? LEAST_SHARE : Math.max(LEAST_SHARE, FULLEST_SHARE - usedShare));
        reviewedBytes = bytes;
        reviewedNanos = nowNanos;
    }

    private long nanosFor(long bytes) {
        return (long) (1e9 * bytes / budget.uplinkBytesPerSecond());
    }
}
