package coop.tidewater.replica.host;

import static coop.tidewater.replica.Tuning.LEDGER_WRITE_PATIENCE_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.Effects;

/** Tells how far the event log and the ledger are on disk, and whether a disk hangs. */
public final class Durability {
    private final Effects effects;
    private long requestedMark;
    private long syncedMark;
    private long syncedHeight;

    /** Counted by sweeps and not by the clock, since a process that was paused says nothing against its disk. */
    private long waitedMillis;

    private long ledgerWrite;
    private long ledgerWaitedMillis;

    public Durability(Effects effects) {
        this.effects = effects;
    }

    /** Starts a sync of all that has been logged, and returns the mark to ask {@link #covers} about. */
    public long sync() {
        effects.sync(++requestedMark);
        return requestedMark;
    }

    /** The mark of the next sync, which will cover all that has been logged. */
    public long nextMark() {
        return requestedMark + 1;
    }

    public long logAndSync(Event event) {
        effects.log(event);
        return sync();
    }

    public void note(Note note) {
        effects.note(note);
    }

    public void keep(ForkProof proof) {
        effects.keepProof(proof);
        sync();
    }

    public void synced(long mark) {
        syncedMark = Math.max(syncedMark, mark);
        waitedMillis = 0;
    }

    public void ledgerSynced(long height) {
        syncedHeight = Math.max(syncedHeight, height);
    }

    /** @param write the number of the one that is under way, or 0 */
    public void ledgerIsAt(long write) {
        if (write != ledgerWrite) {
            ledgerWrite = write;
            ledgerWaitedMillis = 0;
        }
    }

    public void sweep() {
        ledgerWaitedMillis += ledgerWrite == 0 ? 0 : SWEEP_MILLIS;
        waitedMillis += covers(requestedMark) ? 0 : SWEEP_MILLIS;
    }

    /** Whether a disk hangs. Without its log the node can sign nothing, and without its ledger nothing beyond the epoch's end. */
    public boolean isStuck() {
        return waitedMillis > STALL_MILLIS || ledgerWaitedMillis > LEDGER_WRITE_PATIENCE_MILLIS;
    }

    public long syncedMark() {
        return syncedMark;
    }

    public boolean covers(long mark) {
        return mark <= syncedMark;
    }

    public boolean coversBlock(long height) {
        return height <= syncedHeight;
    }
}
