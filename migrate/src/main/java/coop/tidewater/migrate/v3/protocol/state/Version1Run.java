package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;

/**
 * A run as version 1 kept and proved it: in one table for all payers, whose records form a digital search tree below record 0.
 *
 * @param left a child's number, or 0
 */
public record Version1Run(RunRecord run, long left, long right) implements StateRecord {
    /** The table's only record in later versions. Were it empty, a node could deny any run with a proof of the old form. */
    public static final Version1Run MOVED =
            new Version1Run(RunRecord.begun(Long.MAX_VALUE, new RunId("moved", 1, Hash.ZERO)), 0, 0);

    public static Version1Run decode(Decoder in) {
        long payer = in.varint();
        RunId id = RunId.decode(in);
        return new Version1Run(
                new RunRecord(payer, id, RunRecord.decodeBatches(id, in), new BitSet()), in.varint(), in.varint());
    }

    @Override
    public void encode(Encoder out) {
        run.id().encode(out.varint(run.payer()));
        out.bytes(run.unpaid().toByteArray()).varint(left).varint(right);
    }
}
