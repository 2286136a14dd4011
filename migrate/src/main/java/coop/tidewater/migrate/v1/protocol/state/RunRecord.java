package coop.tidewater.migrate.v1.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.migrate.v1.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * A pay run that has begun, and how far it has come. It stays for ever, since its name must never be paid again.
 *
 * <p>Runs are found by payer and name, though the state has only arrays. So the records form a digital search tree, whose root is
 * record 0. Nothing in it ever moves, and a path of length n takes about 2^n tries of a name to build.
 *
 * @param unpaid the batches that are still payable. Never change it
 * @param left a child's number, or {@link #NO_CHILD}
 */
public record RunRecord(long payer, RunId id, BitSet unpaid, long left, long right) implements StateRecord {
    /** The root is nobody's child. */
    public static final long NO_CHILD = 0;

    private static final String DOMAIN = "commons/run/1";

    /** Where a search ended: at the run, or else at the record below which it would hang, on that side. */
    public record Place(long number, Optional<RunRecord> run, boolean isRight) {}

    public static RunRecord begun(long payer, RunId id) {
        var unpaid = new BitSet();
        unpaid.set(0, id.batches());
        return new RunRecord(payer, id, unpaid, NO_CHILD, NO_CHILD);
    }

    /** Asks for each record on the way down. Empty if there are no runs at all. */
    public static Optional<Place> search(long payer, String name, LongFunction<Optional<RunRecord>> records) {
        BitSet turns = BitSet.valueOf(
                Hash.of(new Encoder().text(DOMAIN).varint(payer).text(name)).bytes());
        long number = 0;
        for (int depth = 0; ; depth++) {
            RunRecord record = records.apply(number).orElse(null);
            if (record == null) {
                return Optional.empty();
            }
            boolean isFound = record.payer == payer && record.id.name().equals(name);
            long child = turns.get(depth) ? record.right : record.left;
            if (isFound || child == NO_CHILD) {
                return Optional.of(new Place(number, Optional.of(record).filter(_ -> isFound), turns.get(depth)));
            }
            number = child;
        }
    }

    public static Optional<RunRecord> find(long payer, String name, LongFunction<Optional<RunRecord>> records) {
        return search(payer, name, records).flatMap(Place::run);
    }

    public RunRecord withChild(boolean isRight, long child) {
        return new RunRecord(payer, id, unpaid, isRight ? left : child, isRight ? child : right);
    }

    public RunRecord withPaid(int batch) {
        var rest = (BitSet) unpaid.clone();
        rest.clear(batch);
        return new RunRecord(payer, id, rest, left, right);
    }

    public static RunRecord decode(Decoder in) {
        long payer = in.varint();
        RunId id = RunId.decode(in);
        byte[] bits = in.bytes(Math.ceilDiv(id.batches(), Byte.SIZE));
        require(bits.length == 0 || bits[bits.length - 1] != 0, "a set of batches is padded");
        return new RunRecord(payer, id, BitSet.valueOf(bits), in.varint(), in.varint());
    }

    @Override
    public void encode(Encoder out) {
        id.encode(out.varint(payer));
        out.bytes(unpaid.toByteArray()).varint(left).varint(right);
    }
}
