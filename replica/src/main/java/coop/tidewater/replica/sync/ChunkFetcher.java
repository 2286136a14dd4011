package coop.tidewater.replica.sync;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Fetches the pieces that the ledger lacks, from many peers at once. A peer is asked for more as it delivers. What one
 * forges, withholds or is slow with goes to another. The pieces get only what events and blocks leave of the link.
 */
public final class ChunkFetcher {
    static final int MAX_ASKED_PER_PEER = 32;

    /** Asked, or waiting to be checked. */
    private static final int MAX_UNDER_WAY = 192;
    /** So many may be under way however busy the link is. */
    private static final int MIN_UNDER_WAY = 2;

    private static final double SHARE_OF_DOWNLINK = 0.9;
    private static final int BURST_MILLIS = 50;
    private static final int USUAL_PIECE_BYTES = 64 << 10;

    private static final int TIMEOUT_MILLIS = 3_000;
    /** For a piece that holds up everything: an urgent one, or one of the last. */
    private static final int SHORT_TIMEOUT_MILLIS = 800;

    private static final int REST_WHEN_LACKING_MILLIS = 250;
    private static final int REST_WHEN_SLOW_MILLIS = 3_000;
    private static final int REST_WHEN_LYING_MILLIS = 60_000;

    private static final class Source {
        int asked;
        int window = 1;
        /** Also counts those that were given up on: a late piece is still taken, or a thin link would never get one. */
        long unanswered;

        long restsUntilMillis;

        /** Since it last gave a genuine piece. */
        long failures;
    }

    private record Ask(int peer, long millis) {}

    private final Context context;
    private final double bytesPerSecond;
    private final TokenBucket downlink = new TokenBucket();
    private final Map<Integer, Source> sources = new HashMap<>();
    private final SequencedSet<PieceId> unasked = new LinkedHashSet<>();
    private final Set<PieceId> urgent = new HashSet<>();
    private final Map<PieceId, Ask> asked = new LinkedHashMap<>();
    private int unchecked;
    private double usualBytes = USUAL_PIECE_BYTES;

    private int piecesLeft;
    private long keptPieces;
    private long keptBytes;
    private long beganMillis;

    public ChunkFetcher(Context context, long downlinkBytesPerSecond) {
        this.context = context;
        this.bytesPerSecond = SHARE_OF_DOWNLINK * downlinkBytesPerSecond;
    }

    public void need(Shortfall shortfall) {
        if (shortfall.isAfresh()) {
            unasked.clear();
            urgent.clear();
            asked.clear();
            sources.values().forEach(source -> source.asked = 0);
            keptPieces = 0;
            keptBytes = 0;
            beganMillis = context.nowMillis();
        }
        piecesLeft = shortfall.piecesLeft();
        unasked.addAll(shortfall.pieces());
        urgent.addAll(shortfall.urgent());
        shortfall.urgent().stream().filter(id -> !asked.containsKey(id)).forEach(unasked::addFirst);
    }

    /** Something else has come in over the link. */
    public void yieldTo(long bytes) {
        if (piecesLeft > 0 && balance() > -bytesPerSecond) {
            downlink.spend(bytes);
        }
    }

    public void receive(int peer, Message.Piece piece) {
        Source source = sourceOf(peer);
        if (source.unanswered == 0) {
            return;
        }
        source.unanswered--;
        Ask ask = asked.get(piece.id());
        boolean isOnTime = ask != null && ask.peer == peer;
        if (isOnTime) {
            release(piece.id());
        }
        if (piece.bytes().length == 0) {
            rest(source, REST_WHEN_LACKING_MILLIS);
            if (isOnTime) {
                askAgain(piece.id());
            }
        } else if (isOnTime || ask != null || unasked.contains(piece.id())) {
            source.window = Math.min(MAX_ASKED_PER_PEER, source.window + (isOnTime ? 1 : 0));
            unchecked++;
            context.effects().keep(peer, piece);
        }
    }

