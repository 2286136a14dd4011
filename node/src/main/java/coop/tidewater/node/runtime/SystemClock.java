package coop.tidewater.node.runtime;

import coop.tidewater.replica.host.Clock;
import java.util.concurrent.TimeUnit;

public final class SystemClock implements Clock {
    private final long startNanos = System.nanoTime();
    private final long offsetMillis;

    public SystemClock(long offsetMillis) {
        this.offsetMillis = offsetMillis;
    }

    @Override
    public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis() + offsetMillis;
    }
}
