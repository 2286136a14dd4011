package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.BURST_MILLIS;
import static coop.tidewater.replica.Tuning.BUSY_LINK_SHARE;
import static coop.tidewater.replica.Tuning.CANDIDATES;
import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;
import static coop.tidewater.replica.Tuning.DOWNLOADS_UNDER_WAY;
import static coop.tidewater.replica.Tuning.DOWNLOAD_BYTES_UNDER_WAY;
import static coop.tidewater.replica.Tuning.MIN_SPARE_SHARE;
import static coop.tidewater.replica.Tuning.SKIPPED_BYTES_UNDER_WAY;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SMOOTHING;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static coop.tidewater.replica.Tuning.UNCHECKED_BYTES;

import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Gets blocks, chunks and changes of roster from the peers' ledgers, from many at once: at the peak one peer can spare little
 * more than the blocks grow by. Together they take only what gossip leaves of this node's link.
 */
public final class Downloader {
    /** What is asked for in one of the peers' lanes. */
    private final class Line implements Fetcher.Budget {
        final Fetcher<Message.Request> fetcher = new Fetcher<>(
                new Fetcher.Policy(SLOW_MILLIS, 1, DOWNLOADS_PER_PEER),
                Downloader.this::holdersOf,
                this::ask,
                peers,
                peers::sources,
                clock);

        final Slices slices;
        final int underWayBytes;
        double usualBytes;

        Line(long roomBytes, int underWayBytes, long firstGuessBytes) {
            this.underWayBytes = underWayBytes;
            slices = new Slices(roomBytes, fetcher::awaits);
            usualBytes = (double) firstGuessBytes;
            fetcher.keepTo(this);
        }

        /** A repeat of a long answer takes the link from the first, which is only waiting its turn there. */
        @Override
        public long queueMillis(int tries) {
            double bytes = Math.min(fetcher.size() * usualBytes, DOWNLOAD_BYTES_UNDER_WAY);
            double leastPerSecond = 2 * MIN_SPARE_SHARE * peers.link().configuredBytesPerSecond();
            return (long) Math.min(STALL_MILLIS, tries * 1000 * bytes / (1 + leastPerSecond));
        }

        /** A repeat is charged too, since the first answer may still come. */
        private void ask(Peer peer, Message.Request request) {
            yieldTo((long) usualBytes);
            peers.send(peer.id, request);
        }

        void answered(int peer, Message.Request request, int bytes) {
            if (bytes == 0) {
                fetcher.refused(request, peer);
            } else {
                fetcher.received(request, peer);
                // Junk counts too, but a few honest answers undo it.
                usualBytes += (Math.min(bytes, DOWNLOAD_BYTES_UNDER_WAY) - usualBytes) / SMOOTHING;
            }
        }
    }

    private static final int USUAL_BLOCK_BYTES = DOWNLOAD_BYTES_UNDER_WAY / CANDIDATES;

    private final Peers peers;
    private final Clock clock;
    private final long blockRoomBytes;
    private final Map<Lane, Line> byLane = new EnumMap<>(Lane.class);

    /** Certificates and outlines. Among the blocks they would make those seem short, and hundreds would be asked for at once. */
    private final Line shortAnswers;

    private final List<Line> lines = new ArrayList<>();
    private final TokenBucket downlink = new TokenBucket();
    private boolean isHeldBack;
    private Predicate<Peer> epochSources = _ -> true;
    private BiPredicate<PieceId, Integer> mayHavePage = (_, _) -> true;
    private long snapshotHeight;

    /** @param blockRoomBytes for the blocks that are on their way. A longer one cannot be fetched, and is skipped by a snapshot */
    public Downloader(Peers peers, Clock clock, long blockRoomBytes) {
        this.peers = peers;
        this.clock = clock;
        this.blockRoomBytes = blockRoomBytes;
        this.shortAnswers =
                newLine(DOWNLOAD_BYTES_UNDER_WAY, DOWNLOAD_BYTES_UNDER_WAY, Message.Slice.MAX_BYTES / SMOOTHING);
    }

    /** The pieces that are wanted from now on are of the snapshot at that height. After a mass restart, many peers lack it too. */
    void takePiecesAt(long height) {
        snapshotHeight = height;
    }

    void takeEpochsFrom(Predicate<Peer> sources) {
        epochSources = sources;
    }

    void takePagesFrom(BiPredicate<PieceId, Integer> sources) {
        mayHavePage = sources;
    }

