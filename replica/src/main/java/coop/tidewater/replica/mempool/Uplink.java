package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.CLIENT_BYTES_PER_ACTION;
import static coop.tidewater.replica.Tuning.COMFORTABLE_SHARE;
import static coop.tidewater.replica.Tuning.FULLEST_TIMES_COMFORTABLE;
import static coop.tidewater.replica.Tuning.HIDDEN_UPLOAD_MILLIS;
import static coop.tidewater.replica.Tuning.KEPT_SHARE;
import static coop.tidewater.replica.Tuning.KEPT_UPLOAD_MILLIS;
import static coop.tidewater.replica.Tuning.LATEST_NODES_PART;
import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.PAYLOAD_SHARE;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SMOOTHING;

import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.peers.Rate;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message.ForwardBatch;

/** How much payload one event can carry, on this node's link or on a peer's that is like it. */
public final class Uplink {
    private final SendQueue sendQueue;
    private final LinkEstimate link;
    private final Tempo tempo;
    private final Clock clock;
    private final TokenBucket payloadBytes = new TokenBucket();
    private final Rate networkBytes = new Rate();
    private final Rate networkActions = new Rate();
    private int listeners = 1;
    private long creators = 1;
    private long spentMillis;
    private long keptBytes;

    /** What has gone as instalments of the next event. Each kind of room is less by that. */
    private int aheadBytes;

    private boolean hasBacklog;

    /** What this node's events have lately been allowed to carry, whatever its link. */
    private double mostBytes = Payload.MAX_BYTES;

    private boolean hasBeenLimited;

    Uplink(SendQueue sendQueue, Tempo tempo, Clock clock) {
        this.sendQueue = sendQueue;
        this.link = sendQueue.link();
        this.tempo = tempo;
        this.clock = clock;
    }

    /** Each byte of payload is uploaded once for each of these peers, by one of the nodes that make events. */
    public void pushesTo(int peers, long creatorCount) {
        listeners = Math.max(1, peers);
        creators = Math.clamp(creatorCount, 1, listeners);
    }

    /** @param keptBytes of this node's own actions, for its next event */
    void holds(long keptBytes, boolean hasBacklog) {
        this.keptBytes = keptBytes;
        this.hasBacklog = hasBacklog;
    }

    void mayCarry(int bytes) {
        mostBytes += (bytes - mostBytes) / (hasBeenLimited ? SMOOTHING : 1);
        hasBeenLimited = true;
    }

    int eventMillis() {
        return tempo.roundMillis();
    }

    void sawPayload(Payload payload) {
        networkBytes.add(clock.nowMillis(), payload.sizeBytes());
        networkActions.add(clock.nowMillis(), payload.count());
    }

    double meanActionsPerSecond() {
        return networkActions.perSecond(clock.nowMillis()) / (creators + 1.0);
    }

    void answeredClient() {
        sendQueue.sentToClients(CLIENT_BYTES_PER_ACTION);
    }

    /**
     * What the next event may carry. Its last item may overdraw this, so that a long post gets through. However weak the
     * link seems, some room is left: if every link is congested, only carrying ends the jam.
     */
    long roomBytes() {
        double share = PAYLOAD_SHARE * Math.max(link.share(), COMFORTABLE_SHARE);
        long savedBytes = (long) payloadBytes.refill(clock.nowMillis(), perSecond(share), 1 + 1.5 * perEvent(share));
        if (hasBacklog && lateShare() == 0) {
            return savedBytes - aheadBytes;
        }
        return Math.min(savedBytes, 1 + perEvent(inTime(hasBacklog ? fullShare() : evenShare()))) - aheadBytes;
    }

    void spend(long bytes) {
        payloadBytes.spend(bytes);
        spentMillis = clock.nowMillis();
        keptBytes = 0;
        forgetAhead();
    }

    boolean isWorthAnInstalment(long bytes) {
        return bytes >= perSecond(1) * Integer.getInteger("w", 4) / 1000;
    }

    void sentAhead(int bytes) {
        aheadBytes += bytes;
        keptBytes = 0;
    }

