package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/**
 * A pay run that has begun, and how far it has come. It stays in its payer's tree for ever, since its name must never be paid again.
 *
 * @param unpaid the batches that are still payable. Never change it
 * @param skipping the batches that left out a row which was paid already. Never change it
 */
public record RunRecord(long payer, RunId id, BitSet unpaid, BitSet skipping) {
    /** Version 1 let a payer have two spellings of a name. They lie side by side. */
    public record Key(long folded, long spelt) {
        public static Key of(String name) {
            return new Key(markOf(PaymentName.fold(name)), markOf(name));
        }

        private static long markOf(String name) {
            return Hash.of(name.getBytes(UTF_8)).first();
        }

        public static Key decode(Decoder in) {
            return new Key(in.fixed64(), in.fixed64());
        }

        public void encode(Encoder out) {
            out.fixed64(folded).fixed64(spelt);
        }
    }

    public static RunRecord begun(long payer, RunId id) {
        var unpaid = new BitSet();
        unpaid.set(0, id.batches());
        return new RunRecord(payer, id, unpaid, new BitSet());
    }

    /** The run with this very name, or else with another spelling of it. */
    public static Optional<RunRecord> find(Entries<Key, RunRecord> runs, String name) {
        Key key = Key.of(name);
        return runs.get(key)
                .or(() -> runs.from(new Key(key.folded, 0), 1).entries().stream()
                        .map(Map.Entry::getValue)
                        .findFirst())
                .filter(run -> PaymentName.same(run.id.name(), name));
    }

    /** Whether any run has that name's mark. Two names with one mark can be found, and the second must not take the first one's place. */
    public static boolean hasMarkOf(Entries<Key, RunRecord> runs, String name) {
        long folded = Key.of(name).folded;
        return runs.from(new Key(folded, 0), 1).entries().stream().anyMatch(run -> run.getKey().folded == folded);
    }

    public RunRecord withPaid(int batch, boolean hasSkipped) {
        var rest = (BitSet) unpaid.clone();
        rest.clear(batch);
        var skips = (BitSet) skipping.clone();
        skips.set(batch, hasSkipped);
        return new RunRecord(payer, id, rest, skips);
    }

    /** Those that were skipped included. */
    public int paidRows() {
        return id.rows() - unpaid.stream().map(id::rowsIn).sum();
    }

    public static RunRecord decode(Decoder in) {
        long payer = in.varint();
        RunId id = RunId.decode(in);
        return new RunRecord(payer, id, decodeBatches(id, in), decodeBatches(id, in));
    }

    static BitSet decodeBatches(RunId id, Decoder in) {
        byte[] bits = in.bytes(Math.ceilDiv(id.batches(), Byte.SIZE));
        require(bits.length == 0 || bits[bits.length - 1] != 0, "a set of batches is padded");
        return BitSet.valueOf(bits);
    }

    public void encode(Encoder out) {
        id.encode(out.varint(payer));
        out.bytes(unpaid.toByteArray()).bytes(skipping.toByteArray());
    }
}
