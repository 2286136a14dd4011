package coop.tidewater.node.runtime;

import java.util.Comparator;

public record RoundOf(long epoch, long round) {
    public static final Comparator<RoundOf> ORDER =
            Comparator.comparingLong(RoundOf::epoch).thenComparingLong(RoundOf::round);
}
