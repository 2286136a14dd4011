package coop.tidewater.migrate.v3.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What a pay run is: its name, and all its rows. The ledger lets a payer bind a name to one of these, once.
 *
 * @param root of the Merkle tree whose leaves are the run's batches
 */
public record RunId(String name, int rows, Hash root) {
    public static final int MAX_NAME_BYTES = 100;
    public static final int MAX_ROWS = 1 << 22;

    /**
     * In every batch but the last. It is fixed, so that any program makes the same root of the same rows. A batch takes about a
     * millisecond to apply, and even with the longest numbers it leaves 50 bytes a row of an action unused.
     */
    public static final int BATCH_ROWS = 256;

    public RunId {
        require(
                !name.isEmpty() && name.getBytes(UTF_8).length <= MAX_NAME_BYTES,
                "a run's name has 1 to " + MAX_NAME_BYTES + " bytes");
        require(rows >= 1 && rows <= MAX_ROWS, "a run has 1 to " + MAX_ROWS + " rows");
    }

    /** Whether it has the same rows under the same name, however that is spelt. */
    public boolean isSameAs(RunId other) {
        return rows == other.rows && root.equals(other.root) && PaymentName.same(name, other.name);
    }

    public int batches() {
        return Math.ceilDiv(rows, BATCH_ROWS);
    }

    public int rowsIn(int batch) {
        return Math.min(BATCH_ROWS, rows - batch * BATCH_ROWS);
    }

    public static RunId decode(Decoder in) {
        return new RunId(in.text(MAX_NAME_BYTES), in.varint(MAX_ROWS), Hash.decode(in));
    }

    public void encode(Encoder out) {
        root.encode(out.text(name).varint(rows));
    }
}
