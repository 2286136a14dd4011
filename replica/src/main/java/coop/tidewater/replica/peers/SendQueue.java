package coop.tidewater.replica.peers;

import static coop.tidewater.replica.Tuning.BURST_MILLIS;
import static coop.tidewater.replica.Tuning.BUSY_LINK_SHARE;
import static coop.tidewater.replica.Tuning.MIN_SPARE_SHARE;
import static coop.tidewater.replica.Tuning.PUSH_BURST_MILLIS;

import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that goes to peers goes through here. What a round may be waiting for is sent at once. What helps only a node that
 * is behind waits for the part of the link that the rest leaves, so neither a crowd nor a greedy peer slows this node's gossip.
 */
public final class SendQueue {
    /** What can wait. The lanes get equal bytes, so a flood in one does not starve the others. */
    public enum Lane {
        OLD_EVENTS,
        /** The same, for peers that have made no event since they linked. */
        RETURNS,
        BLOCKS,
        CHUNKS,
        PAGES,
        SKIPPED_BLOCKS,
        CHAINS,
        CELLS,
        /** Shards that are rebuilt for a peer. */
        REBUILDS
    }

    private record Waiting(int peer, Message message) {}

    private static final class LaneQueue {
        final Queue<Waiting> messages = new ArrayDeque<>();
        long bytes;

        /** The lane that has sent least goes next. One that was idle has saved nothing up. */
        long sentBytes;
    }

    private final Effects effects;
    private final Clock clock;
    private final LinkEstimate link;
    private final Rate urgentBytes = new Rate();
    private final Rate clientBytes = new Rate();
    private final Rate pushedPayloadBytes = new Rate();
    private final Rate omittedBytes = new Rate();
    private final TokenBucket spareBytes = new TokenBucket();
    private final List<LaneQueue> queues =
            Stream.generate(LaneQueue::new).limit(Lane.values().length).toList();

    /** This node's newest event, and the peers that are still to get it. */
    private List<Message> pushed = List.of();

    private int[] unpushed = {};
    private IntPredicate knowsKeys = _ -> true;
    private double meanPushedBytes;
    private double wireBytesPerPayloadByte = 1;
    private long pushes;
    private double mostSpareShare = 1;

    /** When the link will have sent the pushes that it has been given. */
    private double pushedUntilMillis;

    public SendQueue(Effects effects, Clock clock) {
        this.effects = effects;
        this.clock = clock;
        this.link = new LinkEstimate(clock);
    }

    public LinkEstimate link() {
        return link;
    }

    void send(int peer, Message message) {
        urgentBytes.add(clock.nowMillis(), message.sizeBytes());
        effects.send(peer, message);
    }

    void broadcast(int[] peers, Message message) {
        urgentBytes.add(clock.nowMillis(), peers.length * message.wireBytes());
        effects.broadcast(peers, message);
    }

    /**
     * An event takes tens or hundreds of milliseconds to upload, and TCP paces each connection only by itself. So beyond a first burst,
     * peers get it as the link falls free. Or the link's queue would overflow, and a share or a repair would wait behind all the
     * copies. The next event ends that wait.
     *
     * @param keyKnowers the others get an event with the keys that it omits
     */
    public void push(int[] prompt, int[] later, List<Message> messages, IntPredicate keyKnowers) {
        pushTo(unpushed.length);
        pushes++;
        pushed = messages;
        unpushed = IntStream.concat(Arrays.stream(prompt), Arrays.stream(later)).toArray();
        knowsKeys = keyKnowers;
        weighPush();
        pushTo((int) Math.min(prompt.length, 1 + PUSH_BURST_MILLIS / millisPerCopy()));
    }

    private void weighPush() {
        long keyKnowers = Arrays.stream(unpushed).filter(knowsKeys).count();
        meanPushedBytes = 0;
        for (Message message : pushed) {
            long omitted = keyKnowers * (message.sizeBytes() - message.wireBytes());
            meanPushedBytes += (double) message.sizeBytes() - (double) omitted / Math.max(1, unpushed.length);
            if (message instanceof CompactEvent event) {
                pushedPayloadBytes.add(
                        clock.nowMillis(),
                        (long) unpushed.length * event.payload().sizeBytes());
                omittedBytes.add(clock.nowMillis(), omitted);
            }
        }
        wireBytesPerPayloadByte =
                1 - omittedBytes.perSecond(clock.nowMillis()) / (1 + pushedPayloadBytes.perSecond(clock.nowMillis()));
    }

    /** What a byte of this node's payloads has lately taken of the link, for each peer. */
    public double wireBytesPerPayloadByte() {
        return wireBytesPerPayloadByte;
    }

    /** How many of its own events this node has sent. */
    public long pushes() {
        return pushes;
    }

