package coop.tidewater.node.runtime;

import coop.tidewater.replica.host.Clock;

/** The replica's view of a running clock: it moves between the replica's steps, and never within one. */
final class SteppedClock implements Clock {
    private final Clock running;
    private long nowMillis;

    SteppedClock(Clock running) {
        this.running = running;
    }

    void step() {
        nowMillis = running.nowMillis();
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMillis() {
        return running.wallMillis();
    }
}
