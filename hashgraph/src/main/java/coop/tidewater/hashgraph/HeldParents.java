package coop.tidewater.hashgraph;

import coop.tidewater.protocol.event.EventRef;
import java.util.BitSet;
import java.util.List;

/**
 * Those parents of an event that the graph held when it came. Nearly all are in a few bitmaps, so a reader need not visit each.
 *
 * @param firsts those that were the first in their slots, from the highest round down
 * @param forks the others
 */
public record HeldParents(List<Layer> firsts, List<EventRef> forks) {
    /** The creators of that round's firsts. They must not be changed. */
    BitSet firstsIn(long round) {
        for (Layer some : firsts) {
            if (some.round() == round) {
                return some.creators();
            }
        }
        return new BitSet(0);
    }

    public int countIn(long round) {
        int count = firstsIn(round).cardinality();
        for (EventRef fork : forks) {
            count += fork.round() == round ? 1 : 0;
        }
        return count;
    }
}
