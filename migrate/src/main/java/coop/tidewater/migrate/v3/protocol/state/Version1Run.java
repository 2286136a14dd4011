package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * A run as version 1 kept and proved it: in one table for all payers, whose records form a digital search tree below record 0.
 *
 * @param left a child's number, or 0
 */
public record Version1Run(RunRecord run, long left, long right) implements StateRecord {
    /** The table's only record in later versions. Were it empty, a node could deny any run with a proof of the old form. */
    public static final Version1Run MOVED =
            new Version1Run(RunRecord.begun(Long.MAX_VALUE, new RunId("moved", 1, Hash.ZERO)), 0, 0);

    private static final StateSummary.Extent ONLY_MOVED = new StateSummary.Extent(1, Merkle.leafHash(MOVED.bytes()));
    private static final String DOMAIN = "commons/run/1";

    public static boolean areIn(StateSummary state) {
        return !state.extentOf(StateTable.RUNS).equals(ONLY_MOVED);
    }

    /** Asks for each record on the way down. */
    public static Optional<RunRecord> find(long payer, String name, LongFunction<Optional<Version1Run>> records) {
        BitSet turns = BitSet.valueOf(
                Hash.of(new Encoder().text(DOMAIN).varint(payer).text(name)).bytes());
        Version1Run at = records.apply(0).orElse(null);
        for (int depth = 0;
                at != null && !(at.run.payer() == payer && at.run.id().name().equals(name));
                depth++) {
            long child = turns.get(depth) ? at.right : at.left;
            at = child == 0 ? null : records.apply(child).orElse(null);
        }
        return Optional.ofNullable(at).map(Version1Run::run);
    }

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