    private Predicate<Peer> holdersOf(Message.Request request) {
        return switch (request) {
            case Message.AskBlock block -> peer -> peer.height() >= block.height();
            case Message.AskSkipped block -> peer -> peer.height() >= block.height();
            case Message.AskChains chains -> peer -> peer.height() >= chains.lastHeight();
            case Message.AskEpochs epochs -> epochSources.and(peer -> peer.epoch() > epochs.fromEpoch());
            case Message.AskPiece piece
            when piece.id().kind() != PieceId.Kind.POSTS -> peer -> peer.height() >= snapshotHeight;
            case Message.AskPiece page -> peer -> mayHavePage.test(page.id(), peer.id);
            case Message.AskOffer _, Message.AskAddresses _, Message.AskHistory _ -> _ -> true;
        };
    }

    private Line lineOf(Message.Request request) {
        if (request instanceof Message.AskBlock block && !block.withBody()) {
            return shortAnswers;
        }
        return byLane.computeIfAbsent(SyncServer.laneOf(request), lane -> switch (lane) {
            case BLOCKS -> newLine(blockRoomBytes, DOWNLOAD_BYTES_UNDER_WAY, USUAL_BLOCK_BYTES);
            case SKIPPED_BLOCKS -> newLine(UNCHECKED_BYTES, SKIPPED_BYTES_UNDER_WAY, USUAL_BLOCK_BYTES);
            default -> newLine(UNCHECKED_BYTES, DOWNLOAD_BYTES_UNDER_WAY, Message.Slice.MAX_BYTES);
        });
    }

    private Line newLine(long roomBytes, int underWayBytes, long firstGuessBytes) {
        lines.add(new Line(roomBytes, underWayBytes, firstGuessBytes));
        return lines.getLast();
    }

    /** Asks until it is answered or cancelled, however busy the link is. */
    void want(Message.Request request, long delayMillis) {
        Line line = lineOf(request);
        if (!line.fetcher.wants(request)) {
            line.fetcher.want(request, delayMillis);
            line.fetcher.tick();
        }
    }

    /** The same if there is room for it. However busy the link, there is for two, and for as many as fit in a slice. */
    boolean wantIfRoom(Message.Request request) {
        Line line = lineOf(request);
        int underWay = line.fetcher.size();
        double bytes = underWay * line.usualBytes;
        if (underWay >= 2 && !line.fetcher.wants(request)) {
            if (underWay >= DOWNLOADS_UNDER_WAY || bytes >= line.underWayBytes || !line.fetcher.hasRoomFor(request)) {
                return false;
            }
            if (bytes >= Message.Slice.MAX_BYTES && balance() <= 0) {
                isHeldBack = true;
                return false;
            }
        }
        want(request, 0);
        return true;
    }

    void cancelIf(Predicate<Message.Request> isNeedless) {
        lines.forEach(line -> line.fetcher.cancelIf(isNeedless));
    }

    /** These bytes take their part of the link. The debt is a second's worth at most. */
    public void yieldTo(long bytes) {
        if (balance() > -peers.link().configuredBytesPerSecond()) {
            downlink.spend(bytes);
        }
    }

    /** Whether nothing is wanted here, and gossip leaves some of the link. */
    boolean leavesRoom() {
        return isIdle() && balance() > 0 && !peers.link().isCongested();
    }

    /** So many bytes are about to come for a repair. They hold up no download that is under way. */
    void leave(long bytes) {
        if (isIdle()) {
            yieldTo(bytes);
        }
    }

    private boolean isIdle() {
        return lines.stream().allMatch(line -> line.fetcher.size() == 0);
    }

    private double balance() {
        double perSecond = (BUSY_LINK_SHARE + MIN_SPARE_SHARE) * peers.link().configuredBytesPerSecond();
        return downlink.refill(clock.nowMillis(), perSecond, perSecond * SWEEP_MILLIS / 1000);
    }

    /** The answer that this slice ends, if the peer owed one and has not refused. It is then no longer wanted. */
    public Optional<byte[]> receive(int peer, Message.Slice slice) {
        if (slice.request() instanceof Message.AskOffer) {
            // Offers are short, and asked of everyone.
            return Optional.of(slice.bytes());
        }
        Line line = lineOf(slice.request());
        Optional<byte[]> answer =
                line.fetcher.isOwedAnAnswerBy(peer) ? line.slices.join(peer, slice) : Optional.empty();
        answer.ifPresent(bytes -> line.answered(peer, slice.request(), bytes.length));
        return answer.filter(bytes -> bytes.length > 0);
    }

    public void report(int peer, Offence offence) {
        peers.reputation().report(peer, offence);
    }

    public void disconnected(int peer) {
        for (Line line : lines) {
            line.slices.forget(peer);
            line.fetcher.disconnected(peer);
        }
    }

    /** Returns when to call again. */
    public long tick() {
        long dueMillis = isHeldBack ? clock.nowMillis() + BURST_MILLIS : Long.MAX_VALUE;
        isHeldBack = false;
        for (Line line : lines) {
            dueMillis = Math.min(dueMillis, line.fetcher.tick());
        }
        return dueMillis;
    }
}
