package coop.tidewater.replica.sync;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Fetches certified blocks whenever peers have some that this node is not getting by itself. Each block raises the
 * graph's floor, so a node that was away follows blocks, keeps the gossip that it hears, and pulls the missed
 * events that the floor has not passed. From then on its own graph orders again, and the fetching stops by itself.
 *
 * <p>One peer gives only a share of its uplink, which at the peak is little more than the blocks grow by. So a node
 * that is far behind asks several peers at once, each for another stretch.
 */
public final class BlockSync {

    /** While shares give a certificate this often, peers that are a little ahead are no reason to fetch. */
    private static final int PATIENCE_MILLIS = 1_000;

    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int MAX_TIMEOUT_MILLIS = 5_000;

    /** An answer that is arriving at this rate is waited for. To ask another peer would be to fetch it twice. */
    private static final int MIN_BYTES_PER_MILLI = 1_000;

    /** Longer than a good answer takes at the peak, or a node would be for ever trying out the busy peers. */
    private static final int ASSUMED_FETCH_MILLIS = 600;

    private static final int SHUN_MILLIS = 5_000;
    private static final int SURVEY_MILLIS = 20;

    /** The ledger is given no more while it has this many certified blocks still to apply. */
    private static final int MAX_UNAPPLIED_BLOCKS = 32;

    private static final int MAX_ASKS = 8;
    private static final int MIN_ASKS = 3;

    /** Long blocks are asked for in fewer stretches, or they would queue on this node's link, ahead of its gossip. */
    private static final int MAX_ASKED_BYTES = 10 << 20;

    private static final int MAX_ASKS_PER_PEER = 2;
    private static final int MAX_BLOCKS_AHEAD = 4096;
    /** With this much waiting for its turn, only the very next block is asked for or taken. */
    private static final long MAX_ARRIVED_BYTES = 48 << 20;

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** How a peer has done as a source of blocks. */
    private static final class Source {
        /** Requests that it has not answered, in time or late. */
        long blocksOwed;

        /** How long it last took to answer one. */
        long fetchMillis = ASSUMED_FETCH_MILLIS;

        /** Those that it has failed since it last gave a genuine block. */
        long fetchesFailed;
    }

    private record Ask(Peer peer, int count, long millis, long dueMillis) {}

    private record Arrival(Peer peer, Block block) {}

    private final Context context;
    private final Certifier certifier;
    /** By the first height of each stretch. */
    private final NavigableMap<Long, Ask> asks = new TreeMap<>();
    /** By height, and not checked yet. */
    private final NavigableMap<Long, Arrival> arrivals = new TreeMap<>();

    private final Map<Integer, Source> sources = new HashMap<>();
    private final Slices slices = new Slices(this::isAwaited);

    private long arrivedBytes;
    private double usualBlockBytes = Message.Blocks.TARGET_BYTES / 4.0;
    private long surveyedMillis = -SURVEY_MILLIS;
    private long honestHeight = -1;
    /** Where the network stood when this node started. */
    private long startingLine = UNKNOWN;

    public BlockSync(Context context, Certifier certifier) {
        this.context = context;
        this.certifier = certifier;
    }

    public boolean isCurrent() {
        return honestHeight >= 0
                && certifier.certified().height() >= startingLine
                && !certifier.isSuspended()
                && lagBlocks() <= Peers.MAX_CURRENT_LAG_BLOCKS;
    }

    /** Whether the peers still hold the events of every round that this node lacks. If not, only blocks can help it. */
    public boolean isNear() {
        int depth = context.settings().rulesOf(certifier.roster()).depth();
        return isCurrent() && honestHeight - certifier.nextHeight() < depth;
    }

    /**
     * A node cannot tell whether its disk is old, so after each start it is allowed no lag until it has caught up once. Nor is
     * the word of a few peers enough, since one that is stale itself would set the line. The line only ever falls: it must not
     * run ahead of the node, nor stay at a block that a loss of power has taken from the peers.
     */
    private void survey() {
        honestHeight = context.peers().honestHeight();
        if (honestHeight >= 0 && context.peers().haveEnoughClaimedAHeight()) {
            startingLine = Math.min(startingLine, honestHeight);
        }
    }

