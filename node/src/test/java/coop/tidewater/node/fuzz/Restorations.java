package coop.tidewater.node.fuzz;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** For each piece of a snapshot, a ledger that is being restored and waits for just that piece. */
final class Restorations {
    private record Waiting(Ledger ledger, PieceId id, byte[] genuine) {}

    private static final SigningKey OPERATOR =
            SigningKey.fromSeed(Hash.of(new byte[1]).bytes());

    /** Only the newest version has every kind of piece. */
    private static final Ledger DONOR = Specimens.smallLedger(
            new Roster(
                    0,
                    Specimens.LEDGER.roster().seats().stream()
                            .map(Restorations::withAKnownFirstOperator)
                            .toList()),
            Restorations::proposal);

    private static final List<Waiting> ALL = IntStream.iterate(0, piecesHeld -> piecesHeld + 1)
            .mapToObj(Restorations::after)
            .takeWhile(Optional::isPresent)
            .flatMap(Optional::stream)
            .toList();

    private Restorations() {}

    static Stream<byte[]> pieces() {
        if (!ALL.stream()
                .map(waiting -> waiting.id().kind())
                .distinct()
                .sorted()
                .toList()
                // Only an old ledger has pieces of volumes' roots. They are read as those of pages' roots are.
                .equals(List.copyOf(EnumSet.complementOf(EnumSet.of(PieceId.Kind.VOLUME_ROOTS))))) {
            throw new AssertionError("some kind of piece is not fuzzed");
        }
        return ALL.stream().map(Waiting::genuine);
    }

    static void offer(byte[] input) {
        for (Waiting waiting : ALL) {
            if (!Arrays.equals(input, waiting.genuine())
                    && waiting.ledger().take(waiting.id(), input) != Delivery.FORGED) {
                throw new AssertionError("a false piece was not seen to be false: " + waiting.id());
            }
        }
    }

    /** It gives the council a record. The first operator's account follows the one member's. */
    private static Stream<Action> proposal(Hash network) {
        var bundle = new Change.Bundle("a reason", List.of(new Change.Issue(0, 1)));
        return Stream.of(Action.sign(network, 1, OPERATOR, 0, new Operation.Propose(bundle)));
    }

    private static Seat withAKnownFirstOperator(Seat seat) {
        return seat.id() == 0
                ? new Seat(0, seat.nodeKey(), seat.blockKey(), OPERATOR.publicKey(), seat.address())
                : seat;
    }

    private static Optional<Waiting> after(int piecesHeld) {
        Ledger ledger = Ledger.open(DONOR.genesis(), new MemoryStore());
        ledger.restore(DONOR.snapshots().getFirst(), List.of());
        var wanted = new ArrayDeque<>(ledger.takeShortfall().pieces());
        for (int i = 0; i < piecesHeld; i++) {
            PieceId id = wanted.remove();
            ledger.take(id, DONOR.piece(id).orElseThrow());
            wanted.addAll(ledger.takeShortfall().pieces());
        }
        return Optional.ofNullable(wanted.peek())
                .map(id -> new Waiting(ledger, id, DONOR.piece(id).orElseThrow()));
    }
}
