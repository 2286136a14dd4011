package coop.tidewater.lab.load;

import java.time.Duration;
import java.time.Instant;

/** Seconds since the first phase began; negative before that. */
public record RunClock(long originNanos) {
    private static final double NANOS_PER_SECOND = 1e9;

    public static RunClock startingAt(Instant start) {
        return new RunClock(
                System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
    }

    public double seconds() {
        return (System.nanoTime() - originNanos) / NANOS_PER_SECOND;
    }

    public Instant instantAt(double seconds) {
        return Instant.now().plusNanos((long) ((seconds - seconds()) * NANOS_PER_SECOND));
    }

    public void sleepUntil(double seconds) throws InterruptedException {
        Thread.sleep(Duration.ofNanos((long) ((seconds - seconds()) * NANOS_PER_SECOND)));
    }
}