    private void pushTo(int peerCount) {
        int[] peers = Arrays.copyOf(unpushed, Math.min(peerCount, unpushed.length));
        unpushed = Arrays.copyOfRange(unpushed, peers.length, unpushed.length);
        if (peers.length > 0) {
            pushed.forEach(message -> pushEachItsForm(peers, message));
            pushedUntilMillis =
                    Math.max(pushedUntilMillis, (double) clock.nowMillis()) + peers.length * millisPerCopy();
        }
    }

    private void pushEachItsForm(int[] peers, Message message) {
        if (message instanceof CompactEvent event
                && event.omitsKeys()
                && !Arrays.stream(peers).allMatch(knowsKeys)) {
            broadcast(Arrays.stream(peers).filter(knowsKeys).toArray(), event);
            broadcast(Arrays.stream(peers).filter(knowsKeys.negate()).toArray(), event.withKeys());
        } else {
            broadcast(peers, message);
        }
    }

    private double millisPerCopy() {
        return 1000.0 * meanPushedBytes / link.configuredBytesPerSecond();
    }

    /** Answers to clients share the link, though they do not pass through here. */
    public void sentToClients(long bytes) {
        clientBytes.add(clock.nowMillis(), bytes);
    }

    /** The caller bounds what waits, by {@link #waitingBytes}. */
    public void sendLater(Lane lane, int peer, Message message) {
        queueOf(lane).messages.add(new Waiting(peer, message));
        queueOf(lane).bytes += message.sizeBytes();
    }

    public long waitingBytes(Lane lane) {
        return queueOf(lane).bytes;
    }

    /** An answer must not reach the peer's next link, where nobody has asked for it. */
    public void disconnected(int peer) {
        for (LaneQueue queue : queues) {
            queue.messages.removeIf(waiting -> waiting.peer == peer);
            queue.bytes = queue.messages.stream()
                    .mapToLong(waiting -> waiting.message.sizeBytes())
                    .sum();
        }
    }

    /** They are of no use to a peer once this node has left their epoch: it needs the blocks. */
    public void dropOldEvents() {
        for (Lane lane : List.of(Lane.OLD_EVENTS, Lane.RETURNS)) {
            queueOf(lane).messages.clear();
            queueOf(lane).bytes = 0;
        }
    }

    /** Of the link, by all that was sent to peers at once. */
    public double urgentShare() {
        return shareOf(urgentBytes);
    }

    public double clientShare() {
        return shareOf(clientBytes);
    }

    /** Of the link, for all that can wait. */
    public void limitSpareShareTo(double share) {
        mostSpareShare = share;
    }

    public double spareBytesPerSecond() {
        // A node with very many clients has those of a peer that is down, and is relieved only once that has caught up.
        double clientShare = Math.min(shareOf(clientBytes), (BUSY_LINK_SHARE - MIN_SPARE_SHARE) / 2);
        double usedShare = shareOf(urgentBytes) + clientShare;
        return Math.clamp(BUSY_LINK_SHARE - usedShare, MIN_SPARE_SHARE, mostSpareShare)
                * Math.max(MIN_SPARE_SHARE, link.share())
                * link.configuredBytesPerSecond();
    }

    private double shareOf(Rate bytes) {
        return bytes.perSecond(clock.nowMillis()) / link.configuredBytesPerSecond();
    }

    /** Sends what the link has room for, and returns when it will have more. */
    public long tick() {
        while (unpushed.length > 0 && pushedUntilMillis <= clock.nowMillis() + BURST_MILLIS) {
            pushTo(1 + (int) (BURST_MILLIS / 2.0 / millisPerCopy()));
        }
        return Math.min(
                sendWaiting(), unpushed.length > 0 ? (long) pushedUntilMillis - BURST_MILLIS + 1 : Long.MAX_VALUE);
    }

    private long sendWaiting() {
        for (LaneQueue next = nextLane(); next != null; next = nextLane()) {
            double perSecond = spareBytesPerSecond();
            double balance = spareBytes.refill(clock.nowMillis(), perSecond, perSecond * BURST_MILLIS / 1000);
            if (balance < 0) {
                return clock.nowMillis() + 1 + (long) (-balance * 1000 / perSecond);
            }
            sendNext(next);
        }
        return Long.MAX_VALUE;
    }

    private @Nullable LaneQueue nextLane() {
        LaneQueue next = null;
        for (LaneQueue queue : queues) {
            if (queue.bytes > 0 && (next == null || queue.sentBytes < next.sentBytes)) {
                next = queue;
            }
        }
        return next;
    }

    private void sendNext(LaneQueue queue) {
        queues.forEach(other -> other.sentBytes = Math.max(other.sentBytes, queue.sentBytes));
        Waiting next = queue.messages.remove();
        long bytes = next.message.sizeBytes();
        queue.bytes -= bytes;
        queue.sentBytes += bytes;
        spareBytes.spend(bytes);
        effects.send(next.peer, next.message);
    }

    private LaneQueue queueOf(Lane lane) {
        return queues.get(lane.ordinal());
    }
}
