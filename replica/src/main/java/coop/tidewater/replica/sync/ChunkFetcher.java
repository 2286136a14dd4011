package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.BURST_MILLIS;
import static coop.tidewater.replica.Tuning.BUSY_LINK_SHARE;
import static coop.tidewater.replica.Tuning.CHUNKS_PER_PEER;
import static coop.tidewater.replica.Tuning.CHUNKS_UNDER_WAY;
import static coop.tidewater.replica.Tuning.MIN_SPARE_SHARE;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.SMOOTHING;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/** Fetches the chunks of state that the ledger lacks, from many peers at once. They get only what events and blocks leave of the link. */
public final class ChunkFetcher {
    private final Peers peers;
    private final Effects effects;
    private final LinkEstimate link;
    private final Clock clock;
    private final Counters counters;
    private final Fetcher<PieceId> fetcher;
    private final TokenBucket downlink = new TokenBucket();
    private final SequencedSet<PieceId> unasked = new LinkedHashSet<>();

    /** Those that a block is waiting for. */
    private final Set<PieceId> urgent = new HashSet<>();

    /** Handed to the ledger, which has not said yet whether they are genuine. */
    private final Set<PieceId> unchecked = new HashSet<>();

    private double usualBytes = Message.Slice.MAX_BYTES;
    private int chunksLeft;
    private long keptChunks;
    private long keptBytes;
    private long beganMillis;

    public ChunkFetcher(Peers peers, SendQueue sendQueue, Effects effects, Clock clock, Counters counters) {
        this.peers = peers;
        this.effects = effects;
        this.link = sendQueue.link();
        this.clock = clock;
        this.counters = counters;
        this.fetcher = new Fetcher<>(
                new Fetcher.Policy(SLOW_MILLIS, 1, CHUNKS_PER_PEER),
                _ -> _ -> true,
                (peer, id) -> sendQueue.send(peer.id, new Message.AskPiece(id)),
                peers,
                clock);
    }

    public void need(Shortfall shortfall) {
        if (shortfall.isAfresh()) {
            unasked.clear();
            urgent.clear();
            unchecked.clear();
            fetcher.cancelIf(_ -> true);
            keptChunks = 0;
            keptBytes = 0;
            beganMillis = clock.nowMillis();
        }
        chunksLeft = shortfall.piecesLeft();
        unasked.addAll(shortfall.pieces());
        urgent.addAll(shortfall.urgent());
        shortfall.urgent().stream().filter(id -> !fetcher.wants(id)).forEach(unasked::addFirst);
    }

    /** Something else has come in over the link. */
    public void yieldTo(long bytes) {
        if (chunksLeft > 0 && balance() > -link.configuredBytesPerSecond()) {
            downlink.spend(bytes);
        }
    }

    public void disconnected(int peer) {
        fetcher.disconnected(peer);
    }

    public void receive(int peer, Message.Piece chunk) {
        if (!fetcher.isOwedAnAnswerBy(peer)) {
            return;
        }
        if (chunk.bytes().length == 0) {
            fetcher.refused(chunk.id(), peer);
            return;
        }
        // On a thin link the answer may be to a request for an earlier snapshot, which held the same chunk.
        boolean isWanted = fetcher.wants(chunk.id()) || unasked.remove(chunk.id());
        fetcher.received(chunk.id(), peer);
        if (isWanted) {
            unchecked.add(chunk.id());
            effects.keep(peer, chunk);
        }
    }

    public void checked(int peer, Message.Piece chunk, Delivery delivery) {
        PieceId id = chunk.id();
        boolean isStillLacking = unchecked.remove(id);
        if (delivery == Delivery.FORGED) {
            counters.add(Mark.PIECES_FORGED);
            peers.reputation().report(peer, Offence.FORGED_ANSWER);
            if (isStillLacking) {
                fetcher.want(id, 0);
            }
            return;
        }
        if (delivery == Delivery.STRIPPED && isStillLacking) {
            peers.reputation().report(peer, Offence.STRIPPED_PAGE);
            fetcher.want(id, SLOW_MILLIS);
            return;
        }
        if (isStillLacking || delivery == Delivery.KEPT) {
            unasked.remove(id);
            urgent.remove(id);
            fetcher.cancel(id);
        }
        if (delivery == Delivery.KEPT) {
            counters.add(Mark.PIECES_KEPT);
            counters.add(Mark.PIECE_BYTES_KEPT, chunk.sizeBytes());
            usualBytes += (chunk.sizeBytes() - usualBytes) / SMOOTHING;
            keptBytes += chunk.sizeBytes();
            keptChunks++;
            chunksLeft--;
        }
    }

    /** @param givesWay whether blocks are more pressing, so that only a trickle of chunks is to be fetched */
    public long tick(boolean givesWay) {
        while (!unasked.isEmpty() && hasRoomFor(unasked.getFirst(), givesWay)) {
            fetcher.want(unasked.removeFirst(), 0);
            yieldTo((long) usualBytes);
        }
        return Math.min(fetcher.tick(), unasked.isEmpty() ? Long.MAX_VALUE : clock.nowMillis() + BURST_MILLIS);
    }

    /** Two may be under way however busy the link is. */
    private boolean hasRoomFor(PieceId id, boolean givesWay) {
        int underWay = fetcher.size() + unchecked.size();
        return underWay < 2 || urgent.contains(id) || (!givesWay && underWay < CHUNKS_UNDER_WAY && balance() > 0);
    }

    private double balance() {
        double perSecond = (BUSY_LINK_SHARE + MIN_SPARE_SHARE) * link.configuredBytesPerSecond();
        return downlink.refill(clock.nowMillis(), perSecond, perSecond * SWEEP_MILLIS / 1000);
    }

    /** Empty if nothing is lacking. */
    public Optional<String> progress() {
        if (chunksLeft <= 0) {
            return Optional.empty();
        }
        String amounts = "%d MB fetched, about %d MB to go"
                .formatted(keptBytes / 1_000_000, (long) (chunksLeft * usualBytes / 1e6));
        long seconds = Math.ceilDiv((clock.nowMillis() - beganMillis) * chunksLeft, 1000 * Math.max(1, keptChunks));
        return Optional.of(keptChunks < CHUNKS_PER_PEER ? amounts : amounts + " in " + seconds + " s");
    }
}