    /** Whether it needs the link for blocks. */
    public boolean isBusy() {
        return !certifier.isSuspended() && lagBlocks() > MAX_ASKS;
    }

    /** Roughly how far this node is behind an honest peer. */
    public long lagMillis() {
        return (long) Math.ceil(Math.max(0, lagBlocks()) * certifier.usualMillis());
    }

    public long lagBlocks() {
        return honestHeight - certifier.certified().height();
    }

    public Optional<String> waitingFor() {
        if (honestHeight < 0 || startingLine == UNKNOWN) {
            return Optional.of("more peers to answer");
        }
        return isCurrent()
                ? Optional.empty()
                : Optional.of("%d certified blocks that it missed: about %d MB to go"
                        .formatted(lagBlocks(), (long) (lagBlocks() * usualBlockBytes / 1e6)));
    }

    public void tick() {
        long now = context.nowMillis();
        handOver();
        if (now - surveyedMillis < SURVEY_MILLIS) {
            return;
        }
        surveyedMillis = now;
        survey();
        for (Ask ask : List.copyOf(asks.values())) {
            if (!ask.peer.isConnected() || now > ask.dueMillis) {
                shun(ask.peer);
            }
        }
        fetchIfBehind();
    }

    private void fetchIfBehind() {
        boolean isKeepingUp = context.nowMillis() - certifier.selfCertifiedMillis() < PATIENCE_MILLIS
                && isNear()
                && !context.peers().haveMovedOn();
        long next = certifier.nextUncertifiedHeight();
        // One peer's claim is enough to ask for the next: it may be the only honest node that holds the certificate.
        long last = arrivedBytes > MAX_ARRIVED_BYTES ? next : Math.clamp(honestHeight, next, next + MAX_BLOCKS_AHEAD);
        if (isKeepingUp || certifier.isSuspended()) {
            return;
        }
        int maxAsks = Math.clamp((long) (MAX_ASKED_BYTES / usualBlockBytes), MIN_ASKS, MAX_ASKS);
        long height = firstUnaskedFrom(next);
        while (height <= last && (height == next || asks.size() < maxAsks) && ask(height)) {
            height = firstUnaskedFrom(height);
        }
    }

    private long firstUnaskedFrom(long from) {
        long height = from;
        while (true) {
            Map.Entry<Long, Ask> before = asks.floorEntry(height);
            if (before != null && height < before.getKey() + before.getValue().count) {
                height = before.getKey() + before.getValue().count;
            } else if (arrivals.containsKey(height)) {
                height++;
            } else {
                return height;
            }
        }
    }

    private boolean ask(long height) {
        long now = context.nowMillis();
        Peer peer = context.peers()
                .choose(
                        any -> any.height() >= height && !any.isShunned(now) && asksOf(any) < MAX_ASKS_PER_PEER,
                        this::cost);
        if (peer == null) {
            return false;
        }
        long count =
                Math.clamp((long) (Message.Blocks.TARGET_BYTES / 2.0 / usualBlockBytes), 1, Message.Blocks.MAX_BLOCKS);
        for (Long taken : Arrays.asList(asks.higherKey(height), arrivals.higherKey(height))) {
            count = taken == null ? count : Math.min(count, taken - height);
        }
        asks.put(height, new Ask(peer, (int) count, now, now + TIMEOUT_MILLIS));
        sourceOf(peer).blocksOwed++;
        context.effects().send(peer.id, new Message.Fetch(height, certifier.nextHeight(), (int) count));
        return true;
    }

    /** By what it has delivered, never by how near it seems: liars could then keep every request among themselves. */
    private double cost(Peer peer) {
        Source source = sourceOf(peer);
        return (source.fetchMillis + 1.0 + source.fetchesFailed * TIMEOUT_MILLIS) * (asksOf(peer) + 1);
    }

