package coop.tidewater.client;

import coop.tidewater.client.transport.Attempts;
import java.time.Duration;

/**
 * When a caller wants to know for certain what has become of an action. It runs by elapsed time, so the device's clock may be wrong. The
 * action expires a little sooner, since the block that proves this comes later than its time says.
 */
public final class Deadline {
    public static final Duration SHORTEST = Duration.ofSeconds(2);
    public static final Duration LONGEST = Duration.ofMinutes(5);

    private static final long MOST_MILLIS_FOR_THE_PROOF = 2_000;

    /** With less, an action would mostly be carried in vain. */
    private static final long LEAST_LIFE_MILLIS = 700;

    private final long expiryMillis;

    private Deadline(long millis) {
        expiryMillis = Attempts.nowMillis() + millis - Math.min(millis / 4, MOST_MILLIS_FOR_THE_PROOF);
    }

    /** From now. */
    public static Deadline in(Duration wait) {
        if (wait.compareTo(SHORTEST) < 0 || wait.compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException(
                    "a deadline is from %d to %d seconds".formatted(SHORTEST.toSeconds(), LONGEST.toSeconds()));
        }
        return new Deadline(wait.toMillis());
    }

    /** Of an action that is signed now. */
    Duration life() {
        return Duration.ofMillis(expiryMillis - Attempts.nowMillis());
    }

    /** Not above 0 once it is too late to sign. */
    public long millisToSign() {
        return life().toMillis() - LEAST_LIFE_MILLIS;
    }
}
