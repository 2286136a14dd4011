package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.DOWNLOADS_UNDER_WAY;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Filling;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Message.AskPiece;
import coop.tidewater.replica.wire.Message.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Has all downloaded that the ledger says it lacks: a snapshot's chunks, pages of posts, and the blocks and lines that a snapshot
 * skipped. Each answer goes to the ledger as a {@link Filling}, and is asked for again unless it proves genuine.
 */
public final class Filler {
    /** Requests that get the link in their order. */
    private final class Line {
        final SequencedSet<Request> unasked = new LinkedHashSet<>();

        /** Asked for, and perhaps with the ledger by now. One that is slow to check them is not given ever more. */
        final Set<Request> underWay = new HashSet<>();

        void askWhile(Predicate<Request> mayAsk) {
            while (!unasked.isEmpty()
                    && mayAsk.test(unasked.getFirst())
                    && underWay.size() < DOWNLOADS_UNDER_WAY
                    && downloader.wantIfRoom(unasked.getFirst())) {
                underWay.add(unasked.removeFirst());
            }
        }

        boolean has(Request request) {
            return underWay.contains(request) || unasked.contains(request);
        }
    }

    private final Downloader downloader;
    private final SignatureChecks signatures;
    private final Supplier<Lineage> lineage;
    private final Effects effects;
    private final Clock clock;
    private final Counters counters;
    private final Line pieces = new Line();
    private final Line past = new Line();
    private final PastWanted pastWanted = new PastWanted();
    private final Map<Request, Filling> early = new HashMap<>();

    /** For the pages that ask for texts, the seats that have answered without. */
    private final Map<Request, Set<Integer>> lackers = new HashMap<>();

    /** The pieces that a block is waiting for. */
    private List<AskPiece> urgent = List.of();

    private Optional<Request> firstOfThePast = Optional.empty();
    private boolean hasLedgerSpoken;
    private PieceTally tally = new PieceTally(0);

    public Filler(
            Downloader downloader,
            SignatureChecks signatures,
            Supplier<Lineage> lineage,
            Effects effects,
            Clock clock,
            Counters counters) {
        this.downloader = downloader;
        this.signatures = signatures;
        this.lineage = lineage;
        this.effects = effects;
        this.clock = clock;
        this.counters = counters;
        downloader.takePagesFrom((id, seat) -> !isLackedBy(new AskPiece(id), seat));
    }

    public void lacks(Shortfall shortfall) {
        hasLedgerSpoken = true;
        if (shortfall.isAfresh()) {
            pieces.unasked.clear();
            pieces.underWay.clear();
            lackers.clear();
            downloader.cancelIf(AskPiece.class::isInstance);
            tally = new PieceTally(clock.nowMillis());
        }
        tally.lacks(shortfall.piecesLeft());
        shortfall.pieces().forEach(id -> pieces.unasked.add(new AskPiece(id)));
        if (shortfall.isAfresh() || !shortfall.urgent().isEmpty()) {
            urgent = shortfall.urgent().stream().map(AskPiece::new).toList();
            urgent.stream().filter(piece -> !pieces.underWay.contains(piece)).forEach(pieces.unasked::addFirst);
        }
    }

    public void owes(Arrears arrears) {
        hasLedgerSpoken = true;
        pastWanted.owes(arrears);
        reviewThePast();
    }

    private void reviewThePast() {
        List<Request> wanted = pastWanted.requests();
        firstOfThePast = wanted.stream().findFirst();
        downloader.cancelIf(request -> past.underWay.contains(request) && !wanted.contains(request));
        past.underWay.retainAll(wanted);
        early.keySet().retainAll(wanted);
        past.unasked.clear();
        wanted.stream().filter(request -> !past.underWay.contains(request)).forEach(past.unasked::add);
    }

    /** A ledger that has a state says what it lacks as soon as it has loaded that. */
    boolean hasLedgerSpoken() {
        return hasLedgerSpoken;
    }

    boolean isHoldingUpBlocks() {
        return urgent.stream().anyMatch(pieces::has);
    }

