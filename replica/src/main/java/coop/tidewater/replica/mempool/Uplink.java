package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.peers.Rate;

/** How much payload this node's link can push to all its peers. */
public final class Uplink {
    /** The most of the link that payload may take. The rest is for headers, shares, parcels and repair. */
    private static final double FULL_SHARE = 0.65;

    /** Beyond this an event takes so long to upload that handing items on gets them ordered sooner. */
    private static final double COMFORTABLE_SHARE = 0.3;

    private static final double ABOVE_MEAN = 1.3;

    /** What no peer takes is carried at this rate at least. If every link is clogged, only carrying ends the jam. */
    private static final double LAST_RESORT_HEALTH = 0.3;

    /** Parcels that are declined go out again, and without a limit they would fill the link. */
    private static final double PARCEL_SHARE = 0.25;

    private static final int PARCELS_PER_EVENT = 4;
    private static final int MAX_PARCEL_BYTES = 64 << 10;

    private final LinkEstimate link;
    private final Tempo tempo;
    private final Clock clock;
    private final TokenBucket payloadBytes = new TokenBucket();
    private final TokenBucket parcelBytes = new TokenBucket();
    private final Rate networkBytes = new Rate();
    private int listeners;
    private double listenersPerAuthor = 1;

    Uplink(LinkEstimate link, Tempo tempo, Clock clock) {
        this.link = link;
        this.tempo = tempo;
        this.clock = clock;
    }

    int eventMillis() {
        return tempo.eventMillis();
    }

    /** What the next event may carry. Its last item may overdraw this, so that a long post gets through. */
    long roomBytes() {
        double perSecond = FULL_SHARE * Math.max(link.share(), LAST_RESORT_HEALTH) * bytesPerPeerPerSecond();
        return (long)
                payloadBytes.refill(clock.nowMillis(), perSecond, Math.max(1, 1.5 * perSecond * eventMillis() / 1000));
    }

    /** Each byte of payload is uploaded once for each of these peers, by one of the nodes that make events. */
    public void pushesTo(int peers, long authors) {
        listenersPerAuthor = Math.max(1, (double) peers / Math.max(1, authors));
        listeners = peers;
    }

    void sawPayload(long bytes) {
        networkBytes.add(clock.nowMillis(), bytes);
    }

    /** The payload of all nodes' events together. */
    public double networkBytesPerSecond() {
        return networkBytes.perSecond(clock.nowMillis());
    }

    void spend(long bytes) {
        payloadBytes.spend(bytes);
    }

    boolean hasRoomForParcel() {
        double perSecond = PARCEL_SHARE * Math.max(link.share(), LAST_RESORT_HEALTH) * link.configuredBytesPerSecond();
        return parcelBytes.refill(clock.nowMillis(), perSecond, perSecond * eventMillis() / 1000) > 0;
    }

    void spendOnParcel(long bytes) {
        parcelBytes.spend(bytes);
    }

    /** How much of its link the mean author's payload takes. Nodes that are coming back listen, but carry nothing. */
    private double meanShare() {
        return listenersPerAuthor * networkBytesPerSecond() / link.configuredBytesPerSecond();
    }

    long comfortableBytesPerEvent() {
        return bytesPerEvent(comfortableShare() * link.share());
    }

    /** There is no point in handing items on to peers that are just as busy. */
    private double comfortableShare() {
        return Math.clamp(ABOVE_MEAN * meanShare(), COMFORTABLE_SHARE, FULL_SHARE);
    }

    /** A node whose own events are late takes no parcels. */
    long cargoBytesPerEvent() {
        return link.share() < 0.5 ? 0 : bytesPerEvent((comfortableShare() + FULL_SHARE) / 2 * link.share());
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
        return (double) link.configuredBytesPerSecond() / Math.max(1, listeners);
    }
}
