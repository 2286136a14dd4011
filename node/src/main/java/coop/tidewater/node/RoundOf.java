package coop.tidewater.node;

import java.util.Comparator;

record RoundOf(long epoch, long round) {
    static final Comparator<RoundOf> ORDER =
            Comparator.comparingLong(RoundOf::epoch).thenComparingLong(RoundOf::round);
}
