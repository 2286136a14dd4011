package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.BLOCKS_AHEAD;
import static coop.tidewater.replica.Tuning.BLOCK_BYTES_UNDER_WAY;
import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SMOOTHING;
import static coop.tidewater.replica.Tuning.STRETCHES_UNDER_WAY;
import static coop.tidewater.replica.Tuning.UNCHECKED_BYTES;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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
    private record Arrival(int peer, Block block) {}

    private final Certifier certifier;
    private final ReplicaSettings settings;
    private final Peers peers;
    private final SendQueue sendQueue;
    private final Clock clock;
    private final Counters counters;

    /** Its items are the first heights of the {@link #stretches}. */
    private final Fetcher<Long> fetcher;

    /** How many blocks are wanted from each first height on. */
    private final NavigableMap<Long, Integer> stretches = new TreeMap<>();

    /** By height, and not checked yet. */
    private final NavigableMap<Long, Arrival> arrivals = new TreeMap<>();

    private final Slices slices;
    private long arrivedBytes;
    private double usualBlockBytes = Message.Blocks.TARGET_BYTES / 4.0;
    private long honestHeight = -1;

    /** Where the network stood when this node started. */
    private OptionalLong startingLine = OptionalLong.empty();

    public BlockSync(
            Certifier certifier,
            ReplicaSettings settings,
            Peers peers,
            SendQueue sendQueue,
            Clock clock,
            Counters counters) {
        this.certifier = certifier;
        this.settings = settings;
        this.peers = peers;
        this.sendQueue = sendQueue;
        this.clock = clock;
        this.counters = counters;
        this.fetcher = new Fetcher<>(
                new Fetcher.Policy(SLOW_MILLIS, 1, 2),
                height -> peer -> peer.height() >= height,
                this::ask,
                peers,
                clock);
        this.slices = new Slices(fetcher::awaits);
    }

    public boolean isCurrent() {
        return honestHeight >= 0
                && certifier.certified().height() >= startingLine.orElse(Long.MAX_VALUE)
                && !certifier.isSuspended()
                && lagBlocks() <= CURRENT_LAG_BLOCKS;
    }

    /** Whether the peers still hold the events of every round that this node lacks. If not, only blocks can help it. */
    public boolean isNear() {
        return isCurrent()
                && honestHeight - certifier.nextHeight()
                        < settings.rulesOf(certifier.roster()).depth();
    }

    /** Whether it needs the link for blocks. */
    public boolean isBusy() {
        return !certifier.isSuspended() && lagBlocks() > STRETCHES_UNDER_WAY;
    }

    /** How far this node is behind an honest peer. */
    public long lagBlocks() {
        return honestHeight - certifier.certified().height();
    }

    public Optional<String> waitingFor() {
        if (honestHeight < 0 || startingLine.isEmpty()) {
            return Optional.of("more peers to answer");
        }
        return isCurrent()
                ? Optional.empty()
                : Optional.of("%d certified blocks that it missed: about %d MB to go"
                        .formatted(lagBlocks(), (long) (lagBlocks() * usualBlockBytes / 1e6)));
    }

    /**
     * A node cannot tell whether its disk is old, so after each start it is allowed no lag until it has caught up once. Nor is
     * the word of a few peers enough, since one that is stale itself would set the line. The line only ever falls: it must not
     * run ahead of the node, nor stay at a block that a loss of power has taken from the peers.
     */
    public void sweep() {
        honestHeight = peers.honestHeight();
        if (honestHeight >= 0 && peers.haveEnoughClaimedAHeight()) {
            startingLine = OptionalLong.of(Math.min(startingLine.orElse(Long.MAX_VALUE), honestHeight));
        }
        wantWhatIsLacking();
    }

    public long tick() {
        if (handOver()) {
            wantWhatIsLacking();
        }
        return fetcher.tick();
    }

    private void wantWhatIsLacking() {
        long next = certifier.nextUncertifiedHeight();
        // While shares give certificates, peers that are a little ahead are no reason to fetch.
        boolean isKeepingUp =
                clock.nowMillis() - certifier.selfCertifiedMillis() < SLOW_MILLIS && isNear() && !peers.haveMovedOn();
        // One peer's claim is enough to ask for the next: it may be the only honest node that holds the certificate.
        boolean isNeeded = !isKeepingUp
                && !certifier.isSuspended()
                && peers.seated().stream().anyMatch(peer -> peer.height() >= next);
        stretches.entrySet().removeIf(stretch -> !isNeeded || stretch.getKey() + stretch.getValue() <= next);
        fetcher.cancelIf(height -> !stretches.containsKey(height));
        long last = arrivedBytes > UNCHECKED_BYTES / 2
                ? next
                : Math.clamp(honestHeight, next, next + (long) STRETCHES_UNDER_WAY * BLOCKS_AHEAD);
        int most = Math.clamp((long) (BLOCK_BYTES_UNDER_WAY / usualBlockBytes), 2, STRETCHES_UNDER_WAY);
        for (long height = firstUnwantedFrom(next);
                isNeeded && height <= last && (height == next || stretches.size() < most);
                height = firstUnwantedFrom(height)) {
            stretches.put(height, lengthOfStretchFrom(height));
            fetcher.want(height, 0);
        }
    }

    private long firstUnwantedFrom(long from) {
        long height = from;
        while (true) {
            Map.Entry<Long, Integer> before = stretches.floorEntry(height);
            if (before != null && height < before.getKey() + before.getValue()) {
                height = before.getKey() + before.getValue();
            } else if (arrivals.containsKey(height)) {
                height++;
            } else {
                return height;
            }
        }
    }

    private int lengthOfStretchFrom(long height) {
        long count =
                Math.clamp((long) (Message.Blocks.TARGET_BYTES / 2.0 / usualBlockBytes), 1, Message.Blocks.MAX_BLOCKS);
        for (Long taken : Arrays.asList(stretches.higherKey(height), arrivals.higherKey(height))) {
            count = taken == null ? count : Math.min(count, taken - height);
        }
        return (int) count;
    }

    private void ask(Peer peer, long height) {
        sendQueue.send(peer.id, new Message.Fetch(height, certifier.nextHeight(), stretches.getOrDefault(height, 1)));
    }

    public void disconnected(int peer) {
        slices.forget(peer);
        fetcher.disconnected(peer);
    }

    public void receive(int peer, Message.Slice slice) {
        if (fetcher.isOwedAnAnswerBy(peer)) {
            slices.keep(peer, slice);
        }
    }

    public void receive(int peer, Message.Blocks ending) {
        Message.Blocks answer = slices.join(peer, ending);
        if (!fetcher.isOwedAnAnswerBy(peer)) {
            return;
        }
        if (answer.blocks().isEmpty()) {
            fetcher.refusedAll(peer);
            return;
        }
        long first = answer.blocks().getFirst().header().height();
        fetcher.received(first, peer);
        Integer count = stretches.remove(first);
        if (count != null) {
            keep(peer, answer, first, count);
        }
        handOver();
        wantWhatIsLacking();
    }

    /** Only what was asked for: junk from further ahead would hold the room until its turn came. The next stretch needs no room. */
    private void keep(int peer, Message.Blocks answer, long first, int count) {
        boolean isNext = first <= certifier.nextUncertifiedHeight();
        for (Block block : answer.blocks()) {
            long height = block.header().height();
            if (height >= first
                    && height < first + count
                    && (isNext || arrivedBytes + block.body().length <= UNCHECKED_BYTES)
                    && arrivals.putIfAbsent(height, new Arrival(peer, block)) == null) {
                arrivedBytes += block.body().length;
            }
        }
    }

    /** Gives the certifier the blocks whose turn it is, and tells whether there were any. */
    private boolean handOver() {
        int before = arrivals.size();
        while (!arrivals.isEmpty() && !certifier.isSuspended()) {
            long next = certifier.nextUncertifiedHeight();
            long unapplied = next - 1 - certifier.certified().height();
            Arrival first = arrivals.firstEntry().getValue();
            BlockHeader header = first.block.header();
            // The roster for a block of the next epoch is known only once the blocks before it are applied.
            boolean isEarly = unapplied >= CURRENT_LAG_BLOCKS
                    || (unapplied > 0 && header.epoch() != certifier.roster().epoch());
            if (header.height() > next || (header.height() == next && isEarly)) {
                break;
            }
            drop(header.height());
            if (header.height() == next) {
                check(first);
            }
        }
        return arrivals.size() < before;
    }

    /** Only a block that has proved genuine tells how long blocks are, or one answer of junk would shorten all the stretches. */
    private void check(Arrival arrival) {
        boolean needsItsBody = arrival.block.header().height() == certifier.nextHeight();
        if (!certifier.fetched(arrival.block)) {
            counters.add(Mark.BLOCKS_REJECTED);
            peers.reputation().report(arrival.peer, Offence.FORGED_ANSWER);
            List.copyOf(arrivals.values()).stream()
                    .filter(other -> other.peer == arrival.peer)
                    .forEach(other -> drop(other.block.header().height()));
        } else if (needsItsBody) {
            usualBlockBytes += (Message.PACKET_BYTES + arrival.block.body().length - usualBlockBytes) / SMOOTHING;
        }
    }

    private void drop(long height) {
        arrivedBytes -= Objects.requireNonNull(arrivals.remove(height)).block.body().length;
    }
}
