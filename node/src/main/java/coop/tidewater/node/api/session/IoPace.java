package coop.tidewater.node.api.session;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long one I/O thread lets its inputs gather. More requests then share each wake of each thread, each packet and each batch of
 * signatures, which at a few hundred a second cost ten times what the requests do: journal/decisions/v5-the-cost-of-waking.md.
 */
public final class IoPace {
    /** A client that waits for each answer before it asks again gets one in each period. */
    public static final Duration CALM_PERIOD = Duration.ofMillis(2);

    private static final Duration BUSY_PERIOD = Duration.ofMillis(5);

    /** Twice what one such client can ask. */
    private static final int BUSY_REQUESTS_PER_SECOND = 1_000;

    /** 9 ms among 300 nodes, where a receipt takes eighty times as long. */
    private static final Duration SHARED_PERIOD_PER_SEAT = Duration.ofNanos(30_000);

    private static final Duration LONGEST_PERIOD = Duration.ofMillis(10);

    /** With fewer changes from one connection to another, a longer period would only slow whoever asks the most. */
    private static final int SHARED_CHANGES_PER_SECOND = 20;

    private long requests;
    private long changes;
    private @Nullable Object lastConnection;

    @SuppressWarnings("ReferenceEquality") // Connections are only told apart.
    public void noteRequest(Object connection) {
        requests++;
        changes += connection == lastConnection ? 0 : 1;
        lastConnection = connection;
    }

    /** Once in each {@link ClientDoor#REVIEW_INTERVAL}. It goes by the requests since the last call. */
    public Duration nextPeriod(int seats) {
        long perSecond = Duration.ofSeconds(1).dividedBy(ClientDoor.REVIEW_INTERVAL);
        Duration least = requests * perSecond > BUSY_REQUESTS_PER_SECOND ? BUSY_PERIOD : CALM_PERIOD;
        long sharedNanos =
                changes * perSecond > SHARED_CHANGES_PER_SECOND ? SHARED_PERIOD_PER_SEAT.toNanos() * seats : 0;
        requests = 0;
        changes = 0;
        lastConnection = null;
        return Duration.ofNanos(Math.clamp(sharedNanos, least.toNanos(), LONGEST_PERIOD.toNanos()));
    }
}
