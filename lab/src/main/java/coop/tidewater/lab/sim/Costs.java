package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.node.core.message.Message;
import java.util.random.RandomGenerator;

/**
 * How long a node's disk and worker threads take. The replica's own thread takes no time.
 *
 * @param syncMicros the mean; each sync takes from half of this to one and a half times
 * @param applyMicrosPerItem on the one thread that applies blocks
 */
record Costs(long syncMicros, double applyMicrosPerItem) {
    static final Costs TARGET = new Costs(Micros.ofMillis(3), 6);

    /** The block's header and roots, and the node's own BLS share. */
    private static final long BLOCK_MICROS = 700;

    private static final long BLS_CHECK_MICROS = 1_100;
    private static final long BLS_ADD_MICROS = 21;
    private static final long SIGNATURE_CHECK_MICROS = 50;

    long syncMicros(RandomGenerator random) {
        return syncMicros / 2 + random.nextLong(syncMicros + 1);
    }

    long applyMicros(long items) {
        return BLOCK_MICROS + Math.round(items * applyMicrosPerItem);
    }

    long certifyMicros(int shares) {
        return BLS_CHECK_MICROS + shares * BLS_ADD_MICROS;
    }

    /** A manifest stands for comparing the disk with it, and for loading the state at the end. */
    long keepMicros(Message.Piece piece) {
        double items =
                piece.id().kind() == PieceId.Kind.MANIFEST ? piece.sizeBytes() * 14.0 : piece.sizeBytes() / 300.0;
        return Math.round(items * applyMicrosPerItem);
    }

    long screenMicros(int items) {
        return items * SIGNATURE_CHECK_MICROS;
    }
}
