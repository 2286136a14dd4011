package coop.tidewater.replica.host;

import java.time.Duration;
import java.util.Optional;

/**
 * Keeps a clock that has leapt ahead out of block time, which could never come back. A machine that has slept sees the same leap, so
 * the node cannot go on by its old time either. It makes no events, which is as safe as a pause, until the leap is undone, the blocks
 * bear it out, or it has lasted for a thousandth of its length.
 */
public final class ClockDoubt {
    private static final long HARMLESS_MILLIS = 60_000;
    private static final long LEAP_PER_WAIT = 1_000;
    private static final long MAX_WAIT_MILLIS = 3_600_000;

    private final Clock clock;
    private long trustedOffsetMillis;
    private long trustedAtMillis;
    private long leapMillis;

    public ClockDoubt(Clock clock) {
        this.clock = clock;
        trust(clock.wallMillis());
    }

    /** @param blockMillis the time of the newest certified block */
    public void review(long blockMillis) {
        long wallMillis = clock.wallMillis();
        leapMillis = wallMillis - Math.max(wallMillis(), blockMillis);
        long waitMillis = Math.min(MAX_WAIT_MILLIS, leapMillis / LEAP_PER_WAIT);
        if (leapMillis <= HARMLESS_MILLIS || clock.nowMillis() - trustedAtMillis >= waitMillis) {
            trust(wallMillis);
        }
    }

    private void trust(long wallMillis) {
        trustedOffsetMillis = wallMillis - clock.nowMillis();
        trustedAtMillis = clock.nowMillis();
        leapMillis = 0;
    }

    /** By the last reading that was trusted, since the clock may have leapt after that. */
    public long wallMillis() {
        return clock.nowMillis() + trustedOffsetMillis;
    }

    public boolean isRaised() {
        return leapMillis > 0;
    }

    public Optional<String> waitingFor() {
        return isRaised()
                ? Optional.of("its clock, which has leapt %d minutes ahead. If that time is right, restart the node"
                        .formatted(Duration.ofMillis(leapMillis).toMinutes()))
                : Optional.empty();
    }
}
