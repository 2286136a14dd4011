package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.replica.host.TokenBucket;

/** A part of the node's link, for what is relayed. Any thread may call it. */
public final class LinkShare {
    /** What is saved up goes out at once, and the peers' next events wait behind it. */
    private static final double BURST_SECONDS = 0.1;

    private final TokenBucket bytes = new TokenBucket();
    private final double bytesPerSecond;
    private final DoorClock clock;

    public LinkShare(double share, ApiBudget budget, DoorClock clock) {
        this.clock = clock;
        bytesPerSecond = share * (double) budget.uplinkBytesPerSecond();
    }

    public synchronized boolean hasRoom() {
        return bytes.refill(clock.nowMillis(), bytesPerSecond, BURST_SECONDS * bytesPerSecond) > 0;
    }

    public synchronized void spend(long amount) {
        bytes.spend(amount);
    }

    /** One user's equal part, which the others cannot use up. What it takes so is taken from the whole too, which stays within its rate. */
    public final class Part {
        private final TokenBucket own = new TokenBucket();

        public synchronized boolean hasRoomAmong(int users) {
            double perSecond = bytesPerSecond / users;
            return own.refill(clock.nowMillis(), perSecond, BURST_SECONDS * perSecond) > 0 || hasRoom();
        }

        public synchronized void spend(long amount) {
            own.spend(hasRoom() ? 0 : amount);
            LinkShare.this.spend(amount);
        }
    }
}
