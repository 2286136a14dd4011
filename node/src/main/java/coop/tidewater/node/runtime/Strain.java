package coop.tidewater.node.runtime;

import coop.tidewater.replica.Replica;
import java.time.Duration;

/** Tells the replica how busy it is: the share of the time in which inputs were waiting for its thread. */
final class Strain {
    private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

    private long reportedNanos = System.nanoTime();
    private long idleNanos;

    /** The replica's thread had nothing to do for this long. */
    void idled(long nanos) {
        idleNanos += nanos;
    }

    void reportIfDue(Replica replica) {
        long elapsedNanos = System.nanoTime() - reportedNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            replica.wasBusy(
                    1 - (double) idleNanos / elapsedNanos,
                    Duration.ofNanos(elapsedNanos).toMillis());
            reportedNanos += elapsedNanos;
            idleNanos = 0;
        }
    }
}
