package coop.tidewater.protocol.schedule;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.tree.TreePage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One batch of a schedule. It proves that its rows belong there, and the ledger keeps it until it is paid, so that a sender needs no file. */
public record ScheduledBatch(Schedule schedule, Operation.PayBatch batch) {
    /** A batch can be longer than a tree's entry, so it is stored in up to so many pieces. */
    public static final int MAX_PIECES = 3;

    public record Piece(byte[] bytes) {
        public static Piece decode(Decoder in) {
            return new Piece(in.raw(in.remaining()));
        }

        public void encode(Encoder out) {
            out.raw(bytes);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Piece that && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    public ScheduledBatch {
        require(batch.run().equals(schedule.run()), "a batch is not of its schedule");
        for (int place = 0; place < schedule.legs().size(); place++) {
            Schedule.Leg leg = schedule.legs().get(place);
            require(
                    leg.hold().isEmpty()
                            || leg.payer() != batch.rows().get(place).recipient(),
                    "a row is held for another account than its payer's");
            require(
                    leg.hold().isEmpty() || batch.rows().get(place).recipient() < Numbering.LIMIT,
                    "no account has such a number");
        }
    }

    /** @param place within this batch */
    public Payment payment(int place) {
        Schedule.Leg leg = schedule.leg(place);
        Payment plain = batch.payment(leg.payer(), place);
        return leg.hold().isPresent() ? plain.held() : plain;
    }

    /** The sum of that payer's rows. It stops at the largest long. */
    public long creditsOf(long payer) {
        return payments().stream()
                .filter(row -> row.payer() == payer)
                .mapToLong(Payment::amount)
                .reduce(0, ScheduledBatch::cappedSum);
    }

    public static long cappedSum(long sum, long more) {
        return sum + Math.min(more, Long.MAX_VALUE - sum);
    }

    public List<Payment> payments() {
        return IntStream.range(0, batch.payments()).mapToObj(this::payment).toList();
    }

    /** What its held rows come to be. */
    public List<Escrow> escrows() {
        var escrows = new ArrayList<Escrow>();
        for (int place = 0; place < schedule.legs().size(); place++) {
            Schedule.Leg leg = schedule.legs().get(place);
            Operation.Transfer row = batch.rows().get(place);
            if (leg.hold().isPresent()) {
                escrows.add(new Escrow(
                        schedule.name(),
                        place,
                        leg.payer(),
                        row.recipient(),
                        row.amount(),
                        row.reference(),
                        leg.hold().get(),
                        schedule.secret()));
            }
        }
        return escrows;
    }

    /** Where one piece of one batch lies. */
    public static ClaimKey keyOf(ClaimKey schedule, int batch, int piece) {
        return schedule.withSlot((long) batch * MAX_PIECES + piece);
    }

    /** The batch's encoding, cut so that each piece fits in an entry. */
    public List<Piece> pieces() {
        var out = new Encoder();
        batch.encodeFields(out);
        byte[] bytes = out.toBytes();
        int size = TreePage.MAX_VALUE_BYTES;
        return IntStream.range(0, Math.ceilDiv(bytes.length, size))
                .mapToObj(piece ->
                        new Piece(Arrays.copyOfRange(bytes, piece * size, Math.min(bytes.length, (piece + 1) * size))))
                .toList();
    }

    public static ScheduledBatch ofPieces(Schedule schedule, List<Piece> pieces) {
        var whole = new Encoder();
        pieces.forEach(piece -> piece.encode(whole));
        return new ScheduledBatch(schedule, Decoder.whole(whole.toBytes(), Operation.PayBatch::decode));
    }

    public static ScheduledBatch decode(Decoder in) {
        return new ScheduledBatch(Schedule.decode(in), Operation.PayBatch.decode(in));
    }

    public void encode(Encoder out) {
        schedule.encode(out);
        batch.encodeFields(out);
    }
}
