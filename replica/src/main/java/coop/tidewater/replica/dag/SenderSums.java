package coop.tidewater.replica.dag;

import java.util.Arrays;

/** A sum for each peer, and one for {@link BufferedEvent#FROM_LOG}. It is read for each event, so it is no hash table. */
final class SenderSums {
    private long[] sums = {};

    long of(int sender) {
        return placeOf(sender) < sums.length ? sums[placeOf(sender)] : 0;
    }

    void add(int sender, long more) {
        if (placeOf(sender) >= sums.length) {
            sums = Arrays.copyOf(sums, 2 * placeOf(sender) + 1);
        }
        sums[placeOf(sender)] += more;
    }

    private static int placeOf(int sender) {
        return sender - BufferedEvent.FROM_LOG;
    }
}
