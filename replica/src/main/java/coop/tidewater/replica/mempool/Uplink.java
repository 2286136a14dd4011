package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Rate;

/** How much payload this node's link can push to all its peers. */
public final class Uplink {
    /** The most of the link that payload may take. The rest is for headers, shares, parcels and repair. */
    private static final double FULL_SHARE = 0.65;

    /** Beyond this an event takes so long to upload that handing items on gets them ordered sooner. */
    private static final double COMFORTABLE_SHARE = 0.3;

    private static final double ABOVE_MEAN = 1.3;

    /** A link may be weaker than it was said to be. That shows as own events being ordered late. */
    private static final double CUT_WHEN_LATE = 0.8;

    /**
     * If the network cannot move without this node its events are never late, only slow. Then the sign is that the last
     * few statuses, each to another peer, have all had to queue.
     */
    private static final int CLOGGED_MILLIS = 600;

    /** Ten statuses in a row. A third that keeps its echoes back seldom gets so many by chance. */
    private static final int LONG_CLOGGED_MILLIS = 1_000;

    private static final int MAX_QUEUE_MILLIS = 250;

    /** Liars that always answer late can make a queue look like distance, but no longer one than this. */
    private static final int FARTHEST_MILLIS = 1_000;

    /** A node lags when no round trip, to any peer, has been shorter than the first of these during the second. */
    private static final int LAGGING_ROUND_TRIP_MILLIS = 300;

    private static final int LAGGING_MILLIS = 800;

    private static final double GAIN_WHEN_ON_TIME = 0.02;
    private static final double MIN_HEALTH = 0.02;

    /** What no peer takes is carried at this rate at least. If every link is clogged, only carrying ends the jam. */
    private static final double LAST_RESORT_HEALTH = 0.3;

    /** Parcels that are declined go out again, and without a limit they would fill the link. */
    private static final double PARCEL_SHARE = 0.25;

    /** Gossip, clients and the peers that are catching up get this much of the link between them. */
    private static final double SHARE_WITH_CATCH_UP = 0.8;

    /** A receipt with its path, and the read that goes with it. */
    private static final int CLIENT_BYTES_PER_ITEM = 800;

    /**
     * Clients count for no more. A node with so many is one of few, and has the clients of a peer that is down. If each of the few
     * gave that peer only the least share, it would hardly gain on the blocks, and they would not be relieved.
     */
    private static final double MAX_CLIENT_SHARE = 0.3;

    private static final double MIN_CATCH_UP_SHARE = 0.1;

    private static final int PARCELS_PER_EVENT = 4;
    private static final int MAX_PARCEL_BYTES = 64 << 10;

    private final Context context;
    private final TokenBucket payloadBytes = new TokenBucket();
    private final TokenBucket oldEventBytes = new TokenBucket();
    private final TokenBucket parcelBytes = new TokenBucket();
    private final Rate ownBytes = new Rate();
    private final Rate clientBytes = new Rate();
    private final Rate handedOnBytes = new Rate();
    private final Rate networkBytes = new Rate();
    private long linkBytesPerSecond;
    private int listeners;
    private double listenersPerAuthor = 1;
    private double health = 1;
    private long unqueuedMillis;
    private long promptMillis;
    private long withinReachMillis;

    Uplink(Context context) {
        this.context = context;
    }

    public void keep(Pace pace, int rosterSize) {
        listeners = rosterSize - 1;
        linkBytesPerSecond = pace.uplinkBytesPerSecond();
    }

    int eventMillis() {
        return context.tempo().eventMillis();
    }

    public void sawEcho(int peer, long roundTripMillis) {
        if (roundTripMillis < context.peers().get(peer).roundTripMillis() + MAX_QUEUE_MILLIS) {
            unqueuedMillis = context.nowMillis();
        }
        if (roundTripMillis < LAGGING_ROUND_TRIP_MILLIS) {
            promptMillis = context.nowMillis();
        }
        if (roundTripMillis < FARTHEST_MILLIS) {
            withinReachMillis = context.nowMillis();
        }
        context.peers().sawRoundTrip(peer, roundTripMillis);
    }

    /** Whether this node is far from everyone, as it is behind a slow or a clogged link. */
    public boolean isLagging() {
        return context.nowMillis() - promptMillis > LAGGING_MILLIS;
    }

    /** No liar can hide this, but it is also true of a node that is only very far from everyone. */
    public boolean mayBeClogged() {
        return context.nowMillis() - Math.min(unqueuedMillis, withinReachMillis) > LONG_CLOGGED_MILLIS;
    }