    int aheadBytes() {
        return aheadBytes;
    }

    void forgetAhead() {
        aheadBytes = 0;
    }

    /** What an event is filled to by choice. */
    long comfortableBytes() {
        return perEvent(inTime(ownPart(comfortableShare()))) - aheadBytes;
    }

    long comfortableBytesOfPeer() {
        return perEvent(comfortableShare());
    }

    /** What it is filled to for peers. A node whose link is weak takes nothing from them. */
    long hospitableBytes() {
        long evenBytes = perEvent(inTime(evenShare())) - (hasBacklog ? 0 : keptBytes);
        return link.share() < 0.5 ? 0 : Math.min(evenBytes, perEvent(ownPart((comfortableShare() + fullShare()) / 2))) - aheadBytes;
    }

    /** How much one peer may have carried a second time. */
    double repeatBytesPerSecond() {
        return perSecond(COMFORTABLE_SHARE) / listeners;
    }

    long batchBytes() {
        return Math.clamp(perEvent(COMFORTABLE_SHARE) / 4, 1, ForwardBatch.FULL_BYTES);
    }

    boolean isFull(double loadBytesPerSecond) {
        return loadBytesPerSecond >= perSecond(Math.min(fullShare(), evenShare() / FULLEST_TIMES_COMFORTABLE));
    }

    /** How long an event takes to reach its last peer, from a node with this load. */
    double delayMillis(double loadBytesPerSecond) {
        return eventMillis() * loadBytesPerSecond / perSecond(1);
    }

    /** There is no point in forwarding to peers that are just as busy, so it is always somewhat above the mean. */
    private double comfortableShare() {
        double keptShare = Math.min(KEPT_SHARE, KEPT_UPLOAD_MILLIS / eventMillis());
        return Math.min(fullShare(), Math.max(fullness() * fullShare(), keptShare));
    }

    /** Of the link, with every event full. In long rounds that is bounded by what one event may hold. */
    private double fullShare() {
        return Math.clamp(1000 * mostBytes / eventMillis() / perSecond(1), KEPT_SHARE, PAYLOAD_SHARE);
    }

    /** A node that steps late has that much less time to upload, if its event is to arrive with the others. */
    private double inTime(double share) {
        return Math.max(share * LATEST_NODES_PART, share - lateShare());
    }

    private double lateShare() {
        return tempo.lateMillis() / eventMillis();
    }

    /** With no seat to spare, a round lasts until its fullest event has come. If that grew with the round, long rounds would feed themselves. */
    private double evenShare() {
        return Math.max(
                HIDDEN_UPLOAD_MILLIS / eventMillis(),
                Math.max(COMFORTABLE_SHARE, FULLEST_TIMES_COMFORTABLE * comfortableShare()));
    }

    /** Above 1, the mean event is too full to have room for a busy node's actions. */
    double fullness() {
        double meanShare = networkBytes.perSecond(clock.nowMillis()) / (double) creators / perSecond(1);
        return (1 + COMFORTABLE_SHARE) * meanShare / fullShare();
    }

    /** Only this node can answer its clients, while any can carry their actions. So with more than most it carries less. */
    private double ownPart(double share) {
        double meanClientBytes = meanActionsPerSecond() * CLIENT_BYTES_PER_ACTION;
        double excess = sendQueue.clientShare() - meanClientBytes / (double) link.configuredBytesPerSecond();
        return Math.min(share * link.share(), PAYLOAD_SHARE * link.share() - excess);
    }

    /** A round that lasts longer than usual brings more actions, and has left the link idle for longer. A far longer one is a stall. */
    private long perEvent(double share) {
        long longestMillis = Math.clamp(2L * eventMillis(), LATE_MILLIS, SLOW_MILLIS);
        long millis = Math.max(eventMillis(), Math.min(clock.nowMillis() - spentMillis, longestMillis));
        return (long) (perSecond(share) * millis / 1000);
    }

    private double perSecond(double share) {
        return share * (double) link.configuredBytesPerSecond() / listeners / sendQueue.wireBytesPerPayloadByte();
    }
}
