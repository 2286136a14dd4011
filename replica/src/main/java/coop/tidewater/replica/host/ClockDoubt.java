package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import java.time.Duration;
import java.util.Optional;

/**
 * Keeps a clock that has leapt ahead out of block time, which could never come back. A machine that has slept sees the same leap, so
 * the node cannot go on by its old time either. It makes no events, which is as safe as a pause, until the leap is undone, the blocks
 * bear it out, or it has lasted for a thousandth of its length.
 *
 * <p>A network that stands still without it gets its events anyway, once too few nodes are in doubt to move block time. The node
 * goes on telling its peers that it is one of those, so clocks that leap in turn cannot assure each other.
 */
public final class ClockDoubt {
    private static final long HARMLESS_MILLIS = 60_000;
    private static final long LEAP_PER_WAIT = 1_000;
    private static final long MAX_WAIT_MILLIS = 3_600_000;

    private final Clock clock;
    private long trustedOffsetMillis;
    private long trustedAtMillis;
    private long raisedMillis;
    private long leapMillis;
    private boolean isNeeded;

    public ClockDoubt(Clock clock) {
        this.clock = clock;
        trust(clock.wallMillis());
    }

    /** @param blockMillis the time of the newest certified block */
    public void review(long blockMillis) {
        long wallMillis = clock.wallMillis();
        raisedMillis = isRaised() ? raisedMillis : clock.nowMillis();
        leapMillis = wallMillis - Math.max(trustedMillis(), blockMillis);
        long waitMillis = Math.min(MAX_WAIT_MILLIS, leapMillis / LEAP_PER_WAIT);
        if (leapMillis <= HARMLESS_MILLIS || clock.nowMillis() - trustedAtMillis >= waitMillis) {
            trust(wallMillis);
        }
    }

    private void trust(long wallMillis) {
        trustedOffsetMillis = wallMillis - clock.nowMillis();
        trustedAtMillis = clock.nowMillis();
        leapMillis = 0;
        isNeeded = false;
    }

    /** By the last reading that was reviewed, since the clock may have leapt after that. */
    public long wallMillis() {
        return trustedMillis() + (isNeeded ? leapMillis : 0);
    }

    private long trustedMillis() {
        return clock.nowMillis() + trustedOffsetMillis;
    }

    public boolean isRaised() {
        return leapMillis > 0;
    }

    /** To be called before each event while it is raised. The pause lets peers whose clocks have leapt too say so first. */
    public boolean allowsAnEvent(boolean areFewInDoubt, long roundAgeMillis) {
        isNeeded = areFewInDoubt
                && (isNeeded || Math.min(roundAgeMillis, clock.nowMillis() - raisedMillis) > STALL_MILLIS);
        return isNeeded;
    }

    public Optional<String> waitingFor() {
        return isRaised()
                ? Optional.of("its clock, which has leapt %d minutes ahead. If that time is right, restart the node"
                        .formatted(Duration.ofMillis(leapMillis).toMinutes()))
                : Optional.empty();
    }
}