    public void checked(int peer, Message.Piece piece, Delivery delivery) {
        unchecked--;
        PieceId id = piece.id();
        if (delivery == Delivery.FORGED) {
            context.counters().add(Mark.PIECES_FORGED);
            rest(sourceOf(peer), REST_WHEN_LYING_MILLIS);
            if (!asked.containsKey(id)) {
                askAgain(id);
            }
            return;
        }
        unasked.remove(id);
        urgent.remove(id);
        release(id);
        if (delivery == Delivery.KEPT) {
            sourceOf(peer).failures = 0;
            context.counters().add(Mark.PIECES_KEPT);
            context.counters().add(Mark.PIECE_BYTES_KEPT, piece.sizeBytes());
            usualBytes += (piece.sizeBytes() - usualBytes) / 8;
            keptBytes += piece.sizeBytes();
            keptPieces++;
            piecesLeft--;
        }
    }

    /** @param givesWay whether blocks are more pressing, so that only a trickle of pieces is to be fetched */
    public void tick(boolean givesWay) {
        if (!asked.isEmpty()) {
            giveUpOnLate();
        }
        while (!unasked.isEmpty() && hasRoomFor(unasked.getFirst(), givesWay)) {
            Peer peer = context.peers().choose(this::isFit, this::cost);
            if (peer == null) {
                return;
            }
            ask(peer.id, unasked.removeFirst());
        }
    }

    private void giveUpOnLate() {
        boolean isEnding = unasked.isEmpty() && piecesLeft <= asked.size() + unchecked;
        for (Map.Entry<PieceId, Ask> entry : List.copyOf(asked.entrySet())) {
            Ask ask = entry.getValue();
            int timeoutMillis = isEnding || urgent.contains(entry.getKey()) ? SHORT_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
            if (context.nowMillis() - ask.millis > timeoutMillis
                    || !context.peers().isConnected(ask.peer)) {
                context.counters().add(Mark.PIECES_LATE);
                rest(sourceOf(ask.peer), Math.min(timeoutMillis, REST_WHEN_SLOW_MILLIS));
                release(entry.getKey());
                askAgain(entry.getKey());
            }
        }
    }

    private boolean hasRoomFor(PieceId id, boolean givesWay) {
        int underWay = asked.size() + unchecked;
        return underWay < MIN_UNDER_WAY
                || urgent.contains(id)
                || (!givesWay && underWay < MAX_UNDER_WAY && balance() > 0);
    }

    private double balance() {
        return downlink.refill(context.nowMillis(), bytesPerSecond, bytesPerSecond * BURST_MILLIS / 1000);
    }

    private boolean isFit(Peer peer) {
        Source source = sourceOf(peer.id);
        return source.asked < source.window && source.restsUntilMillis <= context.nowMillis();
    }

    /**
     * Proven peers come first, the nearest until they have their hands full; then untried ones, and those that failed
     * last. Seeming near earns nothing by itself, or a few liars could take turns to withhold one piece for ever.
     */
    private double cost(Peer peer) {
        Source source = sourceOf(peer.id);
        return source.window == 1
                ? (source.failures + 1.0) * TIMEOUT_MILLIS
                : (peer.roundTripMillis() + 1.0) * (source.asked + 1) / source.window;
    }

    private void ask(int peer, PieceId id) {
        sourceOf(peer).asked++;
        sourceOf(peer).unanswered++;
        asked.put(id, new Ask(peer, context.nowMillis()));
        yieldTo((long) usualBytes);
        context.effects().send(peer, new Message.AskPiece(id));
    }

    private void release(PieceId id) {
        Ask ask = asked.remove(id);
        if (ask != null) {
            sourceOf(ask.peer).asked--;
        }
    }

    private void askAgain(PieceId id) {
        if (urgent.contains(id)) {
            unasked.addFirst(id);
        } else {
            unasked.addLast(id);
        }
    }

    private void rest(Source source, int millis) {
        source.window = 1;
        source.failures++;
        source.restsUntilMillis = Math.max(source.restsUntilMillis, context.nowMillis() + millis);
    }

    private Source sourceOf(int peer) {
        return sources.computeIfAbsent(peer, _ -> new Source());
    }

    /** Empty if nothing is lacking. */
    public Optional<String> progress() {
        if (piecesLeft <= 0) {
            return Optional.empty();
        }
        String amounts = "%d MB fetched, about %d MB to go"
                .formatted(keptBytes / 1_000_000, (long) (piecesLeft * usualBytes / 1e6));
        long seconds = Math.ceilDiv((context.nowMillis() - beganMillis) * piecesLeft, 1000 * Math.max(1, keptPieces));
        return Optional.of(keptPieces < MAX_ASKED_PER_PEER ? amounts : amounts + " in " + seconds + " s");
    }
}
