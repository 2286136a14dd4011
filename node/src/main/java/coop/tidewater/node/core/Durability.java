package coop.tidewater.node.core;

/** Tells whether the event log is on disk up to some earlier moment. */
final class Durability {
    private final Effects effects;
    private long requestedMark;
    private long syncedMark;

    Durability(Effects effects) {
        this.effects = effects;
    }

    /** Starts a sync of all that has been logged, and returns the mark to ask {@link #covers} about. */
    long sync() {
        effects.sync(++requestedMark);
        return requestedMark;
    }

    void synced(long mark) {
        syncedMark = Math.max(syncedMark, mark);
    }

    boolean covers(long mark) {
        return mark <= syncedMark;
    }
}
