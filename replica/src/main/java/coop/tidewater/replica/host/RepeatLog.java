package coop.tidewater.replica.host;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.Encoder;

/**
 * Since when each action has been repeated at this node's door. A repeat gives way because another node is likely to hold its
 * first copy. But the nodes' queues age alike, so if it still comes when that copy should have had its turn, then that node
 * is down, or lies, or never had it. Such a repeat is <em>overdue</em>, and is owed what a first copy gets.
 *
 * <p>No signature has been checked here. An overdue forgery gains only what it could have had as a first copy, and the
 * salt keeps a forger from aiming at another's entry. Only one thread may use it.
 */
public final class RepeatLog {
    /** A row forgets its oldest entry. */
    private static final int PLACES_PER_ROW = 16;

    /** An entry is a mark and a time, which goes round in 17 minutes. */
    private static final int TIME_MASK = (1 << 12) - 1;

    private static final int TICK_MILLIS = 250;
    private static final int MOST_BYTES = 16 << 20;

    private final int places;
    private final long salt;
    private int[] entries = {};

    public RepeatLog(long memoryBytes, long salt) {
        this.places = Math.clamp(memoryBytes / Integer.BYTES, PLACES_PER_ROW, MOST_BYTES / Integer.BYTES);
        this.salt = salt;
    }

    /**
     * Notes a repeat. Once it has been found overdue its wait begins anew, so the copies that follow it give way again.
     *
     * @param sender each has a wait of its own, or whoever has seen the action could use up its turn and hang up
     */
    public boolean isOverdue(Item action, long sender, long nowMillis, AdmissionPolicy policy) {
        if (entries.length == 0) {
            entries = new int[places];
        }
        Hash hash = Hash.of(new Encoder(action.bytes().length + Long.BYTES)
                .fixed64(salt ^ sender)
                .raw(action.bytes()));
        int row = Math.floorMod(hash.first() / PLACES_PER_ROW, places / PLACES_PER_ROW) * PLACES_PER_ROW;
        int mark = ((int) hash.second() | Integer.MIN_VALUE) & ~TIME_MASK;
        int now = (int) (nowMillis / TICK_MILLIS) & TIME_MASK;
        for (int place = row; place < row + PLACES_PER_ROW; place++) {
            if ((entries[place] & ~TIME_MASK) == mark) {
                long waitedMillis = (long) ((now - entries[place]) & TIME_MASK) * TICK_MILLIS;
                // Each node adds up to a half, so that those whom a client asks together do not all take it.
                boolean isOverdue = waitedMillis > policy.patienceMillis() * (1 + (hash.third() & 0xFF) / 512.0);
                entries[place] = isOverdue ? mark | now : entries[place];
                return isOverdue;
            }
        }
        System.arraycopy(entries, row, entries, row + 1, PLACES_PER_ROW - 1);
        entries[row] = mark | now;
        return false;
    }
}
