package coop.tidewater.node.startup;

import java.time.Duration;

/** When a node tries its disk again after an error. It never gives up, since any error may pass, but one that stays leaves it mostly halted. */
public final class Retries {
    public static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);

    private long pauseMillis;
    private long dueMillis;

    public void failed(long nowMillis) {
        boolean hasRecovered = nowMillis - dueMillis > RepairLimit.RECOVERED_AFTER.toMillis();
        pauseMillis = Math.clamp(hasRecovered ? 0 : 2 * pauseMillis, FIRST_PAUSE.toMillis(), LONGEST_PAUSE.toMillis());
        dueMillis = nowMillis + pauseMillis;
    }

    public boolean isDue(long nowMillis) {
        return pauseMillis == 0 || nowMillis >= dueMillis;
    }
}