    public void sawOwnEvents(boolean areLate) {
        boolean isClogged = context.nowMillis() - unqueuedMillis > CLOGGED_MILLIS;
        health = Math.clamp(areLate || isClogged ? health * CUT_WHEN_LATE : health + GAIN_WHEN_ON_TIME, MIN_HEALTH, 1);
    }

    /** What the next event may carry. Its last item may overdraw this, so that a long post gets through. */
    long roomBytes() {
        double perSecond = FULL_SHARE * Math.max(health, LAST_RESORT_HEALTH) * bytesPerPeerPerSecond();
        return (long) payloadBytes.refill(
                context.nowMillis(), perSecond, Math.max(1, 1.5 * perSecond * eventMillis() / 1000));
    }

    /** Each byte of payload is uploaded once for each of these peers, by one of the nodes that make events. */
    public void pushesTo(int peers, long authors) {
        listenersPerAuthor = Math.max(1, (double) peers / Math.max(1, authors));
        listeners = peers;
    }

    void sawPayload(long bytes) {
        networkBytes.add(context.nowMillis(), bytes);
    }

    /** The payload of all nodes' events together. */
    public double networkBytesPerSecond() {
        return networkBytes.perSecond(context.nowMillis());
    }

    void spend(long bytes) {
        payloadBytes.spend(bytes);
        ownBytes.add(context.nowMillis(), bytes);
    }

    void answeredClient() {
        clientBytes.add(context.nowMillis(), CLIENT_BYTES_PER_ITEM);
    }

    boolean hasRoomForParcel() {
        double perSecond = PARCEL_SHARE * Math.max(health, LAST_RESORT_HEALTH) * linkBytesPerSecond;
        return parcelBytes.refill(context.nowMillis(), perSecond, perSecond * eventMillis() / 1000) > 0;
    }

    void spendOnParcel(long bytes) {
        parcelBytes.spend(bytes);
        handedOnBytes.add(context.nowMillis(), bytes);
    }

    /** What is left for peers that are catching up. They can ask another node, and gossip cannot. */
    public double spareBytesPerSecond() {
        long now = context.nowMillis();
        double usedShare = ownBytes.perSecond(now) / bytesPerPeerPerSecond()
                + handedOnBytes.perSecond(now) / linkBytesPerSecond
                + Math.min(MAX_CLIENT_SHARE, clientBytes.perSecond(now) / linkBytesPerSecond);
        return Math.max(MIN_CATCH_UP_SHARE, SHARE_WITH_CATCH_UP - usedShare)
                * Math.max(health, MIN_CATCH_UP_SHARE)
                * linkBytesPerSecond;
    }

    /** Takes these bytes for old events, if there is room. */
    public boolean spare(long bytes) {
        double perSecond = spareBytesPerSecond();
        return oldEventBytes.take((double) bytes, context.nowMillis(), perSecond, perSecond * eventMillis() / 1000);
    }

    /** How much of its link the mean author's payload takes. Nodes that are coming back listen, but carry nothing. */
    private double meanShare() {
        return listenersPerAuthor * networkBytesPerSecond() / linkBytesPerSecond;
    }

    long comfortableBytesPerEvent() {
        return bytesPerEvent(comfortableShare() * health);
    }

    /** There is no point in handing items on to peers that are just as busy. */
    private double comfortableShare() {
        return Math.clamp(ABOVE_MEAN * meanShare(), COMFORTABLE_SHARE, FULL_SHARE);
    }

    /** A node whose own events are late takes no parcels. */
    long cargoBytesPerEvent() {
        return health < 0.5 ? 0 : bytesPerEvent((comfortableShare() + FULL_SHARE) / 2 * health);
    }

    /** Enough to fill the next event and a parcel. */
    long readyBytes() {
        return 1 + bytesPerEvent(2 * FULL_SHARE);
    }

    long parcelBytes() {
        return Math.clamp(bytesPerEvent(COMFORTABLE_SHARE) / PARCELS_PER_EVENT, 1, MAX_PARCEL_BYTES);
    }

    long maxParcelBytes() {
        return MAX_PARCEL_BYTES + 2L * Item.MAX_BYTES;
    }

    boolean isFull(double loadBytesPerSecond) {
        return loadBytesPerSecond >= FULL_SHARE * bytesPerPeerPerSecond();
    }

    /** How long an event takes to reach its last peer, from a node with this load and a link like ours. */
    double delayMillis(double loadBytesPerSecond) {
        return eventMillis() * loadBytesPerSecond / bytesPerPeerPerSecond();
    }

    private long bytesPerEvent(double share) {
        return (long) (share * bytesPerPeerPerSecond() * eventMillis() / 1000);
    }

    private double bytesPerPeerPerSecond() {
        return (double) linkBytesPerSecond / Math.max(1, listeners);
    }
}
