package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PackedHashes;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * The answer to a {@link Query}, apart from its block. It does not say what it is the answer to: only the query can
 * open it, so it cannot pass for the answer to another.
 *
 * @param leaves the records that the query reads and that exist, in the order in which it reads them
 * @param body of the post that it reads, or the page of posts, or empty
 */
public record StateProof(StateSummary summary, List<Leaf> leaves, byte[] body) {
    private static final int MAX_LEAVES = 256;
    private static final int MAX_RECORD_BYTES = 1 << 27;
    private static final int MAX_PATH_HASHES = 63;

    /** An encoded record, and its path to the root of its array. */
    public record Leaf(byte[] record, List<Hash> path) {
        static Leaf decode(Decoder in) {
            return new Leaf(in.bytes(MAX_RECORD_BYTES), in.list(MAX_PATH_HASHES, Hash::decode));
        }

        void encode(Encoder out) {
            PackedHashes.encode(path, out.bytes(record));
        }
    }

    public static StateProof decode(Decoder in) {
        return new StateProof(
                StateSummary.decode(in), in.list(MAX_LEAVES, Leaf::decode), in.bytes(WholePage.MAX_BYTES));
    }

    public void encode(Encoder out) {
        summary.encode(out);
        out.list(leaves, Leaf::encode).bytes(body);
    }
}
