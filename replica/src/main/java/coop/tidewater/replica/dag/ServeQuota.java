package coop.tidewater.replica.dag;

import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.mempool.Uplink;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Rate;

/**
 * How many bytes of events each peer may be served. The link may be much thinner than the node was told, so the rations shrink
 * while it is clogged and serving them could be the cause.
 */
final class ServeQuota {
    /** All peers together may pull this much of the link, so 99 liars can take a third of it at most. */
    private static final double FULL_SHARE = 0.9;

    private static final double MIN_SHARE = 0.02;

    /**
     * The clog may be somebody else's doing, and repair must go on. So the rations together never fall below this many times the
     * payload that has lately come in, which is enough for peers to whom liars show nothing.
     */
    private static final int MIN_TIMES_PAYLOAD = 3;

    /** For each status. The payload must be remembered through the stall that a clog brings. */
    private static final double PAYLOAD_MEMORY = 0.99;

    /** Liars can take this much of the link however small the share is. If no more is served, a cut is of no use. */
    private static final double HARMLESS_SHARE = MIN_SHARE / 3;

    private static final double CUT_WHEN_CLOGGED = 0.8;

    /** A clog shows only after a second, and what is gained meanwhile has to queue. */
    private static final double GAIN_WHEN_CLEAR = 0.002;

    /** What a peer may save up shrinks too, or liars could fill the link in bursts. */
    private static final int MOST_SAVED_BYTES = 1 << 20;

    private static final int LEAST_SAVED_BYTES = 128 << 10;

    private final Context context;
    private final Uplink uplink;
    private final long linkBytesPerSecond;
    private final int seats;
    private final Rate servedBytes = new Rate();
    private double share = FULL_SHARE;
    private double payloadBytesPerSecond;

    ServeQuota(Context context, Uplink uplink, Pace pace, int seats) {
        this.context = context;
        this.uplink = uplink;
        this.linkBytesPerSecond = pace.uplinkBytesPerSecond();
        this.seats = seats;
    }

    boolean allowPull(int peer) {
        return leftBytes(peer) > 0;
    }

    /** A relayed event counts as pulled, so asking for relays wins a liar nothing. Half is kept for true pulls. */
    boolean allowRelay(int peer) {
        return leftBytes(peer) > savedBytes() / 2;
    }

    private double leftBytes(int peer) {
        double neededShare = MIN_TIMES_PAYLOAD * payloadBytesPerSecond / linkBytesPerSecond;
        double perSecond = Math.clamp(neededShare, share, FULL_SHARE) * linkBytesPerSecond / seats;
        return context.peers().get(peer).servedBytes.refill(context.nowMillis(), perSecond, savedBytes());
    }

    private double savedBytes() {
        return Math.max(LEAST_SAVED_BYTES, share / FULL_SHARE * MOST_SAVED_BYTES);
    }

    void spend(int peer, long bytes) {
        context.peers().get(peer).servedBytes.spend(bytes);
        servedBytes.add(context.nowMillis(), bytes);
    }

    /** To be called with each status, since it is their echoes that show a clog. */
    void adjust() {
        payloadBytesPerSecond = Math.max(uplink.networkBytesPerSecond(), PAYLOAD_MEMORY * payloadBytesPerSecond);
        if (!uplink.mayBeClogged()) {
            share = Math.min(FULL_SHARE, share + GAIN_WHEN_CLEAR);
        } else if (servedBytes.perSecond(context.nowMillis()) > HARMLESS_SHARE * linkBytesPerSecond) {
            share = Math.max(MIN_SHARE, share * CUT_WHEN_CLOGGED);
        }
    }
}