    private Source sourceOf(Peer peer) {
        return sources.computeIfAbsent(peer.id, _ -> new Source());
    }

    private long asksOf(Peer peer) {
        return asks.values().stream().filter(ask -> ask.peer == peer).count();
    }

    private boolean isAwaited(int peer) {
        return asksOf(context.peers().get(peer)) > 0;
    }

    public void disconnected(int peer) {
        slices.forget(peer);
    }

    public void receive(int from, Message.Slice slice) {
        Peer peer = context.peers().get(from);
        if (sourceOf(peer).blocksOwed > 0) {
            slices.keep(from, slice);
            asks.replaceAll((_, ask) -> ask.peer == peer ? extended(ask, slice.bytes().length) : ask);
        }
    }

    /** Not without end, since a slice may be junk. */
    private static Ask extended(Ask ask, int bytes) {
        long dueMillis = Math.min(ask.dueMillis + bytes / MIN_BYTES_PER_MILLI, ask.millis + MAX_TIMEOUT_MILLIS);
        return new Ask(ask.peer, ask.count, ask.millis, dueMillis);
    }

    /** An answer that comes late is still taken, or a thin link could never catch up. */
    public void receive(int from, Message.Blocks ending) {
        Message.Blocks answer = slices.join(from, ending);
        Peer peer = context.peers().get(from);
        if (sourceOf(peer).blocksOwed == 0) {
            return;
        }
        sourceOf(peer).blocksOwed--;
        if (answer.blocks().isEmpty()) {
            shun(peer);
            return;
        }
        long first = answer.blocks().getFirst().header().height();
        Ask ask = asks.get(first);
        if (ask != null && ask.peer == peer) {
            asks.remove(first);
            sourceOf(peer).fetchMillis = context.nowMillis() - ask.millis;
            usualBlockBytes += ((double) answer.sizeBytes() / answer.blocks().size() - usualBlockBytes) / 4;
        }
        answer.blocks().forEach(block -> keep(new Arrival(peer, block)));
        handOver();
        fetchIfBehind();
    }

    private void keep(Arrival arrival) {
        long ahead = arrival.block.header().height() - certifier.nextUncertifiedHeight();
        boolean fits = ahead == 0 || arrivedBytes + arrival.block.body().length <= 2 * MAX_ARRIVED_BYTES;
        if (ahead >= 0
                && ahead <= MAX_BLOCKS_AHEAD
                && fits
                && arrivals.putIfAbsent(arrival.block.header().height(), arrival) == null) {
            arrivedBytes += arrival.block.body().length;
        }
    }

    private void handOver() {
        while (!arrivals.isEmpty() && !certifier.isSuspended()) {
            long next = certifier.nextUncertifiedHeight();
            long unapplied = next - 1 - certifier.certified().height();
            Arrival first = arrivals.firstEntry().getValue();
            BlockHeader header = first.block.header();
            // The roster for a block of the next epoch is known only once the blocks before it are applied.
            boolean isEarly = unapplied >= MAX_UNAPPLIED_BLOCKS
                    || (unapplied > 0 && header.epoch() != certifier.roster().epoch());
            if (header.height() > next || (header.height() == next && isEarly)) {
                return;
            }
            drop(header.height());
            if (header.height() < next) {
                continue;
            }
            if (certifier.fetched(first.block)) {
                sourceOf(first.peer).fetchesFailed = 0;
            } else {
                context.counters().add(Mark.BLOCKS_REJECTED);
                shun(first.peer);
                List.copyOf(arrivals.values()).stream()
                        .filter(other -> other.peer == first.peer)
                        .forEach(other -> drop(other.block.header().height()));
            }
        }
    }

    private void drop(long height) {
        arrivedBytes -= Objects.requireNonNull(arrivals.remove(height)).block.body().length;
    }

    private void shun(Peer peer) {
        sourceOf(peer).fetchesFailed++;
        peer.shunUntil(context.nowMillis() + SHUN_MILLIS);
        asks.values().removeIf(ask -> ask.peer == peer);
    }
}
