package coop.tidewater.node.signatures;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import java.security.SecureRandom;
import java.util.List;

/**
 * The ids of actions whose signatures this node has lately checked itself, and found good. An id covers the key, the signature and all
 * that is signed, and is compared whole. Each id has one place, and takes it from the last: forgetting costs only another check.
 */
public final class GoodActions {
    /** In 4 MB. At the peak, three in four are still there after a second. */
    private static final int MAX_PLACES = 1 << 17;

    /** So they take a 512th of a small heap at most. */
    private static final int HEAP_BYTES_PER_PLACE = 512 * Hash.BYTES;

    private static final int WORDS = Hash.BYTES / Long.BYTES;

    /** Secret, so that nobody can aim at another's place. */
    private final long multiplier = new SecureRandom().nextLong() | 1;

    private final int places;

    /** An empty place holds zeros, which nobody can make the hash of anything. */
    private final long[] ids;

    public GoodActions() {
        this((int) Math.min(MAX_PLACES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PLACE));
    }

    public GoodActions(int places) {
        this.places = places;
        this.ids = new long[places * WORDS];
    }

    synchronized boolean[] holdEach(List<Action> actions) {
        var areHeld = new boolean[actions.size()];
        for (int index = 0; index < areHeld.length; index++) {
            Hash id = actions.get(index).id();
            int at = placeOf(id);
            areHeld[index] = ids[at] == id.first()
                    && ids[at + 1] == id.second()
                    && ids[at + 2] == id.third()
                    && ids[at + 3] == id.fourth();
        }
        return areHeld;
    }

    synchronized void add(List<Action> actions, boolean[] areSigned) {
        for (int index = 0; index < areSigned.length; index++) {
            if (areSigned[index]) {
                Hash id = actions.get(index).id();
                int at = placeOf(id);
                ids[at] = id.first();
                ids[at + 1] = id.second();
                ids[at + 2] = id.third();
                ids[at + 3] = id.fourth();
            }
        }
    }

    private int placeOf(Hash id) {
        return (int) Math.unsignedMultiplyHigh(id.first() * multiplier, places) * WORDS;
    }
}
