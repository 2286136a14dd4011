package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.CONGESTED_MILLIS;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.LINK_CUT;
import static coop.tidewater.replica.Tuning.LINK_GAIN;
import static coop.tidewater.replica.Tuning.QUEUED_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STARVED_SHARE;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.replica.host.Clock;

/**
 * What this node's uplink carries. It may be far less than the node was told, so the estimate falls while every echo has had to
 * queue, and grows back with each that has not. A liar can delay its own echoes, but cannot make one early.
 */
public final class LinkEstimate {
    private final Clock clock;
    private long configuredBytesPerSecond;
    private double share = 1;
    private boolean isStarved;
    private long unqueuedMillis;
    private long promptMillis;
    private long heardUpToMillis;

    LinkEstimate(Clock clock) {
        this.clock = clock;
        this.heardUpToMillis = clock.nowMillis();
    }

    public void configure(long bytesPerSecond) {
        configuredBytesPerSecond = bytesPerSecond;
    }

    public long configuredBytesPerSecond() {
        return configuredBytesPerSecond;
    }

    /** Of the configured rate. */
    public double share() {
        return share;
    }

    /** A liar that always answers late makes a queue look like distance, but no longer one than a slow round trip. */
    public void sawEcho(Peer peer, long roundTripMillis) {
        if (roundTripMillis < Math.min(peer.roundTripMillis() + QUEUED_MILLIS, SLOW_MILLIS)) {
            unqueuedMillis = clock.nowMillis();
            share = Math.min(1, share + LINK_GAIN);
        }
        if (roundTripMillis < QUEUED_MILLIS) {
            promptMillis = clock.nowMillis();
        }
        heardUpToMillis = Math.max(heardUpToMillis, clock.nowMillis() - roundTripMillis);
        peer.sawRoundTrip(roundTripMillis);
    }

    /** When the newest status left whose echo has come. Anything else that this node has heard may be as old. */
    public long heardUpToMillis() {
        return heardUpToMillis;
    }

    /** Inputs have kept the replica's thread so busy, from 0 to 1. Echoes wait among them. */
    public void sawBusy(double busyShare) {
        isStarved = busyShare > STARVED_SHARE;
    }

    /** Whether late echoes may well have queued for the processor, and not for the link, and this node still reads all in good time. */
    public boolean isOnlyShortOfProcessor() {
        return isStarved && clock.nowMillis() - heardUpToMillis < STUCK_MILLIS;
    }

    /** For about how long messages wait for the replica's thread, if that is starved. */
    public long unreadMillis() {
        return isStarved ? Math.clamp(clock.nowMillis() - heardUpToMillis - SWEEP_MILLIS, 0, LATE_MILLIS) : 0;
    }

    /** @param hasPeers whether enough are connected for their silence to say anything about the link */
    public void sweep(boolean hasPeers) {
        if (hasPeers && isCongested()) {
            share = Math.max(LINK_GAIN, share * LINK_CUT);
        }
    }

    public boolean isCongested() {
        return clock.nowMillis() - unqueuedMillis > CONGESTED_MILLIS;
    }

    /** Whether this node is far from everyone, as it is behind a slow or a congested link. */
    public boolean isLagging() {
        return clock.nowMillis() - promptMillis > CONGESTED_MILLIS;
    }
}