    /**
     * @param isReplaying if so, the blocks need all that the peers and the ledger can spare, and only the posts that they wait for are fetched
     * @param isLevel the past takes the processor too, so it waits until the present is done
     */
    public void tick(boolean isReplaying, boolean isLevel) {
        pieces.askWhile(request -> !isReplaying
                || urgent.contains(request)
                || (request instanceof AskPiece(PieceId id) && id.kind() != PieceId.Kind.POSTS));
        if (isLevel && firstOfThePast.isPresent()) {
            if (pastWanted.losesPatience(clock.nowMillis())) {
                reviewThePast();
            }
            // It is asked for whatever else waits, since all of that waits for it.
            Request first = firstOfThePast.orElseThrow();
            if (past.unasked.remove(first)) {
                past.underWay.add(first);
                downloader.want(first, 0);
            }
            Optional.ofNullable(early.remove(first)).ifPresent(effects::keep);
            past.askWhile(_ -> true);
        }
    }

    private Line lineOf(Request request) {
        return request instanceof AskPiece ? pieces : past;
    }

    /** On a thin link the answer may be to a request for an earlier snapshot, which held the same chunk. */
    public void receive(int peer, Request request, byte[] answer) {
        Line line = lineOf(request);
        if (line.has(request)) {
            line.unasked.remove(request);
            line.underWay.add(request);
            var filling = new Filling(peer, request, answer, blockCheck());
            if (pastWanted.isEarly(request)) {
                early.putIfAbsent(request, filling);
            } else {
                effects.keep(filling);
            }
        }
    }

    /** It holds only what does not change, since it is for another thread. */
    private Predicate<Block> blockCheck() {
        Lineage proved = lineage.get();
        Optional<Hash> named = pastWanted.namedHash();
        return block ->
                named.stream().allMatch(block.header().hash(proved.newest().network())::equals)
                        && signatures.isCertified(block.certified(), proved)
                        && signatures.isWhole(block, proved);
    }

    public void checked(Filling filling, Delivery delivery) {
        Request request = filling.request();
        Line line = lineOf(request);
        if (delivery == Delivery.STRIPPED && line.underWay.contains(request)) {
            lackers.computeIfAbsent(request, _ -> new HashSet<>()).add(filling.peer());
            downloader.report(filling.peer(), Offence.STRIPPED_PAGE);
            downloader.want(request, SLOW_MILLIS);
            return;
        }
        lackers.remove(request);
        if (delivery == Delivery.FORGED) {
            downloader.report(filling.peer(), Offence.FORGED_ANSWER);
        }
        // The ledger names a piece once. It names the past for as long as it is not through with it, even what it has
        // kept.
        boolean isAskedAgain = filling.isOfThePast() ? delivery != Delivery.KEPT : delivery == Delivery.FORGED;
        if (isAskedAgain) {
            if (line.underWay.remove(request)) {
                line.unasked.addFirst(request);
            }
        } else if (!filling.isOfThePast()) {
            line.underWay.remove(request);
        }
        if (delivery == Delivery.KEPT) {
            line.unasked.remove(request);
        }
        count(filling, delivery);
    }

    private void count(Filling filling, Delivery delivery) {
        int kept = delivery == Delivery.KEPT ? 1 : 0;
        int forged = delivery == Delivery.FORGED ? 1 : 0;
        switch (filling.request()) {
            case AskPiece(PieceId id) -> {
                counters.add(Mark.PIECES_KEPT, kept);
                counters.add(Mark.PIECE_BYTES_KEPT, (long) kept * filling.sizeBytes());
                counters.add(Mark.PIECES_FORGED, forged);
                if (delivery == Delivery.KEPT) {
                    tally.kept(id, filling.sizeBytes());
                }
            }
            case Message.AskChains _ -> {
                counters.add(Mark.STRETCHES_LINED, kept);
                counters.add(Mark.CHAINS_FORGED, forged);
            }
            default -> counters.add(Mark.SKIPPED_BLOCKS_FETCHED, kept);
        }
    }

    /** Whether all the pieces that it still asks for are texts that every other seat has said it lacks too. */
    public boolean lacksOnlyWhatAllLack(Roster roster, int self) {
        return pieces.unasked.isEmpty()
                && !pieces.underWay.isEmpty()
                && pieces.underWay.stream()
                        .allMatch(page -> roster.seats().stream()
                                .allMatch(seat -> seat.id() == self || isLackedBy(page, seat.id())));
    }

    private boolean isLackedBy(Request page, int seat) {
        return lackers.getOrDefault(page, Set.of()).contains(seat);
    }

    /** With the pieces. Empty if none is lacking. */
    public Optional<String> progress() {
        return tally.progress(clock.nowMillis());
    }
}
