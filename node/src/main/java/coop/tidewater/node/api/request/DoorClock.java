package coop.tidewater.node.api.request;

import java.util.concurrent.TimeUnit;

/** The client API's time, real or simulated. It never goes back and is never negative. Any thread may read it. */
@FunctionalInterface
public interface DoorClock {
    long nowNanos();

    default long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos());
    }
}
