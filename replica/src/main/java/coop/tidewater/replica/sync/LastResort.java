package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.Version;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;

/**
 * Says when a node takes a snapshot that too few peers offer to include an honest one. Its certificate makes that safe. But a liar may
 * offer one and not serve it, so it is only for a ledger that cannot go on by itself, and only once nothing else has moved it for a while.
 */
final class LastResort {
    private static final int PATIENCE_MILLIS = 2 * STALL_MILLIS;

    private final Certifier certifier;
    private final ReadGate readGate;
    private final Counters counters;
    private long height;
    private long pieces;
    private boolean hasTried;

    /** Counted in sweeps, since the ledger last took a block or a piece of a snapshot. */
    private long idleMillis;

    LastResort(Certifier certifier, ReadGate readGate, Counters counters) {
        this.certifier = certifier;
        this.readGate = readGate;
        this.counters = counters;
    }

    /** Whether the ledger is of a version that no node runs, or has gone back further than the event log can bring it forward. */
    boolean isNeeded() {
        if (certifier.isSuspended()) {
            return isRetired() || readGate.isBehindItsLog();
        }
        return readGate.isBehindItsLogBy(Rules.MAX_STANDARD_DEPTH) && certifier.backlogBlocks() == 0;
    }

    void sweep() {
        boolean isIdle = height == certifier.certified().height() && pieces == counters.count(Mark.PIECES_KEPT);
        idleMillis = isIdle && isNeeded() ? idleMillis + SWEEP_MILLIS : 0;
        height = certifier.certified().height();
        pieces = counters.count(Mark.PIECES_KEPT);
    }

    /** A ledger of a retired version has nothing else to wait for, and the network may be standing still until it has come on. */
    boolean isDue() {
        return idleMillis >= PATIENCE_MILLIS || (!hasTried && isRetired());
    }

    private boolean isRetired() {
        return Version.isRetired(certifier.roster().version());
    }

    void waitAgain() {
        hasTried = true;
        idleMillis = 0;
    }
}
