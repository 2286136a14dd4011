package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_PER_PEER;
import static coop.tidewater.replica.Tuning.DOWNLOADS_UNDER_WAY;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;

import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/** Has the chunks of state that the ledger lacks downloaded, and gives them to it to check. */
public final class ChunkFetcher {
    private final Downloader downloader;
    private final Effects effects;
    private final Clock clock;
    private final Counters counters;

    /** Those that a block is waiting for come first. */
    private final SequencedSet<PieceId> unasked = new LinkedHashSet<>();

    /** Asked for, and not yet found genuine. */
    private final Set<PieceId> underWay = new HashSet<>();

    /** For those of them that ask for texts, the seats that have answered without. */
    private final Map<PieceId, Set<Integer>> lackers = new HashMap<>();

    private List<PieceId> urgent = List.of();
    private int chunksLeft;
    private long keptChunks;
    private long keptBytes;
    private long beganMillis;
    private boolean isFetchingPosts;

    public ChunkFetcher(Downloader downloader, Effects effects, Clock clock, Counters counters) {
        this.downloader = downloader;
        this.effects = effects;
        this.clock = clock;
        this.counters = counters;
        downloader.takePagesFrom((id, seat) -> !isLackedBy(id, seat));
    }

    public void need(Shortfall shortfall) {
        if (shortfall.isAfresh()) {
            unasked.clear();
            underWay.clear();
            lackers.clear();
            downloader.cancelIf(Message.AskPiece.class::isInstance);
            keptChunks = 0;
            keptBytes = 0;
            isFetchingPosts = false;
            beganMillis = clock.nowMillis();
        }
        chunksLeft = shortfall.piecesLeft();
        unasked.addAll(shortfall.pieces());
        urgent = shortfall.urgent().isEmpty() && !shortfall.isAfresh() ? urgent : shortfall.urgent();
        shortfall.urgent().stream().filter(id -> !underWay.contains(id)).forEach(unasked::addFirst);
    }

    boolean isHoldingUpBlocks() {
        return urgent.stream().anyMatch(id -> underWay.contains(id) || unasked.contains(id));
    }

    /** On a thin link the answer may be to a request for an earlier snapshot, which held the same chunk. */
    public void receive(int peer, PieceId id, byte[] chunk) {
        if (underWay.contains(id) || (unasked.remove(id) && underWay.add(id))) {
            effects.keep(peer, id, chunk);
        }
    }

    public void checked(int peer, PieceId id, int bytes, Delivery delivery) {
        if (delivery == Delivery.STRIPPED && underWay.contains(id)) {
            lackers.computeIfAbsent(id, _ -> new HashSet<>()).add(peer);
            downloader.report(peer, Offence.STRIPPED_PAGE);
            downloader.want(new Message.AskPiece(id), SLOW_MILLIS);
        } else {
            lackers.remove(id);
            if (underWay.remove(id) && delivery == Delivery.FORGED) {
                unasked.addFirst(id);
            }
        }
        if (delivery == Delivery.FORGED) {
            counters.add(Mark.PIECES_FORGED);
            downloader.report(peer, Offence.FORGED_ANSWER);
        } else if (delivery == Delivery.KEPT) {
            counters.add(Mark.PIECES_KEPT);
            counters.add(Mark.PIECE_BYTES_KEPT, bytes);
            unasked.remove(id);
            keptBytes += bytes;
            keptChunks++;
            isFetchingPosts = id.kind() == PieceId.Kind.POSTS;
            chunksLeft--;
        }
    }

    /**
     * A ledger that is slow to check chunks is not given ever more.
     *
     * @param isFarBehind if so, the blocks need all that the peers can spare, and only the posts that they wait for are fetched
     */
    public void tick(boolean isFarBehind) {
        while (!unasked.isEmpty()
                && !(isFarBehind
                        && unasked.getFirst().kind() == PieceId.Kind.POSTS
                        && !urgent.contains(unasked.getFirst()))
                && underWay.size() < DOWNLOADS_UNDER_WAY
                && downloader.wantIfRoom(new Message.AskPiece(unasked.getFirst()))) {
            underWay.add(unasked.removeFirst());
        }
    }

    /** Whether all that it still asks for are texts that every other seat has said it lacks too. */
    public boolean lacksOnlyWhatAllLack(Roster roster, int self) {
        return unasked.isEmpty()
                && !underWay.isEmpty()
                && underWay.stream()
                        .allMatch(id -> roster.seats().stream()
                                .allMatch(seat -> seat.id() == self || isLackedBy(id, seat.id())));
    }

    private boolean isLackedBy(PieceId id, int seat) {
        return lackers.getOrDefault(id, Set.of()).contains(seat);
    }

    /** Empty if nothing is lacking. */
    public Optional<String> progress() {
        if (chunksLeft <= 0) {
            return Optional.empty();
        }
        if (isFetchingPosts) {
            // A page takes any number of answers, and its size is not known until the last. So nothing can be forecast.
            return Optional.of("%d MB fetched, %d pages to go".formatted(keptBytes / 1_000_000, chunksLeft));
        }
        double timesMore = (double) chunksLeft / Math.max(1, keptChunks);
        return Optional.of(
                keptChunks < DOWNLOADS_PER_PEER
                        ? chunksLeft + " chunks to go"
                        : "%d MB fetched, about %.0f MB to go in %.0f s"
                                .formatted(
                                        keptBytes / 1_000_000,
                                        timesMore * keptBytes / 1e6,
                                        timesMore * (clock.nowMillis() - beganMillis) / 1e3));
    }
}
